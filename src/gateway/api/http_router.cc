#include "gateway/api/http_router.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/json/serialize.hpp>
#include <boost/url/parse.hpp>
#include <optional>

#include "base/auth/cluster_keys.h"
#include "base/json/json_object.h"
#include "gateway/api/route_permissions.h"

namespace ronde {
namespace {

int GetHttpStatus(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return 400;
    case ErrorCode::kUnauthenticated:
      return 401;
    case ErrorCode::kPermissionDenied:
      return 403;
    case ErrorCode::kNotFound:
      return 404;
    case ErrorCode::kConflict:
    case ErrorCode::kStaleEpoch:
      return 409;
    case ErrorCode::kResourceExhausted:
      return 429;
    case ErrorCode::kUnavailable:
      return 503;
    case ErrorCode::kTimeout:
      return 504;
    case ErrorCode::kDataCorrupted:
    case ErrorCode::kInternal:
      break;
  }
  return 500;
}

// Returns the path parameters if `segments` match `pattern`.
std::optional<std::map<std::string, std::string>> MatchPath(const std::vector<std::string>& pattern,
                                                            const std::vector<std::string>& segments) {
  if (pattern.size() != segments.size()) return std::nullopt;
  std::map<std::string, std::string> parameters;
  for (size_t index = 0; index < pattern.size(); ++index) {
    if (pattern[index].starts_with('{')) {
      parameters[pattern[index].substr(1, pattern[index].size() - 2)] = segments[index];
    } else if (pattern[index] != segments[index]) {
      return std::nullopt;
    }
  }
  return parameters;
}

// The scheme is case-insensitive (RFC 9110, section 11.1).
std::string ReadBearerCredential(std::string_view authorization) {
  constexpr std::string_view kScheme = "Bearer ";
  const size_t offset = authorization.find_first_not_of(' ', kScheme.size());
  if (!boost::istarts_with(authorization, kScheme) || offset == std::string_view::npos) return {};
  return std::string(authorization.substr(offset));
}

Error MakeUnknownNameError(std::string_view kind, std::string_view name) {
  constexpr size_t kMaxQuotedSize = 64;
  return {ErrorCode::kInvalidArgument, fmt::format("unknown {} {:?}", kind, name.substr(0, kMaxQuotedSize))};
}

std::string FormatRoute(std::string_view method, const std::vector<std::string>& segments) {
  return fmt::format("{} /{}", method, fmt::join(segments, "/"));
}

// Returns null for the administrator's key.
Result<const ScopedKey*> AuthenticateRequest(const HttpRequest& request, const KeyRing& api_key) {
  if (HasApiKey(request, api_key)) return static_cast<const ScopedKey*>(nullptr);
  const std::string credential = ReadBearerCredential(request.authorization);
  if (credential.empty()) {
    return Error{ErrorCode::kUnauthenticated,
                 R"(expected the header "Authorization: Bearer" with the api_key or a scoped key)"};
  }
  const ScopedKeys* scoped_keys = api_key.GetScopedKeys();
  if (const ScopedKey* key = scoped_keys != nullptr ? scoped_keys->FindBySecret(credential) : nullptr)
    return key;
  return Error{ErrorCode::kUnauthenticated,
               "the Bearer credential is wrong or retired: it is neither the api_key nor a scoped key"};
}

}  // namespace

bool HasApiKey(const HttpRequest& request, const KeyRing& api_key) {
  const std::string credential = ReadBearerCredential(request.authorization);
  return !credential.empty() &&
         api_key.VerifyWithAnyKey([&](std::string_view key) { return AreSecretsEqual(credential, key); });
}

Result<boost::json::object> ApiRequest::ParseJsonBody() const {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  return ParseJsonObject(
      std::string_view(body).substr(body.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0),
      "the request body");
}

Status ApiRequest::CheckNoParameters(std::initializer_list<std::string_view> known_names) const {
  for (const auto& [name, value] : query_parameters) {
    if (!value.empty() && std::ranges::count(known_names, name) == 0)
      return MakeUnknownNameError("query parameter", name);
  }
  return kOk;
}

Status ApiRequest::CheckNoArguments() const {
  const Result<boost::json::object> fields = body.empty() ? boost::json::object() : ParseJsonBody();
  if (!fields) return fields.GetError();
  if (!fields->empty()) return MakeUnknownNameError("field", fields->begin()->key());
  return CheckNoParameters();
}

HttpResponse MakeJsonResponse(const boost::json::value& value, int status) {
  return {.status = status, .body = boost::json::serialize(value) + "\n"};
}

HttpResponse MakeErrorResponse(const Error& error) {
  boost::json::object description = {{"code", GetName(error.code)}, {"message", error.message}};
  if (!error.cause.empty()) description["cause"] = error.cause;
  HttpResponse response =
      MakeJsonResponse(boost::json::object{{"error", description}}, GetHttpStatus(error.code));
  if (error.retry_after > 0us)
    response.headers.emplace_back("Retry-After", std::to_string(error.GetRetrySeconds()));
  return response;
}

HttpResponse MakeAllowResponse(std::string_view method, std::string_view path,
                               std::vector<std::string_view> allowed_methods) {
  HttpResponse response{.status = 204};
  if (method != "OPTIONS") {
    response = MakeErrorResponse(
        {ErrorCode::kInvalidArgument,
         fmt::format("path {} accepts {}, not {}", path, fmt::join(allowed_methods, " or "), method)});
    response.status = 405;
  }
  if (std::ranges::count(allowed_methods, "GET") > 0) allowed_methods.emplace_back("HEAD");
  if (std::ranges::count(allowed_methods, "OPTIONS") == 0) allowed_methods.emplace_back("OPTIONS");
  response.headers.emplace_back("Allow", fmt::to_string(fmt::join(allowed_methods, ", ")));
  return response;
}

void HttpRouter::AddRoute(std::string method, std::string_view path_pattern, Handler handler, Access access) {
  Route& route = routes_.emplace_back(Route{std::move(method), {}, std::move(handler), access});
  for (size_t start = 1; start < path_pattern.size(); start += route.segments.back().size() + 1) {
    route.segments.emplace_back(path_pattern.substr(start, path_pattern.find('/', start) - start));
  }
}

std::vector<std::string> HttpRouter::ListRoutes() const {
  std::vector<std::string> descriptions;
  descriptions.reserve(routes_.size());
  for (const Route& route : routes_) descriptions.push_back(FormatRoute(route.method, route.segments));
  return descriptions;
}

Status HttpRouter::CheckAccess(const HttpRequest& request, std::string_view route, ApiRequest& parsed) const {
  const Result<const ScopedKey*> key = AuthenticateRequest(request, api_key_);
  if (!key) return key.GetError();
  return *key != nullptr ? AuthorizeRequest(**key, route, parsed) : kOk;
}

void HttpRouter::HandleRequest(HttpRequest request, HttpResponder responder,
                               const Interceptor& interceptor) const {
  const auto url = boost::urls::parse_origin_form(request.target);
  if (!url) {
    return responder(
        MakeErrorResponse({ErrorCode::kInvalidArgument,
                           fmt::format("target {:?} is not a percent-encoded path", request.target)}));
  }
  std::vector<std::string> segments(url->segments().begin(), url->segments().end());
  std::erase(segments, "");

  std::vector<std::string_view> allowed_methods;
  bool is_public = true;
  for (const Route& route : routes_) {
    auto path_parameters = MatchPath(route.segments, segments);
    if (!path_parameters) continue;
    if (route.method != request.method) {
      allowed_methods.emplace_back(route.method);
      is_public &= route.access == Access::kPublic;
      continue;
    }
    ApiRequest api_request{.path_parameters = std::move(*path_parameters),
                           .body = interceptor ? request.body : std::move(request.body),
                           .bearer_credential = ReadBearerCredential(request.authorization),
                           .content_type = request.content_type,
                           .request_id = request.request_id};
    for (const auto& parameter : url->params()) api_request.query_parameters[parameter.key] = parameter.value;
    if (const Status status =
            route.access == Access::kApiKey
                ? CheckAccess(request, FormatRoute(route.method, route.segments), api_request)
                : kOk;
        !status)
      return responder(MakeErrorResponse(status.GetError()));
    if (route.access == Access::kApiKey && route.method != "GET") {
      // A parameter without a value, such as "?dry_run", asks for another change too.
      for (const auto& [name, value] : api_request.query_parameters) {
        if (!name.empty() || !value.empty())
          return responder(MakeErrorResponse(MakeUnknownNameError("query parameter", name)));
      }
    }
    if (interceptor)
      return interceptor(FormatRoute(route.method, route.segments), std::move(request), api_request,
                         std::move(responder));
    return route.handler(api_request, std::move(responder));
  }

  const std::string_view path = url->encoded_path();
  if (allowed_methods.empty()) {
    return responder(MakeErrorResponse({ErrorCode::kNotFound, fmt::format("no route for path {}", path)}));
  }
  HttpResponse response = MakeAllowResponse(request.method, path, allowed_methods);
  // A public route takes no implicit credential, so a page of any origin passes the CORS preflight.
  if (is_public) {
    response.headers.emplace_back("Access-Control-Allow-Origin", "*");
    response.headers.emplace_back("Access-Control-Allow-Headers", "*");
  }
  responder(std::move(response));
}

void HttpRouter::AddTaskRoute(std::string method, std::string_view path_pattern, TaskSet& tasks,
                              std::function<Task<Result<boost::json::object>>(ApiRequest)> handler) {
  AddRoute(std::move(method), path_pattern,
           [&tasks, handler = std::move(handler)](const ApiRequest& request, HttpResponder responder) {
             tasks.AddTask(handler(request),
                           [responder = std::move(responder)](const Result<boost::json::object>& body) {
                             responder(body ? MakeJsonResponse(*body) : MakeErrorResponse(body.GetError()));
                           });
           });
}

}  // namespace ronde
