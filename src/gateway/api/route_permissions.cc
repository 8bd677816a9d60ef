#include "gateway/api/route_permissions.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "base/tenant.h"

namespace ronde {
namespace {

// How a route stays within a tenant.
enum class TenantRule : uint8_t {
  kNoTenant,  // It covers all tenants.
  kIdInPath,  // The parameter "id" or "call_id" names a call or a recording.
  kIdInBody,  // The field "call_id" does. Without it, the handler fails or reads `ApiRequest::tenant`.
  kListing,   // The handler selects by `ApiRequest::tenant`. The query's cursor and filter are IDs.
  kHandler,   // The handler finds the tenant, and compares it with `ApiRequest::tenant`.
};

struct Permission {
  // A final "*" matches the rest of the route. The first matching row applies.
  std::string_view route;
  Scope scope;
  TenantRule tenant_rule;
};

constexpr auto kPermissions = std::to_array<Permission>({
    {"GET /metrics", Scope::kMetrics, TenantRule::kNoTenant},
    {"GET /v1/cluster", Scope::kClusterRead, TenantRule::kNoTenant},
    {"GET /v1/cells", Scope::kClusterRead, TenantRule::kNoTenant},
    {"POST /v1/cells/*", Scope::kClusterWrite, TenantRule::kNoTenant},
    {"GET /v1/node*", Scope::kClusterRead, TenantRule::kNoTenant},
    {"POST /v1/nodes/*", Scope::kClusterWrite, TenantRule::kNoTenant},
    {"DELETE /v1/nodes/*", Scope::kClusterWrite, TenantRule::kNoTenant},
    {"GET /v1/calls", Scope::kCallsRead, TenantRule::kListing},
    {"GET /v1/calls/{id}/audio", Scope::kAudioRead, TenantRule::kIdInPath},
    {"POST /v1/calls/{id}/data", Scope::kDataWrite, TenantRule::kIdInPath},
    {"GET /v1/calls/{id}*", Scope::kCallsRead, TenantRule::kIdInPath},
    {"POST /v1/calls/{call_id}/placement", Scope::kTokens, TenantRule::kIdInPath},
    {"POST /v1/calls", Scope::kCallsWrite, TenantRule::kIdInBody},
    {"POST /v1/calls/{id}/layout", Scope::kCallsWrite, TenantRule::kIdInPath},
    {"PATCH /v1/calls/{id}*", Scope::kCallsWrite, TenantRule::kIdInPath},
    {"POST /v1/calls/{id}/admit", Scope::kCallsWrite, TenantRule::kIdInPath},
    {"POST /v1/calls/{id}/moves", Scope::kCallsWrite, TenantRule::kIdInPath},
    {"POST /v1/calls/{id}/end", Scope::kCallsWrite, TenantRule::kIdInPath},
    {"POST /v1/calls/{id}/participants/*", Scope::kCallsWrite, TenantRule::kIdInPath},
    {"POST /v1/calls/{id}/sip/*", Scope::kSip, TenantRule::kIdInPath},
    {"POST /v1/calls/{id}/streams", Scope::kStreams, TenantRule::kIdInPath},
    {"DELETE /v1/calls/{id}/streams/*", Scope::kStreams, TenantRule::kIdInPath},
    {"GET /v1/recordings", Scope::kRecordingsRead, TenantRule::kListing},
    {"GET /v1/recordings/{id}*", Scope::kRecordingsRead, TenantRule::kIdInPath},
    {"POST /v1/recordings/{id}/links", Scope::kRecordingsRead, TenantRule::kIdInPath},
    {"POST /v1/recordings/{id}/verify", Scope::kRecordingsRead, TenantRule::kIdInPath},
    {"POST /v1/recordings", Scope::kRecordingsWrite, TenantRule::kIdInBody},
    {"POST /v1/recordings/{id}/stop", Scope::kRecordingsWrite, TenantRule::kIdInPath},
    {"DELETE /v1/recordings/{id}", Scope::kRecordingsDelete, TenantRule::kIdInPath},
    {"POST /v1/sip/pins", Scope::kSip, TenantRule::kIdInBody},
    {"POST /v1/sip/pins/{pin}/confirm", Scope::kSip, TenantRule::kIdInBody},
    {"DELETE /v1/sip/pins/{pin}", Scope::kSip, TenantRule::kHandler},
    {"POST /v1/sip/credentials", Scope::kSip, TenantRule::kIdInBody},
    {"POST /v1/sip/confirm-pins", Scope::kSip, TenantRule::kNoTenant},
    {"GET /v1/usage", Scope::kUsageRead, TenantRule::kHandler},
});

const Permission* FindPermission(std::string_view route) {
  const auto* const match = std::ranges::find_if(kPermissions, [&](const Permission& permission) {
    const std::string_view pattern = permission.route;
    return pattern.ends_with('*') ? route.starts_with(pattern.substr(0, pattern.size() - 1))
                                  : route == pattern;
  });
  return match != kPermissions.end() ? match : nullptr;
}

// An empty value is an absent filter.
Status QualifyParameters(std::string_view tenant, std::initializer_list<const char*> names,
                         std::map<std::string, std::string>& parameters) {
  for (const char* name : names) {
    const auto parameter = parameters.find(name);
    if (parameter == parameters.end() || parameter->second.empty()) continue;
    Result<std::string> id = QualifyId(tenant, parameter->second);
    if (!id) return id.GetError();
    parameter->second = *std::move(id);
  }
  return kOk;
}

// The handler parses the body that is written here, so the two cannot read different IDs.
Status QualifyBody(std::string_view tenant, ApiRequest& request) {
  if (request.body.empty()) return kOk;
  Result<boost::json::object> body = request.ParseJsonBody();
  if (!body) return body.GetError();
  if (boost::json::value* call_id = body->if_contains("call_id");
      call_id != nullptr && call_id->is_string()) {
    const Result<std::string> id = QualifyId(tenant, call_id->get_string());
    if (!id) return id.GetError();
    *call_id = *id;
  }
  request.body = boost::json::serialize(*body);
  return kOk;
}

}  // namespace

Status AuthorizeRequest(const ScopedKey& key, std::string_view route, ApiRequest& request) {
  const auto refuse = [&](std::string_view requirement) {
    return Error{
        ErrorCode::kPermissionDenied,
        fmt::format("the key with name={} may not use {}, which needs {}", key.name, route, requirement)};
  };
  const Permission* permission = FindPermission(route);
  if (permission == nullptr) return refuse("the api_key");
  if (!key.scopes.contains(permission->scope))
    return refuse(fmt::format("scope={}", GetName(permission->scope)));
  request.issuer_id = ComputeIssuerId(key);
  if (key.tenant.empty()) return kOk;
  request.tenant = key.tenant;
  switch (permission->tenant_rule) {
    case TenantRule::kIdInPath:
      return QualifyParameters(key.tenant, {"id", "call_id"}, request.path_parameters);
    case TenantRule::kIdInBody:
      return QualifyBody(key.tenant, request);
    case TenantRule::kListing:
      return QualifyParameters(key.tenant, {"start_after", "call_id"}, request.query_parameters);
    case TenantRule::kHandler:
      return kOk;
    case TenantRule::kNoTenant:
      break;
  }
  return refuse("a key without a tenant");
}

}  // namespace ronde
