#pragma once

#include <spdlog/formatter.h>

namespace ronde {

// Writes each log message as one line of JSON with "time", "level" and "message". A message names its subject
// as `call_id=VALUE`, and likewise with `participant_id`, `recording_id` and `node_id`. These become fields
// too, unless they follow a quotation mark, where a user's text may start.
class JsonLogFormatter final : public spdlog::formatter {
 public:
  void format(const spdlog::details::log_msg& entry, spdlog::memory_buf_t& output) override;
  std::unique_ptr<spdlog::formatter> clone() const override { return std::make_unique<JsonLogFormatter>(); }
};

}  // namespace ronde
