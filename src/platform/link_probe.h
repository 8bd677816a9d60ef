#pragma once

#include <sys/socket.h>

#include <array>
#include <optional>

#include "base/io/resource_usage.h"
#include "platform/file_descriptor.h"

namespace ronde {

// Adds to the IP bytes that this process has sent. Thread-safe.
void CountSentBytes(uint64_t byte_count);
// Returns the cumulative usage of this process. Thread-safe.
LinkUsage GetLinkUsage();

// Observes the queue of the outgoing link from one UDP socket. The kernel reports when a sampled message has
// left the queueing discipline (Documentation/networking/timestamping.rst). If a message was sent before the
// previous sample left, the queue was not empty between the two departures.
class LinkProbe {
 public:
  // `socket` has SO_TIMESTAMP set, and outlives this object.
  explicit LinkProbe(const FileDescriptor& socket);

  // Makes `header` a sample if one is due. Its control buffer has room for one more message of 32 bits.
  // Call `RecordSample` if this returns true and the message was sent.
  bool AttachSampleRequest(msghdr& header, Timestamp now);
  void RecordSample();
  bool HasPendingSample() const { return has_pending_sample_; }
  // Empties the socket's error queue, which makes the socket ready until then.
  void ReadDepartures(Timestamp now);

 private:
  struct Sample {
    uint32_t id = 0;
    WallTime send_time;
    uint64_t total_sent_bytes = 0;
    WallTime departure_time;
  };

  void HandleDeparture(uint32_t id, WallTime departure_time, Timestamp now);

  const FileDescriptor& socket_;
  const bool is_supported_;
  Timestamp next_sample_time_;
  uint32_t next_id_ = 0;
  bool has_pending_sample_ = false;    // The departure of the last sample has not been read.
  std::array<Sample, 256> samples_{};  // Indexed by ID, modulo the size.
  std::optional<Sample> last_departure_;
  Timestamp backlog_time_ = Timestamp::min();
};

}  // namespace ronde
