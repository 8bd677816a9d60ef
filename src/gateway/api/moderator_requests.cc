#include "gateway/api/moderator_requests.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <ranges>

#include "base/enumerators.h"
#include "base/io/rate_limiter.h"
#include "base/json/json_object.h"
#include "base/tenant.h"
#include "call/protocol/breakout_id.h"

namespace ronde {
namespace {

namespace json = boost::json;

struct Action {
  std::string_view name;
  std::string_view method;
  bool has_identity;
  std::string_view suffix;
};

constexpr auto kActions = std::to_array<Action>({
    {"update_call", "PATCH", false, ""},
    {"admit_all", "POST", false, "/admit"},
    {"move", "POST", false, "/moves"},
    {"layout", "POST", false, "/layout"},
    {"end", "POST", false, "/end"},
    {"update_participant", "PATCH", true, ""},
    {"admit", "POST", true, "/admit"},
    {"mute", "POST", true, "/mute"},
    {"remove", "POST", true, "/remove"},
    {"readmit", "POST", true, "/readmit"},
    {"dial", "POST", false, "/sip/dial"},
    {"get_dial", "GET", false, "/sip/dials/{dial_id}"},
    {"cancel_dial", "POST", false, "/sip/dials/{dial_id}/cancel"},
});

// Of one call's requests that name a breakout. Each name is a call with a write budget of its own.
constexpr RateLimit kBreakoutRequestLimit = {.per_second = 2, .burst = 200};
constexpr size_t kBodyBytesPerToken = 4096;

// A move passes the destination's waiting room and lock, so a moderator reaches only its own breakouts.
Result<CallId> QualifyRelatedCall(const CallId& own_call_id, std::string_view name) {
  Result<CallId> call_id = QualifyId(GetTenant(own_call_id), name);
  if (!call_id) return call_id;
  if (const Status status = ValidateCallId(*call_id); !status) return status.GetError();
  const std::string_view main_call_id = GetMainCallId(own_call_id);
  if (GetMainCallId(*call_id) == main_call_id) return call_id;
  return Error{ErrorCode::kPermissionDenied, fmt::format("call_id={} is neither {} nor {}{}NAME", *call_id,
                                                         main_call_id, main_call_id, kBreakoutSeparator)};
}

// The route refuses whatever is malformed.
Status CheckDestinations(const CallId& own_call_id, const json::object& body) {
  const json::value* moves = body.if_contains("moves");
  if (moves == nullptr || !moves->is_array()) return kOk;
  for (const json::value& move : moves->get_array()) {
    const json::value* name = move.is_object() ? move.get_object().if_contains("call_id") : nullptr;
    if (name == nullptr || !name->is_string()) continue;
    if (const Result<CallId> call_id = QualifyRelatedCall(own_call_id, name->get_string()); !call_id)
      return call_id.GetError();
  }
  return kOk;
}

Result<HttpRequest> CreateApiRequest(const ModeratorRequest& request) {
  const auto* const action = std::ranges::find(kActions, request.action, &Action::name);
  if (action == kActions.end()) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("action must be one of {}",
                             fmt::join(kActions | std::views::transform(&Action::name), ", "))};
  }
  if (action->has_identity == request.identity.empty()) {
    return Error{ErrorCode::kInvalidArgument, fmt::format("action={} takes {} identity", action->name,
                                                          action->has_identity ? "an" : "no")};
  }
  Result<json::object> fields = ParseJsonObject(request.body, "body");
  if (!fields) return fields.GetError();
  json::object& body = *fields;
  if (body.contains("ttl_s")) return Error{ErrorCode::kPermissionDenied, "only the server API may set ttl_s"};
  if (const Status status = CheckDestinations(request.call_id, body); !status) return status.GetError();

  Result<CallId> call_id = request.breakout_id.empty()
                               ? request.call_id
                               : QualifyRelatedCall(request.call_id, request.breakout_id);
  if (!call_id) return call_id.GetError();
  if (*call_id == request.call_id) {
    // The commit checks it again, so a request in flight cannot undo its sender's demotion.
    body["moderator_id"] = ToInteger(request.moderator_id);
  } else if (action->name != "move" || GetMainCallId(request.call_id) != request.call_id) {
    return Error{ErrorCode::kPermissionDenied,
                 "only action=move, by a moderator in the main call, may name another call_id"};
  } else {
    body["main_moderator_id"] = ToInteger(request.moderator_id);
  }
  std::string target = "/v1/calls/" + *call_id;
  if (action->has_identity)
    target += "/participants/" + boost::urls::encode(request.identity, boost::urls::unreserved_chars);
  if (action->suffix.find("{dial_id}") != std::string_view::npos) {
    json::error_code error;
    const auto dial_id = body["dial_id"].to_number<uint64_t>(error);
    if (error) return Error{ErrorCode::kInvalidArgument, "the field \"dial_id\" must be an integer"};
    return HttpRequest{std::string(action->method),
                       target + fmt::format(fmt::runtime(action->suffix), fmt::arg("dial_id", dial_id))};
  }
  return HttpRequest{std::string(action->method), target.append(action->suffix), {}, json::serialize(body)};
}

// `CreateApiRequest` must have accepted `request`.
bool NamesAnotherCall(const ModeratorRequest& request) {
  return !request.breakout_id.empty() &&
         *QualifyRelatedCall(request.call_id, request.breakout_id) != request.call_id;
}

// The main call commits a move out of its breakout first, as a recall, which reaches the identity
// in any breakout. The breakout's own commit then moves those who have joined it directly.
// `CreateApiRequest` must have accepted `request`.
std::optional<HttpRequest> CreateRecall(const ModeratorRequest& request) {
  if (!NamesAnotherCall(request)) return std::nullopt;
  json::object body = *ParseJsonObject(request.body, "body");
  json::array recalls;
  for (const json::value& move : body["moves"].is_array() ? body["moves"].get_array() : json::array()) {
    const json::value* name = move.is_object() ? move.get_object().if_contains("call_id") : nullptr;
    if (name != nullptr && name->is_string() &&
        *QualifyRelatedCall(request.call_id, name->get_string()) == request.call_id)
      recalls.push_back(move);
  }
  if (recalls.empty()) return std::nullopt;
  body["moves"] = std::move(recalls);
  body["moderator_id"] = ToInteger(request.moderator_id);
  return HttpRequest{"POST", fmt::format("/v1/calls/{}/moves", request.call_id), {}, json::serialize(body)};
}

Result<std::string> ReadResponse(const HttpResponse& response, bool has_result) {
  if (response.status == 200) return has_result ? response.body : "";
  const Result<json::object> body = ParseJsonObject(response.body, "the API's response");
  if (!body) return body.GetError();
  const json::object& fields = body->at("error").as_object();
  Error error{ErrorCode::kInternal, std::string(fields.at("message").as_string())};
  for (int code = 0; code < enumerators::CountEnumerators<ErrorCode>(); ++code) {
    if (fields.at("code").as_string() == GetName(static_cast<ErrorCode>(code)))
      error.code = static_cast<ErrorCode>(code);
  }
  if (const json::value* cause = fields.if_contains("cause")) error.cause = cause->as_string().subview();
  return error;
}

}  // namespace

ModeratorRequestHandler CreateModeratorRequestHandler(
    const Scheduler& scheduler, KeyRing api_key,
    std::function<void(HttpRequest, HttpResponder)> handle_request) {
  return [&scheduler, limiter = std::make_shared<RateLimiter>(kBreakoutRequestLimit),
          api_key = std::move(api_key), handle_request = std::move(handle_request)](
             const ModeratorRequest& request, ModeratorCallback callback) {
    Result<HttpRequest> api_request = CreateApiRequest(request);
    if (!api_request) return callback(api_request.GetError());
    if (NamesAnotherCall(request) &&
        !limiter->TakeTokens(request.call_id, scheduler.GetNow(),
                             static_cast<int>(1 + request.body.size() / kBodyBytesPerToken))) {
      return callback(
          Error{ErrorCode::kResourceExhausted,
                fmt::format("the moderators of call_id={} exceed {} moves out of breakouts per second",
                            request.call_id, kBreakoutRequestLimit.per_second)});
    }
    api_request->authorization = fmt::format("Bearer {}", api_key.GetCurrentKey());
    const auto respond = [callback = std::move(callback), has_result = request.action.ends_with("dial")](
                             const HttpResponse& response) { callback(ReadResponse(response, has_result)); };
    std::optional<HttpRequest> recall = CreateRecall(request);
    if (!recall) return handle_request(*std::move(api_request), respond);
    recall->authorization = api_request->authorization;
    handle_request(*std::move(recall),
                   [handle_request, respond, move = *std::move(api_request)](const HttpResponse& response) {
                     response.status == 200 ? handle_request(move, respond) : respond(response);
                   });
  };
}

}  // namespace ronde
