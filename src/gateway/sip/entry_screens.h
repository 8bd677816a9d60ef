#pragma once

#include <map>

#include "base/io/worker_pool.h"
#include "base/lifetime.h"
#include "media/model/frame.h"

namespace ronde {

enum class EntryMessage : uint8_t { kEnterPin, kWrongPin, kUnavailable, kTooManyAttempts };

// The pictures of the entry screen. Each is encoded once per node, off the main thread and without an encoder
// slot.
class EntryScreens {
 public:
  struct Screen {
    EntryMessage message = EntryMessage::kEnterPin;
    size_t digit_count = 0;
    uint16_t max_height = 0;

    auto operator<=>(const Screen&) const = default;
  };

  explicit EntryScreens(WorkerPool& worker_pool) : worker_pool_(worker_pool) {}

  // Returns two H.264 keyframes, which a sender alternates because consecutive ones need different IDs.
  // Returns none until they are encoded.
  std::span<const FramePointer> FindFrames(Screen screen);

 private:
  WorkerPool& worker_pool_;
  std::map<Screen, std::vector<FramePointer>> frames_;
  CallbackGuard guard_;
};

}  // namespace ronde
