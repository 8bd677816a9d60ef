#include "recording/model/audio_buffer.h"

#include "media/model/audio_packet.h"

namespace ronde {
namespace {

// Far above a segment's duration. The oldest packets are dropped while no video completes a segment.
constexpr size_t kMaxPacketCount = 60s / kAudioPacketDuration;
// About 25 speakers at 64 kbps who all stall for 5 s. A segment still fits in a message between nodes.
constexpr size_t kMaxLateBytes = 1 << 20;

size_t GetStoredSize(const Frame& packet) { return sizeof(SegmentSample) + packet.payload.size(); }

// A tie is always rounded up, so that consecutive packets stay consecutive.
CaptureTime AlignTime(CaptureTime time) {
  return std::chrono::floor<AudioPacketCount>(time + kAudioPacketDuration / 2);
}

}  // namespace

void AudioBuffer::AddPacket(CaptureTime time, const FramePointer& packet) {
  if (time < end_time_ - kAudioPacketDuration) return;
  const bool is_contiguous = time < end_time_ + kAudioPacketDuration;
  const CaptureTime aligned_time = is_contiguous ? end_time_ : AlignTime(time);
  end_time_ = aligned_time + kAudioPacketDuration;
  if (packets_.size() == kMaxPacketCount) packets_.pop_front();
  packets_.emplace_back(aligned_time, packet);
}

bool AudioBuffer::AddLatePacket(CaptureTime time, const FramePointer& packet) {
  if (late_byte_count_ + GetStoredSize(*packet) > kMaxLateBytes) return false;
  late_byte_count_ += GetStoredSize(*packet);
  late_packets_.emplace(AlignTime(time), packet);
  return true;
}

SegmentAudio AudioBuffer::TakeAudio(CaptureTime start_time, CaptureTime end_time, bool is_last) {
  SegmentAudio audio;
  for (; !packets_.empty() && (is_last || packets_.front().first < end_time); packets_.pop_front()) {
    const auto& [time, packet] = packets_.front();
    if (time >= end_time) {
      std::ignore = AddLatePacket(time, packet);
    } else if (time >= start_time) {
      audio.mix.AddSample(time, packet->payload, true);
    }
  }
  // The speaker of each late track. One whose packets overlap has several.
  std::vector<ParticipantId> speakers;
  while (!late_packets_.empty() && (is_last || late_packets_.begin()->first < end_time)) {
    const auto [time, packet] = *late_packets_.begin();
    late_packets_.erase(late_packets_.begin());
    late_byte_count_ -= GetStoredSize(*packet);
    size_t index = 0;
    while (index < speakers.size() && (speakers[index] != packet->participant_id ||
                                       audio.late_tracks[index].samples.back().time == time))
      ++index;
    if (index == speakers.size()) {
      speakers.push_back(packet->participant_id);
      audio.late_tracks.push_back({Codec::kOpus});
    }
    audio.late_tracks[index].AddSample(time, packet->payload, true);
  }
  return audio;
}

}  // namespace ronde
