#include "media/video_codec/decoder_memory.h"

#include <fmt/format.h>

namespace ronde {

Status DecoderMemory::Reserve(int64_t total_size) {
  const int64_t growth = total_size - reserved_size_;
  if (growth <= 0) return kOk;
  int64_t shared_size = *shared_size_;
  do {
    if (shared_size + growth > kMaxSharedSize) {
      return Error{ErrorCode::kResourceExhausted,
                   fmt::format("the large pictures of this node's sources exceed max_shared_size={}; send "
                               "pictures that take at most size={} bytes with their references",
                               kMaxSharedSize, kGuaranteedSize)};
    }
  } while (!shared_size_->compare_exchange_weak(shared_size, shared_size + growth));
  reserved_size_ = total_size;
  return kOk;
}

}  // namespace ronde
