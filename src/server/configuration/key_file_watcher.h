#pragma once

#include <filesystem>
#include <optional>

#include "base/auth/cluster_keys.h"
#include "base/io/timer.h"

namespace ronde {

// Keeps key rings equal to a key file, so that a rotation needs no restart. While the file is unreadable or
// invalid, the earlier keys stay.
class KeyFileWatcher {
 public:
  static constexpr TimeDelta kReloadInterval = 1s;

  // `keys` is the present content of `key_file`.
  KeyFileWatcher(Scheduler& scheduler, std::filesystem::path key_file, ClusterKeys keys);

  const ClusterKeyRings& GetKeyRings() const { return key_rings_; }

 private:
  void ReloadKeys();
  void LogKeys() const;

  const std::filesystem::path key_file_;
  ClusterKeys keys_;
  ClusterKeyRings key_rings_;
  std::optional<std::string> parsed_text_;
  std::string last_problem_;
  Timer timer_;
};

}  // namespace ronde
