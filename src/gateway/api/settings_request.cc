#include "gateway/api/settings_request.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "base/auth/tokens.h"
#include "call/protocol/pin_identity.h"

namespace ronde {
namespace {

namespace json = boost::json;

// The minimum outlasts every resume token.
constexpr int64_t kMinTtlSeconds = 3h / 1s;
constexpr int64_t kMaxTtlSeconds = 30 * 24h / 1s;
constexpr TimeDelta kDefaultTtl = 24h;

// Readmissions share the capacity of the removals, and the oldest is dropped first.
void LimitReadmissions(CallSettings& settings) {
  auto& times = settings.readmission_times;
  while (!times.empty() && times.size() + settings.removed_identities.size() > kMaxRestrictedIdentityCount) {
    const auto oldest = std::ranges::min_element(times, {}, [](const auto& entry) { return entry.second; });
    if (!settings.removed_identities.contains(oldest->first))
      settings.removal_times.erase(CallSettings::HashIdentity(oldest->first));
    times.erase(oldest);
  }
}

Error MakeFieldError(std::string_view name, std::string_view expectation) {
  return {ErrorCode::kInvalidArgument, fmt::format("the field {:?} must be {}", name, expectation)};
}

Status ReadField(std::string_view name, const json::value& value, SettingsRequest& request) {
  if (name == "ttl_s") {
    const double seconds = value.is_number() ? value.to_number<double>() : 0;
    if (seconds < kMinTtlSeconds || seconds > kMaxTtlSeconds)
      return MakeFieldError(name, fmt::format("a number from {} to {}", kMinTtlSeconds, kMaxTtlSeconds));
    request.ttl = FromSeconds(seconds);
  } else if (name == "call_id" && request.action == SettingsAction::kCreate) {
    if (!value.is_string()) return MakeFieldError(name, "a string");
    request.call_id = value.get_string();
    return ValidateCallId(request.call_id);
  } else if (name == "kind" && request.action == SettingsAction::kMute) {
    const std::optional<SourceKind> kind =
        ParseSourceKind(value.is_string() ? value.get_string().subview() : "");
    if (!kind || kind == SourceKind::kComposite) return MakeFieldError(name, "microphone, camera or screen");
    request.kind = *kind;
  } else if (name == "layout" && request.action == SettingsAction::kSetLayout) {
    if (value != "grid" && value != "speaker") return MakeFieldError(name, "grid, speaker or null");
    request.layout = value == "grid" ? CompositeLayout::kGrid : CompositeLayout::kSpeaker;
  } else if (name == "muted" && request.action == SettingsAction::kMute) {
    if (!value.is_bool()) return MakeFieldError(name, "true or false");
    request.is_muted = value.get_bool();
  } else {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("unknown field {:?}", name.substr(0, kMaxNameSize))};
  }
  return kOk;
}

}  // namespace

Result<SettingsRequest> SettingsRequest::Parse(SettingsAction action, const ApiRequest& api_request) {
  SettingsRequest request{.action = action, .ttl = kDefaultTtl};
  if (action != SettingsAction::kCreate) {
    request.call_id = api_request.path_parameters.at("id");
    if (const Status status = ValidateCallId(request.call_id); !status) return status.GetError();
  }
  if (api_request.path_parameters.contains("identity")) {
    request.identity = api_request.path_parameters.at("identity");
    if (const Status status = ValidateJoinClaims({request.call_id, request.identity}); !status)
      return status.GetError();
    // Tokens are JSON, so no participant has another identity, and no response could contain it.
    json::error_code error;
    json::parse(json::serialize(json::string(request.identity)), error);
    if (error) return Error{ErrorCode::kInvalidArgument, "identity must be UTF-8"};
  }
  const Result<json::object> body = api_request.body.empty() ? json::object() : api_request.ParseJsonBody();
  if (!body) return body.GetError();
  for (const auto& [name, value] : *body) {
    if (const Status status = value.is_null() ? kOk : ReadField(name, value, request); !status)
      return status.GetError();
  }
  return request;
}

Status SettingsRequest::ApplyTo(CallSettings& settings, WallTime now) const {
  settings.expiry_time = std::max(settings.expiry_time, now + ttl);
  auto& muted_kinds = settings.muted_kinds_by_identity;
  switch (action) {
    case SettingsAction::kCreate:
      settings.has_ended = false;
      settings.creation_time = settings.creation_time.value_or(now);
      break;
    case SettingsAction::kEnd:
      (std::exchange(settings.has_ended, true) ? settings.repeated_end_time : settings.end_time) = now;
      settings.creation_time.reset();
      muted_kinds.clear();
      break;
    case SettingsAction::kSetLayout:
      settings.layout = layout;
      break;
    case SettingsAction::kRemove:
      settings.removed_identities.insert(identity);
      settings.removal_times[CallSettings::HashIdentity(identity)] = now;
      if (ReadCallerHash(identity)) settings.pin_removal_times.try_emplace(identity, now);
      break;
    case SettingsAction::kReadmit:
      if (settings.removed_identities.erase(identity) > 0) settings.readmission_times[identity] = now;
      settings.pin_removal_times.erase(identity);
      break;
    case SettingsAction::kMute:
      if (is_muted) {
        muted_kinds[identity].insert(kind);
      } else {
        muted_kinds[identity].erase(kind);
        if (muted_kinds[identity].empty()) muted_kinds.erase(identity);
      }
      break;
  }
  LimitReadmissions(settings);
  if (std::max(settings.removed_identities.size(), muted_kinds.size()) <= kMaxRestrictedIdentityCount)
    return kOk;
  return Error{ErrorCode::kResourceExhausted,
               fmt::format("call_id={} already has {} {} identities", call_id, kMaxRestrictedIdentityCount,
                           action == SettingsAction::kMute ? "muted" : "removed")};
}

}  // namespace ronde
