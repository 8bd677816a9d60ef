#pragma once

// An encoding without tags, for formats whose bytes are pinned: the fields in order, integers in
// little-endian at their full width, a container after its 32-bit size, and an optional after a byte that is
// 1 if it is empty.

#include <bit>
#include <cstring>

#include "base/bytes.h"
#include "base/result.h"
#include "base/serialization_traits.h"

namespace ronde {

static_assert(std::endian::native == std::endian::little);

// The format has the first `kCount` fields of the struct `T`. Reading leaves later ones at their defaults.
template <typename T, size_t kCount>
struct Fields {
  template <typename Other>
  static constexpr size_t kCountOf = std::same_as<T, Other> ? kCount : 0;
};

// `StructFields` has a `Fields` for each struct of the format.
template <typename... StructFields>
class FixedLayout {
 public:
  template <typename T>
  static void AppendSerialized(Bytes& output, const T& value) {
    using namespace serialization;
    const auto append_all = [&](const auto&... members) { (AppendSerialized(output, members), ...); };
    if constexpr (Struct<T>) {
      value.VisitFields([&](const auto&... members) {
        static_assert(sizeof...(members) == kFieldCount<T>, "a new field needs a new version of this format");
        append_all(members...);
      });
    } else if constexpr (Tuple<T>) {
      std::apply(append_all, value);
    } else if constexpr (kIsInstanceOf<T, std::optional>) {
      append_all(!value);
      if (value) append_all(*value);
    } else if constexpr (Container<T>) {
      append_all(static_cast<uint32_t>(value.size()));
      if constexpr (ByteRange<T>) {
        output.insert(output.end(), value.begin(), value.end());
      } else {
        for (const auto& element : value) append_all(element);
      }
    } else {
      static_assert(kIsScalar<T>);
      AppendBytes(output, {reinterpret_cast<const uint8_t*>(&value), sizeof(value)});
    }
  }

  template <typename T>
  static Bytes Serialize(const T& value) {
    Bytes output;
    AppendSerialized(output, value);
    return output;
  }

  // Ignores bytes after the value.
  template <typename T>
  static Result<T> Deserialize(ByteView input) {
    T value{};
    ByteReader reader(input);
    ReadValue(reader, value);
    if (!reader.HasFailed()) return value;
    return Error{ErrorCode::kDataCorrupted, "deserialization failed: input is truncated"};
  }

 private:
  template <typename T>
  static constexpr size_t kFieldCount = (0 + ... + StructFields::template kCountOf<T>);
  template <typename T>
  static constexpr bool kIsScalar =
      std::is_scalar_v<T> || serialization::kIsInstanceOf<T, std::chrono::duration> ||
      serialization::kIsInstanceOf<T, std::chrono::time_point>;

  template <typename T>
  static void ReadValue(ByteReader& reader, T& value) {
    using namespace serialization;
    if constexpr (Struct<T>) {
      static_assert(kFieldCount<T> > 0, "the layout does not list this struct");
      value.VisitFields([&](auto&... members) {
        ReadMembers(reader, std::tie(members...), std::make_index_sequence<kFieldCount<T>>());
      });
    } else if constexpr (Tuple<T>) {
      ReadMembers(reader, value, std::make_index_sequence<std::tuple_size_v<T>>());
    } else if constexpr (kIsInstanceOf<T, std::optional>) {
      value.reset();
      if (reader.ReadInteger<uint8_t>() == 0) ReadValue(reader, value.emplace(typename T::value_type{}));
    } else if constexpr (Container<T>) {
      uint32_t size = 0;
      ReadValue(reader, size);
      value.clear();
      if constexpr (ByteRange<T>) {
        const ByteView bytes = reader.ReadBytes(size);
        value.assign(bytes.begin(), bytes.end());
      } else {
        for (; size > 0 && !reader.HasFailed(); --size) {
          auto element = CreateElement<T>();
          ReadValue(reader, element);
          value.insert(value.end(), std::move(element));
        }
      }
    } else if constexpr (std::same_as<T, bool>) {
      value = reader.ReadInteger<uint8_t>() != 0;
    } else {
      static_assert(kIsScalar<T>);
      const ByteView bytes = reader.ReadBytes(sizeof(value));
      if (!bytes.empty()) std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof(value));
    }
  }

  template <size_t... kIndex>
  static void ReadMembers(ByteReader& reader, auto&& members, std::index_sequence<kIndex...>) {
    (ReadValue(reader, std::get<kIndex>(members)), ...);
  }
};

}  // namespace ronde
