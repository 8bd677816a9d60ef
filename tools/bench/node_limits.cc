#include "tools/bench/node_limits.h"

#include <fmt/ranges.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "platform/child_process.h"
#include "platform/event_loop.h"
#include "platform/files.h"

namespace ronde::tools {
namespace {

// Below the ports of the cluster's processes. A power of two, so that one mask matches a node's range.
constexpr int kRtpPortsPerNode = 256;
constexpr int kFirstRtpPort = 2048;
constexpr int kMaxLimitedNodeCount = 64;
constexpr TimeDelta kLinkQueueDuration = 50ms;
// Stopping and continuing each thread of a node would take much of a shorter slice, and the kernel would
// give all the rest to one of them.
constexpr TimeDelta kRunSlice = 5ms;

}  // namespace

Status RunNetworkCommands(const std::string& program, std::string_view commands) {
  const TemporaryDirectory directory;
  if (Status status = WriteWholeFile(directory.GetPath() / "commands", commands); !status) return status;
  ChildProcess process({program, "-batch", directory.GetPath() / "commands"}, directory.GetPath() / program);
  if (Status status = process.Start(); !status) return status;
  while (process.IsRunning()) std::this_thread::sleep_for(5ms);
  // Both programs print nothing unless a command fails.
  const std::string output = process.ReadLogTail();
  if (output.empty()) return kOk;
  return Error{ErrorCode::kUnavailable,
               fmt::format("{} failed to set up the network namespace: {}", program, output)};
}

Registration SaveAffinityMask() {
  cpu_set_t mask;
  if (sched_getaffinity(0, sizeof(mask), &mask) != 0) return {};
  return Registration([mask] { sched_setaffinity(0, sizeof(mask), &mask); });
}

Result<std::vector<std::string>> ReserveNodeCores(int node_count, int cores_per_node) {
  cpu_set_t mask;
  if (sched_getaffinity(0, sizeof(mask), &mask) != 0) return MakeSystemError("read", "the affinity mask");
  if (node_count * cores_per_node >= CPU_COUNT(&mask)) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("cluster.nodes={} with node_cores={} leave none of the {} cores to the clients",
                             node_count, cores_per_node, CPU_COUNT(&mask))};
  }
  std::vector<std::string> core_lists;
  std::vector<int> cores;
  for (int core = CPU_SETSIZE - 1; std::ssize(core_lists) < node_count; --core) {
    if (!CPU_ISSET(core, &mask)) continue;
    CPU_CLR(core, &mask);
    cores.push_back(core);
    if (std::ssize(cores) == cores_per_node)
      core_lists.push_back(fmt::to_string(fmt::join(std::exchange(cores, {}), ",")));
  }
  if (sched_setaffinity(0, sizeof(mask), &mask) != 0) return MakeSystemError("set", "the affinity mask");
  return core_lists;
}

Status EnterPrivateNetwork(std::string_view workload_key) {
  if (unshare(CLONE_NEWNET) != 0) {
    return Error{ErrorCode::kPermissionDenied,
                 fmt::format("{} needs a network namespace: run the command as root, or under "
                             "`unshare --map-root-user`",
                             workload_key)};
  }
  return RunNetworkCommands("ip", "link set lo up\n");
}

std::string FormatRtpPortSettings(int node_index) {
  const int first_port = kFirstRtpPort + node_index * kRtpPortsPerNode;
  return fmt::format("sip_first_rtp_port = {}\nsip_last_rtp_port = {}\n", first_port,
                     first_port + kRtpPortsPerNode - 1);
}

Status LimitNodeLinks(const ClusterLayout& layout, DataRate rate) {
  if (layout.http_addresses.size() > kMaxLimitedNodeCount) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("cluster.node_link_mbps allows at most {} nodes", kMaxLimitedNodeCount)};
  }
  std::string commands = "qdisc replace dev lo root handle 1: htb\n";
  const int64_t burst_size = std::max<int64_t>(rate.GetBytesIn(1ms), 1 << 16);
  for (int index = 0; index < std::ssize(layout.http_addresses); ++index) {
    const std::string class_id = fmt::format("1:{:x}", index + 1);
    commands += fmt::format(
        "class add dev lo parent 1: classid {0} htb rate {1}bit burst {2} cburst {2} quantum 60000\n"
        "qdisc add dev lo parent {0} bfifo limit {3}\n",
        class_id, rate.GetBitsPerSecond(), burst_size,
        std::max(rate.GetBytesIn(kLinkQueueDuration), burst_size));
    const auto add_filter = [&](int port, int mask) {
      commands += fmt::format(
          "filter add dev lo parent 1: protocol ip prio 1 u32 match ip sport {} {:#x} flowid {}\n", port,
          mask, class_id);
    };
    for (const auto* addresses :
         {&layout.media_addresses, &layout.peer_addresses, &layout.http_addresses, &layout.sip_addresses}) {
      add_filter((*addresses)[index].port, 0xffff);
    }
    add_filter(kFirstRtpPort + index * kRtpPortsPerNode, 0x10000 - kRtpPortsPerNode);
  }
  return RunNetworkCommands("tc", commands);
}

// The descriptor keeps the signals from a later process with the same ID.
ProcessThrottle::ProcessThrottle(pid_t process_id, double factor)
    : process_(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0))),
      thread_([this, factor](const std::stop_token& stop_token) {
        // Without the privilege, busy clients make the stops longer than requested.
        const sched_param priority{.sched_priority = 1};
        sched_setscheduler(0, SCHED_FIFO, &priority);
        for (TimeDelta run_duration = kRunSlice; !stop_token.stop_requested();) {
          SendSignal(SIGSTOP);
          std::this_thread::sleep_for(std::min(run_duration, 2 * kRunSlice) * (factor - 1));
          SendSignal(SIGCONT);
          const Timestamp start_time = ReadMonotonicClock();
          std::this_thread::sleep_for(kRunSlice);
          run_duration = ReadMonotonicClock() - start_time;
        }
      }) {}

void ProcessThrottle::SendSignal(int signal_number) const {
  syscall(SYS_pidfd_send_signal, process_.GetValue(), signal_number, nullptr, 0);
}

}  // namespace ronde::tools
