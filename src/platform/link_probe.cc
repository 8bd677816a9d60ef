#include "platform/link_probe.h"

#include <linux/errqueue.h>
#include <linux/net_tstamp.h>
#include <netinet/in.h>
#include <sys/time.h>

#include <atomic>
#include <cstring>
#include <utility>

#include "platform/native_address.h"

namespace ronde {
namespace {

// A sample costs about as much as two datagrams. A queue is observed if its delay exceeds the interval, which
// is short for a while after any sample has waited for kMinBacklogDelay.
constexpr TimeDelta kIdleSampleInterval = 20ms;
constexpr TimeDelta kBackloggedSampleInterval = 2ms;
constexpr TimeDelta kMinBacklogDelay = 1ms;
constexpr TimeDelta kBacklogMemory = 5s;
// A longer time between two departures is a step of the wall clock or a suspension of the machine.
constexpr TimeDelta kMaxDepartureInterval = 100ms;

std::atomic<uint64_t> total_sent_bytes;
std::atomic<uint64_t> total_backlogged_bytes;
std::atomic<int64_t> total_backlogged_time_us;

}  // namespace

void CountSentBytes(uint64_t byte_count) {
  total_sent_bytes.fetch_add(byte_count, std::memory_order_relaxed);
}

LinkUsage GetLinkUsage() {
  return {total_sent_bytes, TimeDelta(total_backlogged_time_us), total_backlogged_bytes};
}

// SOF_TIMESTAMPING_SOFTWARE would add a control message to each received datagram. SO_TIMESTAMP reports the
// time without it.
LinkProbe::LinkProbe(const FileDescriptor& socket)
    : socket_(socket),
      is_supported_(SetSocketOption(socket, SOL_SOCKET, SO_TIMESTAMPING,
                                    SOF_TIMESTAMPING_OPT_ID | SOF_TIMESTAMPING_OPT_TSONLY)) {}

bool LinkProbe::AttachSampleRequest(msghdr& header, Timestamp now) {
  if (!is_supported_ || now < next_sample_time_) return false;
  next_sample_time_ =
      now + (backlog_time_ > now - kBacklogMemory ? kBackloggedSampleInterval : kIdleSampleInterval);
  constexpr uint32_t kFlags = SOF_TIMESTAMPING_TX_SOFTWARE;
  auto* control = reinterpret_cast<cmsghdr*>(static_cast<char*>(header.msg_control) + header.msg_controllen);
  *control = {.cmsg_len = CMSG_LEN(sizeof(kFlags)), .cmsg_level = SOL_SOCKET, .cmsg_type = SO_TIMESTAMPING};
  std::memcpy(CMSG_DATA(control), &kFlags, sizeof(kFlags));
  header.msg_controllen += CMSG_SPACE(sizeof(kFlags));
  return true;
}

void LinkProbe::RecordSample() {
  const auto send_time = std::chrono::floor<TimeDelta>(std::chrono::system_clock::now());
  samples_[next_id_ % samples_.size()] = {next_id_, send_time, total_sent_bytes};
  ++next_id_;
  has_pending_sample_ = true;
}

void LinkProbe::ReadDepartures(Timestamp now) {
  while (true) {
    alignas(cmsghdr) std::array<char, 256> controls;
    msghdr header{.msg_control = controls.data(), .msg_controllen = controls.size()};
    if (recvmsg(socket_.GetValue(), &header, MSG_ERRQUEUE) < 0) return;
    timeval time{};
    sock_extended_err error{};
    for (cmsghdr* control = CMSG_FIRSTHDR(&header); control; control = CMSG_NXTHDR(&header, control)) {
      if (control->cmsg_level != SOL_SOCKET) {
        std::memcpy(&error, CMSG_DATA(control), sizeof(error));
      } else if (control->cmsg_type == SO_TIMESTAMP) {
        std::memcpy(&time, CMSG_DATA(control), sizeof(time));
      }
    }
    if (error.ee_origin == SO_EE_ORIGIN_TIMESTAMPING)
      HandleDeparture(error.ee_data, WallTime(time.tv_sec * 1s + time.tv_usec * 1us), now);
  }
}

void LinkProbe::HandleDeparture(uint32_t id, WallTime departure_time, Timestamp now) {
  if (static_cast<int32_t>(id + 1 - next_id_) >= 0) has_pending_sample_ = false;
  // The kernel has also numbered a message that it then failed to send.
  if (static_cast<int32_t>(id - next_id_) >= 0) {
    next_id_ = id + 1;
    samples_ = {};
    return last_departure_.reset();
  }
  Sample sample = samples_[id % samples_.size()];
  if (sample.id != id || sample.total_sent_bytes == 0) return;
  sample.departure_time = departure_time;
  if (departure_time - sample.send_time >= kMinBacklogDelay) backlog_time_ = now;
  // A fair queue reorders the messages of different flows.
  if (last_departure_ && sample.total_sent_bytes < last_departure_->total_sent_bytes) return;
  const std::optional<Sample> previous = std::exchange(last_departure_, sample);
  if (!previous || sample.send_time >= previous->departure_time) return;
  const TimeDelta interval = departure_time - previous->departure_time;
  if (interval <= 0us || interval > kMaxDepartureInterval) return;
  total_backlogged_bytes += sample.total_sent_bytes - previous->total_sent_bytes;
  total_backlogged_time_us += interval.count();
}

}  // namespace ronde
