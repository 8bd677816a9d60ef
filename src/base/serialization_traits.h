#pragma once

// The kinds of type that base/serialization.h and base/fixed_layout.h encode.

#include <array>
#include <chrono>
#include <optional>
#include <ranges>
#include <tuple>
#include <type_traits>

#include "base/serializable.h"

namespace ronde::serialization {

template <typename T, template <typename...> typename Template>
inline constexpr bool kIsInstanceOf = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool kIsInstanceOf<Template<Arguments...>, Template> = true;

struct FieldIgnorer {
  void operator()(const auto&...) const {}
};

template <typename T>
concept Struct = requires(const T& value) { value.VisitFields(FieldIgnorer{}); };
// A pair, a tuple or an array.
template <typename T>
concept Tuple = requires { std::tuple_size<T>::value; };
// A string, or a vector or array of bytes.
template <typename T>
concept ByteRange =
    std::ranges::contiguous_range<T> && (std::same_as<std::ranges::range_value_t<T>, char> ||
                                         std::same_as<std::ranges::range_value_t<T>, uint8_t>);
// A range with a variable size.
template <typename T>
concept Container = std::ranges::range<T> && !Tuple<T>;

// The element type of a container, with a mutable key if it is a map.
template <Container T>
auto CreateElement() {
  if constexpr (requires { typename T::mapped_type; }) {
    return std::pair<typename T::key_type, typename T::mapped_type>{};
  } else {
    return typename T::value_type{};
  }
}

}  // namespace ronde::serialization
