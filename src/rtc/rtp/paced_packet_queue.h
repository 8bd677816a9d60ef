#pragma once

#include <vector>

#include "rtc/rtp/send_stream.h"

namespace ronde {

// The packets that wait for a pacer. The tracks take turns, one packet each, as the streams of libwebrtc's
// PrioritizedPacketQueue do, so a screen's keyframe does not stall a camera. Each track's packets keep their
// order.
class PacedPacketQueue {
 public:
  struct Entry {
    SendStream* stream;
    MediaPacket packet;
  };

  bool IsEmpty() const { return packet_count_ == 0; }
  size_t GetPacketCount() const { return packet_count_; }
  // Of the payloads.
  int64_t GetByteCount() const { return byte_count_; }

  void PushPacket(SendStream& stream, MediaPacket packet);
  // Requires a packet.
  Entry PopPacket();
  // Returns null if `stream` has no packet.
  const MediaPacket* FindFirstPacket(const SendStream& stream) const;
  void RemovePackets(const SendStream& stream);

 private:
  std::vector<RingQueue<Entry>> queues_;  // By track index.
  size_t next_track_index_ = 0;
  size_t packet_count_ = 0;
  int64_t byte_count_ = 0;
};

}  // namespace ronde
