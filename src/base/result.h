#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

#include "base/check.h"
#include "base/serializable.h"
#include "base/units.h"

namespace ronde {

// Values are sent between nodes: append only.
enum class ErrorCode : uint8_t {
  kInvalidArgument,
  kUnauthenticated,
  kPermissionDenied,
  kNotFound,
  kConflict,
  kStaleEpoch,
  kResourceExhausted,
  kUnavailable,  // The outcome of the operation is unknown.
  kTimeout,      // The outcome of the operation is unknown.
  kDataCorrupted,
  kInternal,
};

// Returns the stable snake_case name that the API and the signalling protocol report.
std::string_view GetName(ErrorCode code);

struct Error {
  ErrorCode code = ErrorCode::kInternal;
  std::string message;
  // Positive if the operation was refused, and should not be repeated any sooner.
  TimeDelta retry_after{};
  // A stable snake_case name that refines `code`. Empty for most errors.
  std::string cause;

  int64_t GetRetrySeconds() const { return std::chrono::ceil<std::chrono::seconds>(retry_after).count(); }
  RONDE_SERIALIZE(code, message, retry_after, cause)
};

// A value or the error that prevented it. Accessing the absent alternative aborts.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(T value) : state_(std::in_place_index<0>, std::move(value)) {}
  Result(Error error) : state_(std::in_place_index<1>, std::move(error)) {}

  bool IsOk() const { return state_.index() == 0; }
  explicit operator bool() const { return IsOk(); }

  const Error& GetError() const {
    RONDE_CHECK(!IsOk());
    return std::get<1>(state_);
  }
  T& operator*() & {
    RONDE_CHECK(IsOk());
    return std::get<0>(state_);
  }
  const T& operator*() const& {
    RONDE_CHECK(IsOk());
    return std::get<0>(state_);
  }
  T&& operator*() && { return std::move(**this); }
  T* operator->() { return &**this; }
  const T* operator->() const { return &**this; }

 private:
  std::variant<T, Error> state_;
};

using Status = Result<std::monostate>;
inline constexpr std::monostate kOk;

}  // namespace ronde
