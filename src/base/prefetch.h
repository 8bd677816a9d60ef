#pragma once

#include <cstddef>
#include <span>

namespace ronde {

inline constexpr size_t kCacheLineSize = 64;

// Starts loading `object` into the cache without waiting for it. A miss costs as much as encrypting a packet,
// and the misses of consecutive prefetches overlap.
template <typename T>
[[gnu::always_inline]] inline void PrefetchObject(const T& object) {
  const auto* bytes = reinterpret_cast<const char*>(&object);
#pragma GCC unroll 32
  for (size_t offset = 0; offset < sizeof(T); offset += kCacheLineSize) __builtin_prefetch(bytes + offset);
  if constexpr (sizeof(T) > alignof(T) && alignof(T) < kCacheLineSize)
    __builtin_prefetch(bytes + sizeof(T) - 1);
}

template <typename... Types>
[[gnu::always_inline]] inline void PrefetchObjects(const Types&... objects) {
  (PrefetchObject(objects), ...);
}

inline void PrefetchBytes(std::span<const std::byte> bytes) {
  for (size_t offset = 0; offset < bytes.size(); offset += kCacheLineSize) __builtin_prefetch(&bytes[offset]);
}

}  // namespace ronde
