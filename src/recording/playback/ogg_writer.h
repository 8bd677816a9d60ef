#pragma once

#include <deque>
#include <memory>
#include <string>

#include "recording/model/track_segment.h"

namespace ronde {

// Writes one identity's packets, unchanged, as an Ogg Opus file (RFC 7845).
class OggOpusWriter {
 public:
  explicit OggOpusWriter(std::string_view identity);
  ~OggOpusWriter();

  // Appends `duration`, which starts at `start_time`. Silence fills the time without one of `packets`, which
  // are in order. One whose time is taken delays the following ones, up to the next silence.
  void AppendInterval(std::span<const SpeechPacket> packets, CaptureTime start_time,
                      AudioPacketCount duration);
  // Also writes the packets that are still delayed.
  std::string FinishFile();

 private:
  struct Stream;

  void QueuePacket(const SpeechPacket& packet);
  void AppendNextPacket();
  void WritePacket(ByteView payload, bool should_end_page, bool is_last = false);

  const std::unique_ptr<Stream> stream_;
  int64_t sample_count_ = 0;
  std::deque<Bytes> queue_;
  // It is written once it is known whether it is the last.
  Bytes pending_packet_;
  std::string file_;
};

}  // namespace ronde
