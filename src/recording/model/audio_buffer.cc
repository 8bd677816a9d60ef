#include "recording/model/audio_buffer.h"

#include "media/model/audio_packet.h"

namespace ronde {
namespace {

// Far above a segment's duration. The oldest packets are dropped while no video completes a segment.
constexpr size_t kMaxPacketCount = 60s / kAudioPacketDuration;

}  // namespace

void AudioBuffer::AddPacket(CaptureTime time, const FramePointer& packet) {
  if (time < end_time_ - kAudioPacketDuration) return;
  const bool is_contiguous = time < end_time_ + kAudioPacketDuration;
  const CaptureTime aligned_time =
      is_contiguous ? end_time_ : CaptureTime(std::chrono::round<AudioPacketCount>(time));
  end_time_ = aligned_time + kAudioPacketDuration;
  if (packets_.size() == kMaxPacketCount) packets_.pop_front();
  packets_.emplace_back(aligned_time, packet);
}

SegmentTrack AudioBuffer::TakeTrack(CaptureTime start_time, CaptureTime end_time) {
  SegmentTrack track{Codec::kOpus};
  for (; !packets_.empty() && packets_.front().first < end_time; packets_.pop_front()) {
    const auto& [time, packet] = packets_.front();
    if (time >= start_time) track.AddSample(time, packet->payload, true);
  }
  return track;
}

}  // namespace ronde
