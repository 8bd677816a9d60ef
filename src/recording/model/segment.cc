#include "recording/model/segment.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/fixed_layout.h"
#include "base/hash.h"

namespace ronde {
namespace {

constexpr uint8_t kFormatVersion = 1;
// Release 0.2.1 padded a segment with late audio to a multiple of this size.
constexpr size_t kEarlierAudioAlignment = 4096;

struct SegmentBody {
  uint8_t version = kFormatVersion;
  std::vector<SegmentTrack> tracks;

  RONDE_SERIALIZE(version, tracks)
};

using SegmentLayout = FixedLayout<Fields<SegmentBody, 2>, Fields<SegmentTrack, 3>, Fields<SegmentSample, 3>>;

}  // namespace

bool SegmentInfo::MayHaveEarlierAudio() const { return size % kEarlierAudioAlignment == 0; }

bool Segment::IsIntact() const { return data.size() == info.size && ComputeHash(data) == info.checksum; }

void SegmentTrack::AddSample(CaptureTime time, ByteView payload, bool is_keyframe) {
  samples.push_back({time, static_cast<uint32_t>(payload.size()), is_keyframe});
  AppendBytes(payloads, payload);
}

Segment EncodeSegment(std::span<const FramePointer> frames, CaptureTime end_time) {
  RONDE_CHECK(!frames.empty() && frames.front()->is_keyframe);
  SegmentBody body;
  body.tracks.resize(1);
  SegmentTrack& video = body.tracks.front();
  size_t payload_size = 0;
  for (const FramePointer& frame : frames) payload_size += frame->payload.size();
  video.payloads.reserve(payload_size);
  for (const FramePointer& frame : frames)
    video.AddSample(frame->position.capture_time, frame->payload, frame->is_keyframe);
  Bytes data = SegmentLayout::Serialize(body);
  const SegmentInfo info{.size = static_cast<uint32_t>(data.size()),
                         .start_time = video.samples.front().time,
                         .end_time = end_time,
                         .frame_count = static_cast<uint32_t>(frames.size()),
                         .checksum = ComputeHash(data),
                         .video_checksum = ComputeHash(video.payloads)};
  return {info, std::move(data)};
}

Result<std::vector<SegmentTrack>> DecodeTracks(ByteView data) {
  if (!data.empty() && data.front() != kFormatVersion) {
    return Error{ErrorCode::kInternal,
                 fmt::format("segment has format version={}, expected {}", data.front(), kFormatVersion)};
  }
  Result<SegmentBody> body = SegmentLayout::Deserialize<SegmentBody>(data);
  if (!body) return body.GetError();
  if (body->tracks.empty() || body->tracks.front().codec != Codec::kH264 ||
      body->tracks.front().samples.empty())
    return Error{ErrorCode::kDataCorrupted, "segment has no H.264 track"};
  return std::move(body->tracks);
}

Result<Bytes> ExtractVideo(ByteView data) {
  Result<std::vector<SegmentTrack>> tracks = DecodeTracks(data);
  if (!tracks) return tracks.GetError();
  return std::move(tracks->front().payloads);
}

}  // namespace ronde
