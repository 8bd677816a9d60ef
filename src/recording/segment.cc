#include "recording/segment.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "base/serialization.h"

namespace ronde {
namespace {

constexpr uint8_t kFormatVersion = 1;

struct Sample {
  CaptureTime time;
  uint32_t size = 0;
  bool is_keyframe = false;

  RONDE_SERIALIZE(time, size, is_keyframe)
};

struct Track {
  Codec codec = Codec::kH264;
  std::vector<Sample> samples;
  Bytes payloads;

  RONDE_SERIALIZE(codec, samples, payloads)
};

struct SegmentBody {
  uint8_t version = kFormatVersion;
  std::vector<Track> tracks;

  RONDE_SERIALIZE(version, tracks)
};

}  // namespace

bool Segment::IsIntact() const { return data.size() == info.size && ComputeHash(data) == info.checksum; }

Segment EncodeSegment(std::span<const FramePointer> frames, CaptureTime end_time) {
  RONDE_CHECK(!frames.empty() && frames.front()->is_keyframe);
  SegmentBody body;
  Track& video = body.tracks.emplace_back();
  size_t payload_size = 0;
  for (const FramePointer& frame : frames) payload_size += frame->payload.size();
  video.payloads.reserve(payload_size);
  for (const FramePointer& frame : frames) {
    video.samples.push_back(
        {frame->position.capture_time, static_cast<uint32_t>(frame->payload.size()), frame->is_keyframe});
    AppendBytes(video.payloads, frame->payload);
  }
  Bytes data = Serialize(body);
  const SegmentInfo info{.size = static_cast<uint32_t>(data.size()),
                         .start_time = video.samples.front().time,
                         .end_time = end_time,
                         .frame_count = static_cast<uint32_t>(frames.size()),
                         .checksum = ComputeHash(data),
                         .video_checksum = ComputeHash(video.payloads)};
  return {info, std::move(data)};
}

Result<Bytes> ExtractVideo(ByteView data) {
  if (!data.empty() && data.front() != kFormatVersion) {
    return Error{ErrorCode::kInternal,
                 fmt::format("segment has format version={}, expected {}", data.front(), kFormatVersion)};
  }
  Result<SegmentBody> body = Deserialize<SegmentBody>(data);
  if (!body) return body.GetError();
  for (Track& track : body->tracks) {
    if (track.codec == Codec::kH264) return std::move(track.payloads);
  }
  return Error{ErrorCode::kDataCorrupted, "segment has no H.264 track"};
}

}  // namespace ronde
