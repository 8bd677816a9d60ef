#include "tools/bench/region_network.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <fstream>

#include "platform/event_loop.h"
#include "platform/files.h"
#include "tools/bench/node_limits.h"

namespace ronde::tools {
namespace {

// The addresses are 127.N.0.1, so that the processes may use plain HTTP.
constexpr uint32_t kFirstAddress = 0x7f010001;
constexpr int kSiteShift = 16;
constexpr int kObserverNumber = 99;
constexpr std::string_view kTunnelName = "regions";
constexpr size_t kMaxPacketSize = 1500;
constexpr size_t kIpHeaderSize = 20;
constexpr size_t kDestinationOffset = 16;
// A tunnel is read for at most this many packets before the due ones are written.
constexpr int kMaxReadCount = 64;
// About 3 Gbit/s on a link with 150 ms of delay. Further packets are dropped.
constexpr size_t kMaxQueueLength = 40'000;
constexpr TimeDelta kMaxPollTimeout = 50ms;

}  // namespace

SocketAddress RegionNetwork::GetRegionAddress(int region_index) {
  return SocketAddress::FromIpv4(kFirstAddress + (region_index << kSiteShift), 0);
}

SocketAddress RegionNetwork::GetObserverAddress() { return GetRegionAddress(kObserverNumber); }

RegionNetwork::RegionNetwork(const DeploymentLayout& layout)
    : region_count_(layout.CountRegions()),
      conditions_(layout),
      queues_(static_cast<size_t>(region_count_) * region_count_) {}

Result<std::unique_ptr<RegionNetwork>> RegionNetwork::Create(const DeploymentLayout& layout) {
  std::unique_ptr<RegionNetwork> network(new RegionNetwork(layout));
  for (int index = 0; index <= layout.CountRegions(); ++index) {
    const Status status =
        network->AddSite(index < layout.CountRegions() ? GetRegionAddress(index) : GetObserverAddress());
    if (!status) return status.GetError();
  }
  network->thread_ = std::jthread(std::bind_front(&RegionNetwork::ForwardPackets, network.get()));
  return network;
}

Status RegionNetwork::AddSite(const SocketAddress& address) {
  if (Status status = EnterPrivateNetwork("[[region_links]]"); !status) return status;
  Site& site = sites_.emplace_back(FileDescriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)),
                                   FileDescriptor(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC)));
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  kTunnelName.copy(request.ifr_name, IFNAMSIZ - 1);
  if (site.tunnel.GetValue() < 0 || ioctl(site.tunnel.GetValue(), TUNSETIFF, &request) != 0)
    return MakeSystemError("open", "/dev/net/tun");
  constexpr const char* kSettingPath = "/proc/sys/net/ipv4/conf/all/route_localnet";
  if (!(std::ofstream(kSettingPath) << 1 << std::flush)) return MakeSystemError("write", kSettingPath);
  return RunNetworkCommands(
      "ip", fmt::format("address del 127.0.0.1/8 dev lo\naddress add 127.0.0.1/32 dev lo\n"
                        "address add {1}/32 dev {0} scope link\nlink set {0} mtu {2} txqueuelen 10000 up\n"
                        "route add 127.0.0.0/8 dev {0} src {1}\n",
                        kTunnelName, address.FormatIp(), kMaxPacketSize));
}

std::vector<std::string> RegionNetwork::CreateCommandPrefix(int region_index) const {
  return {"nsenter", fmt::format("--net=/proc/{}/fd/{}", getpid(),
                                 sites_.at(region_index).network_namespace.GetValue())};
}

void RegionNetwork::EnterRegion(int region_index) const {
  RONDE_CHECK(setns(sites_.at(region_index).network_namespace.GetValue(), CLONE_NEWNET) == 0);
}

void RegionNetwork::SetFault(uint32_t event_index, const WorkloadEvent& event, bool is_active) {
  const std::scoped_lock lock(conditions_mutex_);
  conditions_.SetFault(event_index, event, is_active);
}

void RegionNetwork::ForwardPackets(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "region links");
  // Without the privilege, busy processes add to the links' delay.
  const sched_param priority{.sched_priority = 1};
  sched_setscheduler(0, SCHED_FIFO, &priority);
  std::vector<pollfd> descriptors;
  descriptors.reserve(sites_.size());
  for (const Site& site : sites_) descriptors.push_back({site.tunnel.GetValue(), POLLIN});
  std::array<uint8_t, kMaxPacketSize> buffer{};
  while (!stop_token.stop_requested()) {
    const TimeDelta wait = std::max(DeliverDuePackets() - ReadMonotonicClock(), 0us);
    const timespec timeout{0, std::chrono::nanoseconds(wait).count()};
    ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr);
    const std::scoped_lock lock(conditions_mutex_);
    for (int index = 0; index < std::ssize(descriptors); ++index) {
      for (int count = 0; count < kMaxReadCount && descriptors[index].revents != 0; ++count) {
        const ssize_t size = read(descriptors[index].fd, buffer.data(), buffer.size());
        if (size <= 0) break;
        RoutePacket(index, ByteView(buffer).first(size));
      }
    }
  }
}

void RegionNetwork::RoutePacket(int source_index, ByteView packet) {
  if (packet.size() < kIpHeaderSize || packet[0] >> 4 != 4) return;
  const auto number =
      static_cast<int>((LoadBigEndian<uint32_t>(&packet[kDestinationOffset]) - kFirstAddress) >> kSiteShift);
  if (number == kObserverNumber) return WritePacket(region_count_, packet);
  if (number >= region_count_) return;
  if (source_index == region_count_) return WritePacket(number, packet);

  const RegionConditions::Link& link = conditions_.GetLink(source_index, number);
  std::deque<Packet>& queue = queues_[source_index * region_count_ + number];
  if (link.is_blocked) return;
  byte_count_ += packet.size();
  if (std::bernoulli_distribution(link.loss_probability)(random_engine_) || queue.size() == kMaxQueueLength)
    return;
  // A packet waits for those before it, so jitter keeps the order.
  const TimeDelta jitter(std::uniform_int_distribution<int64_t>(0, link.jitter.count())(random_engine_));
  queue.push_back({ReadMonotonicClock() + link.delay + jitter, Bytes(packet.begin(), packet.end())});
}

Timestamp RegionNetwork::DeliverDuePackets() {
  const Timestamp now = ReadMonotonicClock();
  Timestamp next_time = now + kMaxPollTimeout;
  for (size_t index = 0; index < queues_.size(); ++index) {
    std::deque<Packet>& queue = queues_[index];
    for (; !queue.empty() && queue.front().arrival_time <= now; queue.pop_front())
      WritePacket(index % region_count_, queue.front().data);
    if (!queue.empty()) next_time = std::min(next_time, queue.front().arrival_time);
  }
  return next_time;
}

// A packet that the kernel refuses is lost, as on any link.
void RegionNetwork::WritePacket(size_t site_index, ByteView packet) const {
  std::ignore = write(sites_[site_index].tunnel.GetValue(), packet.data(), packet.size());
}

}  // namespace ronde::tools
