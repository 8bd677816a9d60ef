#pragma once

#include <atomic>
#include <memory>

#include "base/result.h"

namespace ronde {

// The share of one source in the picture memory of its node. It keeps the source's peak until it is
// destroyed, because the decoders' pools keep released pictures. One thread at a time may use it.
class DecoderMemory {
 public:
  // Each source has this much for itself, which covers 1080p in each codec. The encoder slots bound the sum.
  static constexpr int64_t kGuaranteedSize = 32 << 20;
  // Of what all sources of a node use beyond that.
  static constexpr int64_t kMaxSharedSize = 1 << 30;

  using SharedSize = std::atomic<int64_t>;

  // All sources of a node have the same `shared_size`.
  explicit DecoderMemory(std::shared_ptr<SharedSize> shared_size) : shared_size_(std::move(shared_size)) {}
  DecoderMemory(const DecoderMemory&) = delete;
  DecoderMemory& operator=(const DecoderMemory&) = delete;
  ~DecoderMemory() { *shared_size_ -= reserved_size_ - kGuaranteedSize; }

  // Call before the source's pictures grow to `total_size` bytes.
  Status Reserve(int64_t total_size);

 private:
  const std::shared_ptr<SharedSize> shared_size_;
  int64_t reserved_size_ = kGuaranteedSize;
};

}  // namespace ronde
