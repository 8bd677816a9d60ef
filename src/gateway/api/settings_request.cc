#include "gateway/api/settings_request.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "base/auth/tokens.h"

namespace ronde {
namespace {

namespace json = boost::json;

// The minimum outlasts every resume token.
constexpr int64_t kMinTtlSeconds = 3h / 1s;
constexpr int64_t kMaxTtlSeconds = 30 * 24h / 1s;
constexpr TimeDelta kDefaultTtl = 24h;

Error MakeFieldError(std::string_view name, std::string_view expectation) {
  return {ErrorCode::kInvalidArgument, fmt::format("the field {:?} must be {}", name, expectation)};
}

Status ReadField(std::string_view name, const json::value& value, SettingsRequest& request) {
  if (name == "ttl_s") {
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
  } else if (name == "muted" && request.change.action == SettingsAction::kMute) {
    if (!value.is_bool()) return MakeFieldError(name, "true or false");
    request.change.is_muted = value.get_bool();
  } else {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("unknown field {:?}", name.substr(0, kMaxNameSize))};
  }
  return kOk;
}

}  // namespace

Result<SettingsRequest> SettingsRequest::Parse(SettingsAction action, const ApiRequest& api_request) {
  SettingsRequest request{.change = {.action = action, .ttl = kDefaultTtl}};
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
  return request;
}

}  // namespace ronde
