#pragma once

#include <deque>

#include "base/io/scheduler.h"
#include "pipeline/audio/dtmf_detector.h"

namespace ronde {

// Reports each key press of a caller once. Some gateways send a key on several paths. Tones count until a key
// arrives on a `Path`. Then only that path does, until it has been idle: a transfer can change the path.
class KeyReader {
 public:
  enum class Path : uint8_t { kTelephoneEvent, kInfoRequest };

  KeyReader(Scheduler& scheduler, std::function<void(char key)> on_key)
      : scheduler_(scheduler), on_key_(std::move(on_key)) {}

  void HandleKey(Path path, char key);
  void HandleAudio(const Frame& packet);
  // For a new description in which the path of the last key may not exist.
  void ResetPath() { path_.reset(); }

 private:
  void ExpirePath();

  Scheduler& scheduler_;
  const std::function<void(char)> on_key_;
  std::optional<Path> path_;
  Timestamp last_key_time_;                                  // On `path_`.
  std::deque<std::pair<char, Timestamp>> recent_tone_keys_;  // Reported, and not yet seen on `path_`.
  DtmfDetector dtmf_detector_;
};

}  // namespace ronde
