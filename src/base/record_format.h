#pragma once

#include <fmt/format.h>

#include "base/fixed_layout.h"
#include "base/serialization.h"

namespace ronde {

// A stored record: a version byte and the tagged fields of `T`. Appending a field needs no new version.
// The version before `kVersion`, which release 0.1.0 wrote, is read as `PreviousLayout` unless that is void.
template <typename T, uint8_t kVersion, typename PreviousLayout = void>
struct RecordFormat {
  static std::string Encode(const T& value) {
    Bytes bytes{kVersion};
    AppendSerialized(bytes, value);
    return std::string(AsText(bytes));
  }

  // `name` identifies the record in an error.
  static Result<T> Decode(std::string_view record, std::string_view name) {
    ByteReader reader(AsBytes(record));
    const auto version = reader.ReadInteger<uint8_t>();
    if (version == kVersion) return Deserialize<T>(reader.GetRemaining());
    if constexpr (!std::is_void_v<PreviousLayout>) {
      if (version == kVersion - 1) return PreviousLayout::template Deserialize<T>(reader.GetRemaining());
    }
    return Error{ErrorCode::kDataCorrupted,
                 fmt::format("{:?} has format version={}, and this release writes version={}", name, version,
                             kVersion)};
  }
};

}  // namespace ronde
