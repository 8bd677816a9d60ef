#include "recording/upload/manifest.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "base/hash.h"

namespace ronde {

std::string FormatManifest(const RecordingTimeline& timeline, const Playlist& playlist,
                           const UploadedCopy& copy, const ObjectIndex& index,
                           const std::map<uint64_t, std::string>& digests) {
  namespace json = boost::json;
  const auto to_microseconds = [](auto time) { return time.time_since_epoch().count(); };
  json::array segments;
  for (const TimelineSegment& segment : timeline.segments) {
    const ObjectIndex::Entry& entry = index.entries.at(segment.index);
    segments.emplace_back(json::object{{"index", segment.index},
                                       {"start_us", to_microseconds(segment.GetListedStartTime())},
                                       {"end_us", to_microseconds(segment.end_time)},
                                       {"frame_count", segment.frame_count},
                                       {"missing_frame_count", segment.CountMissingFrames()},
                                       {"checksum", fmt::format("{:016x}", segment.checksum)},
                                       {"byte_offset", entry.offset},
                                       {"byte_count", entry.size},
                                       {"sha256", digests.at(segment.index)}});
  }
  json::array gaps;
  for (const TimelineGap& gap : timeline.gaps) {
    gaps.emplace_back(json::object{{"start_us", to_microseconds(gap.start_time)},
                                   {"end_us", to_microseconds(gap.end_time)},
                                   {"reason", GetName(gap.reason)}});
  }
  json::array speech_gaps;
  for (const SpeechGap& gap : timeline.speech_gaps) {
    speech_gaps.emplace_back(json::object{{"start_us", to_microseconds(gap.start_time)},
                                          {"end_us", to_microseconds(gap.end_time)},
                                          {"reason", GetName(gap.reason)}});
  }
  const RecordingSummary& summary = timeline.summary;
  return json::serialize(json::object{{"version", 1},
                                      {"recording_id", summary.id},
                                      {"call_id", summary.call_id},
                                      {"started_at_us", to_microseconds(summary.start_time)},
                                      {"stopped_at_us", to_microseconds(*summary.stop_time)},
                                      {"stop_reason", GetName(*summary.stop_reason)},
                                      {"origin_us", to_microseconds(playlist.origin)},
                                      {"duration_us", copy.duration.count()},
                                      {"lost_us", copy.lost_duration.count()},
                                      {"lost_segment_count", copy.lost_segment_count},
                                      {"byte_count", copy.byte_count},
                                      {"sha256", copy.sha256},
                                      {"segments", std::move(segments)},
                                      {"gaps", std::move(gaps)},
                                      {"speech_gaps", std::move(speech_gaps)}}) +
         "\n";
}

bool IsManifestOfCopy(std::string_view manifest, const UploadedCopy& copy) {
  if (copy.manifest_hash) return ComputeHash(AsBytes(manifest)) == *copy.manifest_hash;
  // A file system can replace unsynced blocks by zeros.
  return manifest.find(copy.sha256) != std::string_view::npos && manifest.ends_with("}\n") &&
         manifest.find('\0') == std::string_view::npos;
}

}  // namespace ronde
