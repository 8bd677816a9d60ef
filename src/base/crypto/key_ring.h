#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"

namespace ronde {

class ScopedKeys;

// The key that signs or encrypts, and the others that are accepted during a rotation. Copies share their
// keys, so a replacement reaches every holder. Used by one thread.
class KeyRing {
 public:
  // A single key converts to a ring.
  // NOLINTBEGIN(google-explicit-constructor)
  KeyRing(std::string key) : state_(std::make_shared<State>(State{{std::move(key)}})) {}
  KeyRing(std::string_view key) : KeyRing(std::string(key)) {}
  KeyRing(const char* key) : KeyRing(std::string(key)) {}
  KeyRing(ByteView key) : KeyRing(AsText(key)) {}
  // NOLINTEND(google-explicit-constructor)

  const std::string& GetCurrentKey() const { return state_->keys.front(); }
  // The current key is the first.
  const std::vector<std::string>& GetAcceptedKeys() const { return state_->keys; }
  // Changes whenever the keys do.
  uint32_t GetVersion() const { return state_->version; }

  // `keys` starts with the new current key.
  void ReplaceKeys(std::vector<std::string> keys) {
    if (keys != state_->keys) *state_ = {std::move(keys), state_->version + 1, state_->scoped_keys};
  }

  // The keys that may do a part of what this ring's keys may. Null if there are none.
  const ScopedKeys* GetScopedKeys() const { return state_->scoped_keys.get(); }
  void ReplaceScopedKeys(std::shared_ptr<const ScopedKeys> keys) { state_->scoped_keys = std::move(keys); }

  // Returns the first success of `verify(key)`, or else its failure for the current key.
  template <typename Verify>
  auto VerifyWithAnyKey(const Verify& verify) const {
    auto current_result = verify(GetCurrentKey());
    for (size_t index = 1; !current_result && index < state_->keys.size(); ++index) {
      if (auto result = verify(state_->keys[index])) return result;
    }
    return current_result;
  }

 private:
  struct State {
    std::vector<std::string> keys;
    uint32_t version = 0;
    std::shared_ptr<const ScopedKeys> scoped_keys;
  };

  std::shared_ptr<State> state_;
};

}  // namespace ronde
