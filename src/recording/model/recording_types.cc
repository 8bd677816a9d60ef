#include "recording/model/recording_types.h"

#include <array>
#include <cmath>
#include <span>

#include "media/model/rendition.h"

namespace ronde {
namespace {

// A later release can store a value that this one lacks.
template <typename Enum>
std::string_view FindName(std::span<const char* const> names, Enum value) {
  const auto index = static_cast<size_t>(value);
  return index < names.size() ? names[index] : "unknown";
}

}  // namespace

std::string_view GetName(RecordingState state) {
  constexpr std::array kNames = {"recording", "stopping", "stopped"};
  return FindName(kNames, state);
}

std::string_view GetName(GapReason reason) {
  constexpr std::array kNames = {"writer_failed", "recovering",       "no_video",   "no_encoder",
                                 "not_saved",     "no_readable_copy", "unreachable"};
  return FindName(kNames, reason);
}

std::string_view GetName(StopReason reason) {
  constexpr std::array kNames = {"requested",         "call_ended",    "participants_left",
                                 "participants_lost", "never_started", "catalog_restored"};
  return FindName(kNames, reason);
}

std::string_view GetName(SaveFault fault) {
  constexpr std::array kNames = {"no_writer", "no_encoder", "storage_unavailable", "metadata_unavailable"};
  return FindName(kNames, fault);
}

std::string_view GetName(RecordingHealth health) {
  constexpr std::array kNames = {"ok",          "incomplete", "empty",     "degraded",
                                 "unreachable", "damaged",    "not_saving"};
  return FindName(kNames, health);
}

bool TimelineSegment::IsFrameRateReduced() const {
  const int frame_rate = kMainComposite.GetFormat().frame_rate;
  const TimeDelta duration = end_time - start_time;
  return std::llround(ToSeconds(duration) * frame_rate) - frame_count >
         GetMaxMissingFrameCount(frame_rate, duration);
}

}  // namespace ronde
