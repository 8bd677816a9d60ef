#include "gateway/sip/room_responses.h"

#include <fmt/format.h>

#include "rtc/sip/room_headers.h"

namespace ronde {
namespace {

int SelectStatus(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return 488;
    case ErrorCode::kUnauthenticated:
      return 401;
    case ErrorCode::kPermissionDenied:
      return 403;
    case ErrorCode::kNotFound:
      return 404;
    // Unlike 503, it does not make a proxy avoid the node, which other calls can still use.
    case ErrorCode::kResourceExhausted:
      return 486;
    default:
      return 503;
  }
}

}  // namespace

std::string DescribeError(const Error& error) {
  return error.cause.empty() ? error.message : fmt::format("{}: {}", error.cause, error.message);
}

std::string FormatContactUser(Incarnation incarnation) {
  return fmt::format("{}{}", kContactUserPrefix, ToInteger(incarnation));
}

void AddCapabilityHeaders(SipMessage& message) {
  message.AddHeader("Allow", "INVITE, ACK, BYE, CANCEL, OPTIONS, INFO, UPDATE");
  message.AddHeader("Accept",
                    fmt::format("{}, multipart/mixed, {}", kSdpContentType, kMediaControlContentType));
  message.AddHeader("Supported", message.IsRequest() ? "timer" : "timer, 100rel");
}

SipMessage CreateRefusal(const SipMessage& request, int status, std::string_view cause,
                         std::string_view to_tag) {
  SipMessage response = CreateSipResponse(request, status, to_tag);
  response.AddWarning(cause);
  if (status == 405 || status == 415) AddCapabilityHeaders(response);
  if (status == 486 || status == 500) response.AddHeader("Retry-After", "1");
  return response;
}

SipMessage CreateRefusal(const SipMessage& request, const Error& error, std::string_view to_tag) {
  SipMessage response = CreateRefusal(request, SelectStatus(error.code), DescribeError(error), to_tag);
  if (error.retry_after > 0us) response.AddHeader("Retry-After", std::to_string(error.GetRetrySeconds()));
  return response;
}

SipMessage CreateBye(SipDialog& dialog, std::string_view cause) {
  SipMessage bye = dialog.CreateRequest("BYE");
  bye.AddHeader("Reason", fmt::format("SIP;text={:?}", cause));
  return bye;
}

std::optional<SipMessage> CheckSessionRequest(const SipMessage& request, std::string_view to_tag) {
  std::vector<std::string> unsupported = request.required_extensions;
  std::erase(unsupported, "timer");
  // The only provisional response is 100, which is never sent reliably (RFC 3262, section 3).
  std::erase(unsupported, "100rel");
  if (!unsupported.empty()) {
    SipMessage response =
        CreateRefusal(request, 420, "the supported extensions are timer and 100rel", to_tag);
    response.AddHeader("Unsupported", fmt::to_string(fmt::join(unsupported, ", ")));
    return response;
  }
  if (!request.body.empty() && !request.HasSdp())
    return CreateRefusal(request, 415, "the body or one of its parts must be application/sdp", to_tag);
  if (request.session_expires && request.session_expires->seconds < kMinSessionSeconds) {
    SipMessage response = CreateRefusal(
        request, 422,
        fmt::format("Session-Expires={} is below {}", request.session_expires->seconds, kMinSessionSeconds),
        to_tag);
    response.AddHeader("Min-SE", fmt::to_string(kMinSessionSeconds));
    return response;
  }
  return std::nullopt;
}

SessionTimer AcceptSessionTimer(const SipMessage& request, SipMessage& response) {
  if (!request.session_expires) return {};
  const bool is_local_refresher =
      !request.supports_session_timer || request.session_expires->refresher == "uas";
  response.session_expires = {request.session_expires->seconds, is_local_refresher ? "uas" : "uac"};
  if (request.supports_session_timer) response.AddHeader("Require", "timer");
  return {request.session_expires->seconds * 1s, is_local_refresher};
}

}  // namespace ronde
