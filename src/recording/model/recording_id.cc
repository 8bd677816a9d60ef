#include "recording/model/recording_id.h"

#include <fmt/format.h>

#include <charconv>

namespace ronde {
namespace {

constexpr int kRandomBitCount = 20;
constexpr size_t kSuffixLength = 16;

}  // namespace

RecordingId CreateRecordingId(const CallId& call_id, WallTime now, uint64_t random_value) {
  const auto unix_time_ms = static_cast<uint64_t>(now.time_since_epoch() / 1ms);
  return fmt::format("{}-{:016x}", call_id,
                     (unix_time_ms << kRandomBitCount) | (random_value % (1U << kRandomBitCount)));
}

Result<CallId> ParseCallId(std::string_view recording_id) {
  const size_t separator_index = recording_id.find_last_not_of("0123456789abcdef");
  if (separator_index == std::string_view::npos || recording_id[separator_index] != '-' ||
      recording_id.size() != separator_index + 1 + kSuffixLength ||
      !ValidateCallId(recording_id.substr(0, separator_index))) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("recording_id={:?} must be a call ID, '-' and {} lowercase hexadecimal digits",
                             recording_id.substr(0, 200), kSuffixLength)};
  }
  return CallId(recording_id.substr(0, separator_index));
}

WallTime GetCreationTime(std::string_view recording_id) {
  const std::string_view suffix = recording_id.substr(recording_id.size() - kSuffixLength);
  uint64_t value = 0;
  std::from_chars(suffix.data(), suffix.data() + suffix.size(), value, 16);
  return WallTime(1ms * static_cast<int64_t>(value >> kRandomBitCount));
}

}  // namespace ronde
