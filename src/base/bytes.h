#pragma once

#include <boost/endian/conversion.hpp>
#include <concepts>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace ronde {

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;
using MutableByteView = std::span<uint8_t>;

inline ByteView AsBytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}
inline std::string_view AsText(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Unchecked big-endian access, for buffers whose size the caller has validated.
template <std::integral T, size_t kSize = sizeof(T)>
T LoadBigEndian(const uint8_t* source) {
  return boost::endian::endian_load<T, kSize, boost::endian::order::big>(source);
}
template <std::integral T, size_t kSize = sizeof(T)>
void StoreBigEndian(uint8_t* destination, T value) {
  boost::endian::endian_store<T, kSize, boost::endian::order::big>(destination, value);
}

template <std::integral T, size_t kSize = sizeof(T)>
void AppendBigEndian(Bytes& output, T value) {
  output.resize(output.size() + kSize);
  StoreBigEndian<T, kSize>(output.data() + output.size() - kSize, value);
}
inline void AppendBytes(Bytes& output, ByteView bytes) {
  output.insert(output.end(), bytes.begin(), bytes.end());
}

// Bounds-checked big-endian reader. A read past the end returns zero or an empty view and sets a
// sticky failure flag, so a parser checks `HasFailed` once.
class ByteReader {
 public:
  explicit ByteReader(ByteView input) : remaining_(input) {}

  template <std::integral T, size_t kSize = sizeof(T)>
  T ReadInteger() {
    const ByteView bytes = ReadBytes(kSize);
    return bytes.empty() ? T{0} : LoadBigEndian<T, kSize>(bytes.data());
  }

  ByteView ReadBytes(size_t size) {
    if (size > remaining_.size()) {
      has_failed_ = true;
      remaining_ = {};
      return {};
    }
    const ByteView bytes = remaining_.first(size);
    remaining_ = remaining_.subspan(size);
    return bytes;
  }

  ByteView GetRemaining() const { return remaining_; }
  bool HasFailed() const { return has_failed_; }

 private:
  ByteView remaining_;
  bool has_failed_ = false;
};

}  // namespace ronde
