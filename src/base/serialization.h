#pragma once

// Encodes structs that declare RONDE_SERIALIZE as Protocol Buffers messages, so that releases which differ by
// appended fields read each other's messages and records. `protoc --decode_raw` prints any of them.
//
//   Type                                  Field
//   Integer, enum, duration, time point   Varint; ZigZag if it is signed
//   Floating point                        double
//   String, bytes                         Length-delimited
//   Struct, pair, tuple, array            A message with one field per member, numbered from 1
//   Other container                       A message that repeats field 1
//   std::variant                          A message with the field of the alternative's index plus 1
//   std::optional, std::shared_ptr        The value, or no field
//
// A field that the input lacks keeps its default. One that the reader lacks is skipped, or kept in the
// struct's `Bytes unknown_fields` if it has that member, so that rewriting a record does not lose it.
// Fields are in ascending order. An enum value that the reader lacks makes the whole input invalid.

#include <algorithm>
#include <bit>
#include <map>
#include <memory>
#include <set>
#include <variant>

#include "base/enumerators.h"
#include "base/result.h"
#include "base/serialization_traits.h"
#include "base/tagged_fields.h"

namespace ronde {
namespace serialization {

template <typename T>
concept Nullable = kIsInstanceOf<T, std::optional> || kIsInstanceOf<T, std::shared_ptr>;
template <typename T>
concept Message = Struct<T> || kIsInstanceOf<T, std::variant> || std::is_empty_v<T> ||
                  (!ByteRange<T> && (Tuple<T> || Container<T>));

template <typename T>
void AppendMessage(Bytes& output, const T& value);
template <typename T>
bool ReadMessage(ByteView input, T& value);

template <typename T>
void AppendField(Bytes& output, uint32_t number, const T& value) {
  if constexpr (Nullable<T>) {
    if (value) AppendField(output, number, *value);
  } else if constexpr (Message<T>) {
    const size_t offset = BeginMessageField(output, number);
    AppendMessage(output, value);
    EndMessageField(output, offset);
  } else if constexpr (ByteRange<T>) {
    AppendBytesField(output, number, {reinterpret_cast<const uint8_t*>(value.data()), value.size()});
  } else if constexpr (kIsInstanceOf<T, std::chrono::time_point>) {
    AppendField(output, number, value.time_since_epoch());
  } else if constexpr (kIsInstanceOf<T, std::chrono::duration>) {
    AppendField(output, number, value.count());
  } else if constexpr (std::is_enum_v<T>) {
    AppendField(output, number, static_cast<std::underlying_type_t<T>>(value));
  } else if constexpr (std::is_floating_point_v<T>) {
    AppendFixed64Field(output, number, std::bit_cast<uint64_t>(static_cast<double>(value)));
  } else if constexpr (std::is_signed_v<T>) {
    AppendVarintField(output, number, (static_cast<uint64_t>(value) << 1) ^ (value < 0 ? ~uint64_t{0} : 0));
  } else {
    AppendVarintField(output, number, value);
  }
}

template <typename T>
bool ReadField(const TaggedField& field, T& value) {
  if constexpr (kIsInstanceOf<T, std::optional>) {
    return ReadField(field, value.emplace(typename T::value_type{}));
  } else if constexpr (kIsInstanceOf<T, std::shared_ptr>) {
    const auto element = std::make_shared<std::remove_const_t<typename T::element_type>>();
    value = element;
    return ReadField(field, *element);
  } else if constexpr (Message<T>) {
    return field.is_length_delimited && ReadMessage(field.bytes, value);
  } else if constexpr (ByteRange<T>) {
    if constexpr (Tuple<T>) {
      if (!field.is_length_delimited || field.bytes.size() != value.size()) return false;
      std::ranges::copy(field.bytes, value.begin());
    } else if (field.is_length_delimited) {
      const auto* const data = reinterpret_cast<const typename T::value_type*>(field.bytes.data());
      value.assign(data, data + field.bytes.size());
    }
    return field.is_length_delimited;
  } else if constexpr (kIsInstanceOf<T, std::chrono::time_point> || kIsInstanceOf<T, std::chrono::duration>) {
    typename T::rep count{};
    const bool is_valid = ReadField(field, count);
    value = T() + std::chrono::duration<typename T::rep, typename T::period>(count);
    return is_valid;
  } else if constexpr (std::is_enum_v<T>) {
    std::underlying_type_t<T> integer{};
    const bool is_valid = ReadField(field, integer);
    value = static_cast<T>(integer);
    return is_valid && IsKnownValue<T>(field.integer);
  } else {
    if constexpr (std::is_floating_point_v<T>) {
      value = static_cast<T>(std::bit_cast<double>(field.integer));
    } else if constexpr (std::is_signed_v<T>) {
      value = static_cast<T>((field.integer >> 1) ^ (0 - (field.integer & 1)));
    } else {
      value = static_cast<T>(field.integer);
    }
    return !field.is_length_delimited;
  }
}

template <typename... Members>
void AppendMembers(Bytes& output, const Members&... members) {
  [[maybe_unused]] uint32_t number = 0;
  (AppendField(output, ++number, members), ...);
}

// Leaves the fields that follow those of `members` in `input`.
template <typename... Members>
bool ReadMembers(ByteView& input, Members&... members) {
  TaggedField field;
  ByteView rest = input;
  uint32_t number = 0;
  const auto read_member = [&]<typename Member>(Member& member) {
    if (field.number != ++number) {
      if constexpr (Nullable<Member>) member.reset();
      return true;
    }
    input = rest;
    return ReadField(field, member) && ReadTaggedField(rest, field);
  };
  if (!ReadTaggedField(rest, field) || !(read_member(members) && ...)) return false;
  while (field.number > number) {
    if (!ReadTaggedField(rest, field)) return false;
  }
  return field.number == 0;
}

template <typename T>
void AppendMessage(Bytes& output, const T& value) {
  if constexpr (Struct<T>) {
    value.VisitFields([&](const auto&... members) { AppendMembers(output, members...); });
    if constexpr (requires { value.unknown_fields; }) AppendBytes(output, value.unknown_fields);
  } else if constexpr (!Message<T>) {
    AppendMembers(output, value);
  } else if constexpr (Tuple<T>) {
    std::apply([&](const auto&... members) { AppendMembers(output, members...); }, value);
  } else if constexpr (kIsInstanceOf<T, std::variant>) {
    std::visit([&](const auto& alternative) { AppendField(output, value.index() + 1, alternative); }, value);
  } else if constexpr (Container<T>) {
    for (const typename T::value_type& element : value) {
      if constexpr (Nullable<typename T::value_type>) {
        AppendField(output, 1, std::tie(element));
      } else {
        AppendField(output, 1, element);
      }
    }
  }
}

template <typename T>
bool ReadMessage(ByteView input, T& value) {
  if constexpr (Struct<T>) {
    bool is_valid = false;
    value.VisitFields([&](auto&... members) { is_valid = ReadMembers(input, members...); });
    if constexpr (requires { value.unknown_fields; }) value.unknown_fields.assign(input.begin(), input.end());
    return is_valid;
  } else if constexpr (!Message<T>) {
    return ReadMembers(input, value);
  } else if constexpr (Tuple<T>) {
    return std::apply([&](auto&... members) { return ReadMembers(input, members...); }, value);
  } else if constexpr (kIsInstanceOf<T, std::variant>) {
    TaggedField field;
    return ReadTaggedField(input, field) && [&]<size_t... kIndex>(std::index_sequence<kIndex...>) {
      return ((field.number == kIndex + 1 && ReadField(field, value.template emplace<kIndex>())) || ...);
    }(std::make_index_sequence<std::variant_size_v<T>>());
  } else if constexpr (Container<T>) {
    value.clear();
    for (TaggedField field; !input.empty();) {
      auto element = CreateElement<T>();
      if (!ReadTaggedField(input, field)) return false;
      if (field.number != 1) continue;
      if constexpr (Nullable<decltype(element)>) {
        if (auto members = std::tie(element); !ReadField(field, members)) return false;
      } else if (!ReadField(field, element)) {
        return false;
      }
      value.insert(value.end(), std::move(element));
    }
    return true;
  } else {
    return true;
  }
}

}  // namespace serialization

template <typename T>
void AppendSerialized(Bytes& output, const T& value) {
  serialization::AppendMessage(output, value);
}

template <typename T>
Bytes Serialize(const T& value) {
  Bytes output;
  AppendSerialized(output, value);
  return output;
}

// Input that is cut off between two fields is valid, so its carrier must check its integrity.
template <typename T>
Result<T> Deserialize(ByteView input) {
  T value{};
  if (serialization::ReadMessage(input, value)) return value;
  return Error{ErrorCode::kDataCorrupted,
               "deserialization failed: a field is truncated, has another type or has an unknown enum value"};
}

}  // namespace ronde
