#pragma once

#include <cstdint>
#include <string_view>
#include <type_traits>
#include <utility>

namespace ronde {
namespace enumerators {

// GCC and Clang print an enumerator as its name, and any other value as "(Type)5".
template <auto kValue>
consteval bool IsNamed() {
  const std::string_view signature = static_cast<const char*>(__PRETTY_FUNCTION__);
  return signature[signature.find_last_not_of("0123456789]")] != ')';
}

template <typename Enum, int kCount = 0>
consteval int CountEnumerators() {
  if constexpr (IsNamed<static_cast<Enum>(kCount)>()) {
    return CountEnumerators<Enum, kCount + 1>();
  } else {
    return kCount;
  }
}

}  // namespace enumerators

// Whether this release knows `integer` as a value of `Enum`. An enum of one byte has enumerators from zero on
// without gaps. A wider one is an identifier, and has all values of its type.
template <typename Enum>
constexpr bool IsKnownValue(uint64_t integer) {
  if constexpr (sizeof(Enum) == 1) {
    constexpr int kCount = enumerators::CountEnumerators<Enum>();
    static_assert(kCount > 0);
    return integer < kCount;
  } else {
    static_assert(!enumerators::IsNamed<Enum{}>(), "a serialized enumeration needs the type uint8_t");
    return true;
  }
}

}  // namespace ronde
