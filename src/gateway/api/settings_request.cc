#include "gateway/api/settings_request.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "base/auth/tokens.h"
#include "base/tenant.h"

namespace ronde {
namespace {

namespace json = boost::json;

// The minimum outlasts every resume token.
constexpr int64_t kMinTtlSeconds = 3h / 1s;
constexpr int64_t kMaxTtlSeconds = 30 * 24h / 1s;
constexpr TimeDelta kDefaultTtl = 24h;
constexpr uint64_t kMaxParticipantLimit = 1'000'000;
constexpr size_t kMaxMoveCount = 1000;

Error MakeFieldError(std::string_view name, std::string_view expectation) {
  return {ErrorCode::kInvalidArgument, fmt::format("the field {:?} must be {}", name, expectation)};
}

Error MakeUnknownFieldError(std::string_view name) {
  return {ErrorCode::kInvalidArgument, fmt::format("unknown field {:?}", name.substr(0, kMaxNameSize))};
}

Status ReadFlag(std::string_view name, const json::value& value, std::optional<bool>& flag) {
  if (!value.is_bool()) return MakeFieldError(name, "true or false");
  flag = value.get_bool();
  return kOk;
}

std::optional<uint64_t> ReadInteger(const json::value& value, uint64_t maximum) {
  json::error_code error;
  const auto integer = value.to_number<uint64_t>(error);
  return error || integer > maximum ? std::nullopt : std::optional(integer);
}

Status ReadPolicyField(std::string_view name, const json::value& value, EntryPolicyChange& change) {
  if (name == "has_waiting_room") return ReadFlag(name, value, change.has_waiting_room);
  if (name == "is_locked") return ReadFlag(name, value, change.is_locked);
  if (name != "max_participants") return MakeUnknownFieldError(name);
  change.max_participant_count = ReadInteger(value, kMaxParticipantLimit);
  if (change.max_participant_count) return kOk;
  return MakeFieldError(name,
                        fmt::format("an integer from 1 to {}, or 0 for no limit", kMaxParticipantLimit));
}

Status ReadAccessField(std::string_view name, const json::value& value, AccessOverride& change) {
  if (name == "is_waiting") return ReadFlag(name, value, change.is_waiting);
  if (name == "metadata") {
    if (!value.is_string() || value.get_string().size() > kMaxMetadataSize)
      return MakeFieldError(name, fmt::format("a string of at most {} bytes", kMaxMetadataSize));
    change.metadata = value.get_string().subview();
    return kOk;
  }
  if (!change.permissions.SetByName(name, value == true)) return MakeUnknownFieldError(name);
  return value.is_bool() ? kOk : Status(MakeFieldError(name, "true or false"));
}

// A destination belongs to the tenant of the call, whichever key asks.
Status AddDestination(const std::string& identity, const json::value* call_id, SettingsRequest& request) {
  if (call_id == nullptr || !call_id->is_string()) return MakeFieldError("call_id", "a string");
  const std::string_view tenant = GetTenant(request.call_id);
  const Result<std::string> destination = QualifyId(tenant, call_id->get_string());
  if (!destination) return destination.GetError();
  if (Status status = ValidateJoinClaims({*destination, identity}); !status) return status;
  if (GetTenant(*destination) != tenant) {
    return Error{
        ErrorCode::kPermissionDenied,
        fmt::format("call_id={} belongs to another tenant than call_id={}", *destination, request.call_id)};
  }
  if (request.change.destinations.emplace(identity, *destination != request.call_id ? *destination : "")
          .second)
    return kOk;
  return Error{ErrorCode::kInvalidArgument, fmt::format("identity={:?} is in \"moves\" twice", identity)};
}

Status ReadMoves(const json::value& moves, SettingsRequest& request) {
  Error error = MakeFieldError(
      "moves", fmt::format(R"(an array of 1 to {} objects with "identity" and "call_id")", kMaxMoveCount));
  if (!moves.is_array() || moves.get_array().empty() || moves.get_array().size() > kMaxMoveCount)
    return error;
  for (const json::value& move : moves.get_array()) {
    const json::value* identity = move.is_object() ? move.get_object().if_contains("identity") : nullptr;
    if (identity == nullptr || !identity->is_string() || move.get_object().size() != 2) return error;
    if (Status status = AddDestination(std::string(identity->get_string()),
                                       move.get_object().if_contains("call_id"), request);
        !status)
      return status;
  }
  return kOk;
}

Status ReadPinnedIdentities(std::string_view name, const json::value& value, SettingsRequest& request) {
  const Error error =
      MakeFieldError(name, fmt::format("an array of at most {} different identities", kMaxCompositeTiles));
  if (!value.is_array() || value.get_array().size() > kMaxCompositeTiles) return error;
  std::vector<std::string>& identities = request.change.pinned_identities.emplace();
  for (const json::value& element : value.get_array()) {
    if (!element.is_string() || std::ranges::count(identities, std::string(element.get_string())) > 0)
      return error;
    const std::string& identity = identities.emplace_back(element.get_string());
    if (const Status status = ValidateJoinClaims({request.call_id, identity}); !status) return status;
  }
  return kOk;
}

Status ReadField(std::string_view name, const json::value& value, SettingsRequest& request) {
  const SettingsAction action = request.change.action;
  if (name == "moderator_id" && action != SettingsAction::kCreate) {
    const std::optional<uint64_t> id = ReadInteger(value, UINT64_MAX);
    if (!id) return MakeFieldError(name, "a participant_id");
    request.change.moderator_id = ParticipantId{*id};
  } else if (name == "main_moderator_id" && action == SettingsAction::kMove && IsBreakout(request.call_id)) {
    const std::optional<uint64_t> id = ReadInteger(value, UINT64_MAX);
    if (!id) return MakeFieldError(name, "a participant_id");
    request.main_moderator_id = ParticipantId{*id};
  } else if (name == "ttl_s") {
    const double seconds = value.is_number() ? value.to_number<double>() : 0;
    if (seconds < kMinTtlSeconds || seconds > kMaxTtlSeconds)
      return MakeFieldError(name, fmt::format("a number from {} to {}", kMinTtlSeconds, kMaxTtlSeconds));
    request.change.ttl = FromSeconds(seconds);
  } else if (name == "call_id" && request.change.action == SettingsAction::kCreate) {
    if (!value.is_string()) return MakeFieldError(name, "a string");
    request.call_id = value.get_string();
    return ValidateCallId(request.call_id);
  } else if (name == "kind" && request.change.action == SettingsAction::kMute) {
    const std::optional<SourceKind> kind =
        ParseSourceKind(value.is_string() ? value.get_string().subview() : "");
    if (!kind || kind == SourceKind::kComposite) return MakeFieldError(name, "microphone, camera or screen");
    request.change.kind = *kind;
  } else if (name == "layout" && request.change.action == SettingsAction::kSetLayout) {
    if (value != "grid" && value != "speaker") return MakeFieldError(name, "grid, speaker or null");
    request.change.layout = value == "grid" ? CompositeLayout::kGrid : CompositeLayout::kSpeaker;
  } else if (name == "pinned_identities" && request.change.action == SettingsAction::kSetLayout) {
    return ReadPinnedIdentities(name, value, request);
  } else if (name == "muted" && request.change.action == SettingsAction::kMute) {
    if (!value.is_bool()) return MakeFieldError(name, "true or false");
    request.change.is_muted = value.get_bool();
  } else if (action == SettingsAction::kMove &&
             name == (request.change.identity.empty() ? "moves" : "call_id")) {
    return name == "moves" ? ReadMoves(value, request)
                           : AddDestination(request.change.identity, &value, request);
  } else if (action == SettingsAction::kCreate || action == SettingsAction::kUpdateCall) {
    return ReadPolicyField(name, value, request.change.entry_policy);
  } else if (action == SettingsAction::kUpdateParticipant) {
    return ReadAccessField(name, value, request.change.access);
  } else {
    return MakeUnknownFieldError(name);
  }
  return kOk;
}

}  // namespace

Result<SettingsRequest> SettingsRequest::Parse(ChangeSettings change, const ApiRequest& api_request) {
  const SettingsAction action = change.action;
  SettingsRequest request{.change = std::move(change)};
  request.change.ttl = kDefaultTtl;
  if (action != SettingsAction::kCreate) {
    request.call_id = api_request.path_parameters.at("id");
    if (const Status status = ValidateCallId(request.call_id); !status) return status.GetError();
  }
  if (api_request.path_parameters.contains("identity")) {
    request.change.identity = api_request.path_parameters.at("identity");
    if (const Status status = ValidateJoinClaims({request.call_id, request.change.identity}); !status)
      return status.GetError();
    // Tokens are JSON, so no participant has another identity, and no response could contain it.
    json::error_code error;
    json::parse(json::serialize(json::string(request.change.identity)), error);
    if (error) return Error{ErrorCode::kInvalidArgument, "identity must be UTF-8"};
  }
  const Result<json::object> body = api_request.body.empty() ? json::object() : api_request.ParseJsonBody();
  if (!body) return body.GetError();
  for (const auto& [name, value] : *body) {
    if (const Status status = value.is_null() ? kOk : ReadField(name, value, request); !status)
      return status.GetError();
  }
  if (action == SettingsAction::kMove && request.change.destinations.empty())
    return MakeFieldError(request.change.identity.empty() ? "moves" : "call_id", "present");
  request.change.keeps_layout = !body->empty() && !body->contains("layout");
  return request;
}

}  // namespace ronde
