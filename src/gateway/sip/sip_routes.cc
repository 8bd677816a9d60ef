#include "gateway/sip/sip_routes.h"

#include <fmt/format.h>

#include "cluster/membership/cluster_clock.h"
#include "gateway/sip/request_fields.h"
#include "rtc/sip/sip_credentials.h"

namespace ronde {
namespace {

namespace json = boost::json;
using request_fields::MakeFieldError;
using request_fields::ReadInteger;
using request_fields::ReadString;

constexpr int64_t kMaxLifetimeSeconds = 10 * 366 * 24h / 1s;

struct SecretRequest {
  JoinClaims claims;
  int64_t lifetime_s = 24h / 1s;
  // With 40,000 PINs in use, one guess in 25,000 finds a call.
  int64_t digit_count = 9;
  std::string idempotency_key;
  Role role = Role::kGuest;
};

Status ReadField(std::string_view name, const json::value& value, bool is_pin, SecretRequest& request) {
  if (name == "lifetime_s") return ReadInteger(name, value, 1, kMaxLifetimeSeconds, request.lifetime_s);
  if (name == "call_id") return ReadString(name, value, request.claims.call_id);
  if (is_pin && name == "digit_count")
    return ReadInteger(name, value, kMinShortPinSize, kMaxShortPinSize, request.digit_count);
  if (is_pin && name == "idempotency_key") return ReadString(name, value, request.idempotency_key);
  if (is_pin && name == "role") {
    const std::optional<Role> role = ParseRole(value.is_string() ? value.get_string().subview() : "");
    if (!role) return MakeFieldError(name, "guest, member, moderator or viewer");
    request.role = *role;
    return kOk;
  }
  if (!is_pin && name == "identity") return ReadString(name, value, request.claims.identity);
  return Error{ErrorCode::kInvalidArgument, fmt::format("unknown field {:?}", name.substr(0, kMaxNameSize))};
}

Result<SecretRequest> ParseRequest(const ApiRequest& api_request, bool is_pin, WallTime now) {
  const Result<json::object> body = api_request.ParseJsonBody();
  if (!body) return body.GetError();
  SecretRequest request;
  for (const auto& [name, value] : *body) {
    if (const Status status = value.is_null() ? kOk : ReadField(name, value, is_pin, request); !status)
      return status.GetError();
  }
  const CallId& call_id = request.claims.call_id;
  if (const Status status = !is_pin && call_id == kAnyCallId ? kOk : ValidateCallId(call_id); !status)
    return status.GetError();
  request.claims.issue_time = now;
  request.claims.expiry_time = std::chrono::ceil<std::chrono::seconds>(now) + request.lifetime_s * 1s;
  return request;
}

HttpResponse MakePinResponse(const CallId& call_id, const Result<IssuedPin>& pin) {
  if (!pin) return MakeErrorResponse(pin.GetError());
  return MakeJsonResponse({{"call_id", call_id},
                           {"pin", pin->pin},
                           {"expires_at_us", pin->expiry_time.time_since_epoch().count()}});
}

Result<CallId> ParseConfirmation(const ApiRequest& request) {
  const Result<json::object> body = request.ParseJsonBody();
  if (!body) return body.GetError();
  const json::value* value = body->if_contains("call_id");
  if (value == nullptr || !value->is_string() || body->size() > 1)
    return MakeFieldError("call_id", "a string, and the only field");
  const CallId call_id(value->get_string());
  if (const Status status = ValidateCallId(call_id); !status) return status.GetError();
  return call_id;
}

void AddConfirmationRoutes(HttpRouter& router, ShortPinStore& pin_store) {
  router.AddRoute("POST", "/v1/sip/pins/{pin}/confirm",
                  [&pin_store](const ApiRequest& request, HttpResponder responder) {
                    const Result<CallId> call_id = ParseConfirmation(request);
                    if (!call_id) return responder(MakeErrorResponse(call_id.GetError()));
                    pin_store.ConfirmPin(
                        request.path_parameters.at("pin"), *call_id,
                        [call_id = *call_id, responder = std::move(responder)](const Result<IssuedPin>& pin) {
                          responder(MakePinResponse(call_id, pin));
                        },
                        request.tenant);
                  });
  router.AddRoute(
      "POST", "/v1/sip/confirm-pins", [&pin_store](const ApiRequest& request, HttpResponder responder) {
        if (const Status status = request.CheckNoArguments(); !status)
          return responder(MakeErrorResponse(status.GetError()));
        pin_store.ConfirmAllPins([responder = std::move(responder)](const Status& status) {
          responder(status ? MakeJsonResponse(json::object()) : MakeErrorResponse(status.GetError()));
        });
      });
}

}  // namespace

void AddSipRoutes(HttpRouter& router, Scheduler& scheduler, ShortPinStore& pin_store,
                  const KeyRing& token_key) {
  AddConfirmationRoutes(router, pin_store);
  router.AddRoute("POST", "/v1/sip/pins",
                  [&scheduler, &pin_store](const ApiRequest& api_request, HttpResponder responder) {
                    const Result<SecretRequest> request =
                        ParseRequest(api_request, /*is_pin=*/true, scheduler.GetWallTime());
                    if (!request) return responder(MakeErrorResponse(request.GetError()));
                    const JoinClaims& claims = request->claims;
                    pin_store.IssuePin(
                        {claims.call_id, static_cast<size_t>(request->digit_count), request->lifetime_s * 1s,
                         request->idempotency_key, request->role, api_request.issuer_id},
                        claims.expiry_time,
                        [call_id = claims.call_id, responder = std::move(responder)](
                            const Result<IssuedPin>& pin) { responder(MakePinResponse(call_id, pin)); });
                  });
  router.AddRoute(
      "DELETE", "/v1/sip/pins/{pin}", [&pin_store](const ApiRequest& request, HttpResponder responder) {
        if (const Status status = request.CheckNoArguments(); !status)
          return responder(MakeErrorResponse(status.GetError()));
        pin_store.RevokePin(
            request.path_parameters.at("pin"),
            [responder = std::move(responder)](const Status& status) {
              responder(status ? MakeJsonResponse(json::object()) : MakeErrorResponse(status.GetError()));
            },
            request.tenant);
      });
  router.AddRoute(
      "POST", "/v1/sip/credentials",
      [&scheduler, token_key](const ApiRequest& api_request, const HttpResponder& responder) {
        const Result<SecretRequest> request =
            ParseRequest(api_request, /*is_pin=*/false, GetExternalTime(scheduler));
        const Result<SipCredentials> credentials =
            request ? CreateSipCredentials(request->claims, token_key.GetCurrentKey(), api_request.issuer_id)
                    : request.GetError();
        if (!credentials) return responder(MakeErrorResponse(credentials.GetError()));
        responder(
            MakeJsonResponse({{"call_id", request->claims.call_id},
                              {"username", credentials->username},
                              {"password", credentials->password},
                              {"expires_at_us", request->claims.expiry_time.time_since_epoch().count()}}));
      });
}

}  // namespace ronde
