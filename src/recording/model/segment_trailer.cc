#include "recording/model/segment_trailer.h"

#include "base/hash.h"

namespace ronde {
namespace {

constexpr size_t kTrailerSize = sizeof(uint32_t) + sizeof(uint64_t);
// A controller repeats its request once a second.
constexpr TimeDelta kMinIdleDuration = 1100ms;

}  // namespace

void AppendIdleTrailer(CaptureTime last_activity_time, Segment& segment) {
  SegmentInfo& info = segment.info;
  const TimeDelta idle_duration = info.end_time - last_activity_time;
  if (idle_duration < kMinIdleDuration) return;
  info.size += kTrailerSize;
  AppendBigEndian(segment.data, static_cast<uint32_t>(idle_duration / 1ms));
  AppendBigEndian(segment.data, ComputeHash(segment.data));
  info.checksum = ComputeHash(segment.data);
}

TimeDelta ReadIdleDuration(ByteView data) {
  if (data.size() < kTrailerSize) return {};
  ByteReader reader(data.last(kTrailerSize));
  const TimeDelta idle_duration = 1ms * reader.ReadInteger<uint32_t>();
  const auto hash = reader.ReadInteger<uint64_t>();
  return hash == ComputeHash(data.first(data.size() - sizeof hash)) ? idle_duration : TimeDelta();
}

}  // namespace ronde
