#include "recording/playback/restorable_segment.h"

#include <fmt/format.h>

#include <cstring>

#include "base/record_format.h"
#include "rtc/rtp/h264_syntax.h"

namespace ronde {
namespace {

//   | size: 4 | "free" | steps | size: 4 |
constexpr std::string_view kBoxType = "free";
constexpr size_t kBoxHeaderSize = 8;
constexpr size_t kBoxTrailerSize = 4;
// A shorter piece costs more as a reference.
constexpr size_t kMinPieceSize = 16;

// Appends `literal`, and then a range of the media segment.
struct Step {
  Bytes literal;
  uint32_t offset = 0;
  uint32_t size = 0;

  RONDE_SERIALIZE(literal, offset, size)
};
struct Steps {
  std::vector<Step> steps;

  RONDE_SERIALIZE(steps)
};
using StepsFormat = RecordFormat<Steps, 1>;

std::optional<size_t> FindPiece(ByteView bytes, size_t begin_offset, ByteView piece) {
  const void* position =
      memmem(bytes.data() + begin_offset, bytes.size() - begin_offset, piece.data(), piece.size());
  if (position == nullptr) return std::nullopt;
  return static_cast<const uint8_t*>(position) - bytes.data();
}

// The NAL units and audio packets, in the order that both the segment and the media segment have.
std::vector<ByteView> ListPieces(const std::vector<SegmentTrack>& tracks) {
  std::vector<ByteView> pieces;
  for (const SegmentTrack& track : tracks) {
    ByteReader payloads(track.payloads);
    for (const SegmentSample& sample : track.samples) {
      const ByteView payload = payloads.ReadBytes(sample.size);
      if (track.codec != Codec::kH264) pieces.push_back(payload);
      NalUnitReader reader(track.codec == Codec::kH264 ? payload : ByteView());
      for (ByteView unit = reader.ReadUnit(); !unit.empty(); unit = reader.ReadUnit()) pieces.push_back(unit);
    }
  }
  return pieces;
}

}  // namespace

Status AppendRestorationBox(const Segment& segment, Bytes& media_segment) {
  const Result<std::vector<SegmentTrack>> tracks =
      media_segment.empty() ? std::vector<SegmentTrack>() : DecodeTracks(segment.data);
  if (!tracks) return tracks.GetError();
  Steps steps;
  const uint8_t* const data = segment.data.data();
  size_t data_offset = 0;
  size_t media_offset = 0;
  for (const ByteView piece : ListPieces(*tracks)) {
    if (piece.size() < kMinPieceSize) continue;
    const std::optional<size_t> data_position = FindPiece(segment.data, data_offset, piece);
    const std::optional<size_t> media_position = FindPiece(media_segment, media_offset, piece);
    if (!data_position || !media_position) continue;
    steps.steps.push_back({Bytes(data + data_offset, data + *data_position),
                           static_cast<uint32_t>(*media_position), static_cast<uint32_t>(piece.size())});
    data_offset = *data_position + piece.size();
    media_offset = *media_position + piece.size();
  }
  steps.steps.push_back({Bytes(data + data_offset, data + segment.data.size())});
  const std::string encoded = StepsFormat::Encode(steps);
  const auto box_size = static_cast<uint32_t>(kBoxHeaderSize + encoded.size() + kBoxTrailerSize);
  AppendBigEndian(media_segment, box_size);
  AppendBytes(media_segment, AsBytes(kBoxType));
  AppendBytes(media_segment, AsBytes(encoded));
  AppendBigEndian(media_segment, box_size);
  return kOk;
}

Result<Segment> RestoreSegment(const SegmentInfo& info, ByteView media_segment) {
  const Error error{ErrorCode::kDataCorrupted,
                    fmt::format("the uploaded copy of segment={} is corrupt", info.index)};
  if (media_segment.size() < kBoxTrailerSize) return error;
  const size_t box_size = LoadBigEndian<uint32_t>(media_segment.last(kBoxTrailerSize).data());
  if (box_size < kBoxHeaderSize + kBoxTrailerSize || box_size > media_segment.size()) return error;
  const ByteView encoded =
      media_segment.last(box_size).subspan(kBoxHeaderSize, box_size - kBoxHeaderSize - kBoxTrailerSize);
  const Result<Steps> steps = StepsFormat::Decode(AsText(encoded), "restoration box");
  if (!steps) return error;
  Segment segment{info};
  segment.data.reserve(info.size);
  for (const Step& step : steps->steps) {
    if (uint64_t{step.offset} + step.size > media_segment.size() || segment.data.size() > info.size)
      return error;
    AppendBytes(segment.data, step.literal);
    AppendBytes(segment.data, media_segment.subspan(step.offset, step.size));
  }
  if (!segment.IsIntact()) return error;
  return segment;
}

}  // namespace ronde
