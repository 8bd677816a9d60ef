#include "server/configuration/key_file_watcher.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "platform/files.h"

namespace ronde {

KeyFileWatcher::KeyFileWatcher(Scheduler& scheduler, std::filesystem::path key_file, ClusterKeys keys)
    : key_file_(std::move(key_file)),
      keys_(std::move(keys)),
      key_rings_(keys_),
      timer_(scheduler, [this] { ReloadKeys(); }) {
  LogKeys();
  timer_.StartPeriodic(kReloadInterval);
}

void KeyFileWatcher::ReloadKeys() {
  const Result<std::string> text = ReadWholeFile(key_file_);
  // Parsing thousands of scoped keys each second would delay the node's main thread.
  if (text && *text == parsed_text_) return;
  parsed_text_ = text ? std::optional(*text) : std::nullopt;
  Result<ClusterKeys> keys = text ? ParseClusterKeys(*text, key_file_) : text.GetError();
  const std::string problem = keys ? "" : keys.GetError().message;
  if (std::exchange(last_problem_, problem) != problem && !keys)
    spdlog::error("keeping the previous keys: {}", problem);
  if (!keys || *keys == keys_) return;
  keys_ = *std::move(keys);
  key_rings_.ReplaceKeys(keys_);
  LogKeys();
}

void KeyFileWatcher::LogKeys() const {
  spdlog::info("keys loaded fingerprint={}", ComputeKeyFingerprint(keys_));
}

}  // namespace ronde
