#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <type_traits>

#include "base/result.h"
#include "base/serializable.h"

namespace ronde {

// Assigned by the operator; stable across restarts.
enum class NodeId : uint32_t {};

// Increases with each registration of a node.
enum class Incarnation : uint64_t {};

// Random, nonzero and below 2^48, so that it is exact as a JSON number. It survives a reconnect.
enum class ParticipantId : uint64_t {};

// Orders the successive writers of one stream or recording. Zero means "no writer yet".
enum class Epoch : uint64_t {};

// Chosen by the application; see `ValidateCallId`.
using CallId = std::string;

template <typename Enum>
  requires std::is_enum_v<Enum>
constexpr auto ToInteger(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

struct NodeIdentity {
  NodeId id{};
  Incarnation incarnation{};

  auto operator<=>(const NodeIdentity&) const = default;
  RONDE_SERIALIZE(id, incarnation)
};

// Accepts 1 to 128 characters from [A-Za-z0-9_.-], not starting with '.', which makes a call ID safe in
// metadata keys, paths, URLs and log lines.
Status ValidateCallId(std::string_view call_id);

}  // namespace ronde
