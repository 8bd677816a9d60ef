#pragma once

#include "base/bytes.h"
#include "base/io/stale_input_filter.h"

namespace ronde {

// The StaleInputFilter of a socket that clients send to.
class StaleMediaFilter {
 public:
  // Call for each datagram.
  bool ShouldDrop(ByteView datagram, Timestamp arrival_time, Timestamp now) {
    return filter_.ShouldDrop(arrival_time + kExtraQueueDelay, now) && !MayBeAudio(datagram) &&
           (!IsEssential(datagram) || now - arrival_time > kMaxEssentialDatagramAge);
  }

 private:
  // Audio, feedback and consent checks fit this size.
  static constexpr size_t kMaxEssentialDatagramSize = 300;
  // Feedback and handshakes are dropped only at this age, which is below a client's timeout.
  static constexpr TimeDelta kMaxEssentialDatagramAge = 450ms;
  // A client's packet that is dropped costs a retransmission or a keyframe. So it may wait this much longer
  // than a peer's, which gives shedding the time to shorten the queue.
  static constexpr TimeDelta kExtraQueueDelay = 200ms;

  // Everything but RTP and RTCP is a handshake (RFC 7983, section 7).
  static bool IsEssential(ByteView datagram) {
    return datagram.size() <= kMaxEssentialDatagramSize || datagram[0] < 128;
  }

  // Audio is never dropped: a recording still needs speech that is too late for the listeners. The second
  // byte tells RTCP from RTP (RFC 5761, section 4).
  static bool MayBeAudio(ByteView datagram) {
    return datagram.size() >= 2 && datagram.size() <= kMaxEssentialDatagramSize && datagram[0] >> 6 == 2 &&
           (datagram[1] < 192 || datagram[1] > 223);
  }

  StaleInputFilter filter_;
};

}  // namespace ronde
