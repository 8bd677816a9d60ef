#include "tools/loadgen/client_protocol.h"

#include <boost/json/serialize.hpp>

#include "tools/signalling_client/json_fields.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;

// Far longer than any step of a node's clock.
constexpr TimeDelta kTokenLifetime = 24h * 365;

std::string_view GetLayoutName(CompositeLayout layout) {
  return layout == CompositeLayout::kGrid ? "grid" : "speaker";
}

std::string_view GetViewName(ClientKind kind, const CallGroup& group) {
  if (kind == ClientKind::kBrowser) return GetLayoutName(group.view);
  return kind == ClientKind::kPhone ? "main" : "composite";
}

// A room system dials a fixed address, so it follows no placement.
WorkloadPlacement GetPlacement(const ClientEnvironment& environment, ClientIndex client_index) {
  const bool is_room = environment.plan.clients[client_index].kind == ClientKind::kRoom;
  return is_room ? WorkloadPlacement::kRandom : environment.plan.workload.cluster.placement;
}

// The synthetic clients use neither TLS nor host names, so they reach other nodes by `ClusterEndpoints`.
void AppendNodeAddress(std::string_view url, std::vector<SocketAddress>& addresses) {
  constexpr std::string_view kScheme = "ws://";
  if (!url.starts_with(kScheme)) return;
  const auto address = SocketAddress::Parse(url.substr(0, url.rfind("/v1/")).substr(kScheme.size()));
  if (address) addresses.push_back(*address);
}

}  // namespace

JoinClaims CreateJoinClaims(const ClientEnvironment& environment, ClientIndex client_index) {
  const PlannedClient& client = environment.plan.clients[client_index];
  const PlannedCall& call = environment.plan.calls[client.call_index];
  const CallGroup& group = environment.plan.GetGroup(call);
  JoinClaims claims{.call_id = call.call_id,
                    .identity = environment.plan.GetIdentity(client_index),
                    .layout = std::string(GetLayoutName(group.view)),
                    .expiry_time = environment.scheduler.GetWallTime() + kTokenLifetime};
  if (group.encoder_node) claims.encoder_node = static_cast<NodeId>(*group.encoder_node);
  return claims;
}

json::object CreateJoinCredentials(const ClientEnvironment& environment, ClientIndex client_index,
                                   const std::string& resume_token, uint32_t generation,
                                   json::array positions) {
  const PlannedClient& client = environment.plan.clients[client_index];
  const CallGroup& group = environment.plan.GetGroup(environment.plan.calls[client.call_index]);
  json::object credentials;
  credentials["view"].emplace_object()["layout"] = GetViewName(client.kind, group);
  if (resume_token.empty()) {
    credentials["token"] =
        CreateJoinToken(CreateJoinClaims(environment, client_index), environment.endpoints.keys.token_key);
    if (generation == 1 && GetPlacement(environment, client_index) == WorkloadPlacement::kRedirect)
      credentials["allow_redirect"] = true;
  } else {
    credentials["resume"] = {
        {"token", resume_token}, {"generation", generation}, {"positions", std::move(positions)}};
  }
  return credentials;
}

std::string FormatJoin(json::object credentials, const std::string& sdp, const ClientMedia& media) {
  json::object join = std::move(credentials);
  join["type"] = "join";
  join["version"] = 1;
  join["sdp"] = sdp;
  join["sources"] = media.GetSourceDeclarations();
  return json::serialize(join);
}

SessionFailure ReadFailure(const json::value& error_message) {
  const bool has_retry_time = error_message.as_object().contains("retry_after_ms");
  return {GetString(error_message, "code"),
          has_retry_time ? GetInteger(error_message, "retry_after_ms") * 1ms : 0ms};
}

SourceId GetSource(const json::value& object) {
  return RequireValue(SourceId::Parse(GetString(object, "source")), "source");
}

std::vector<SocketAddress> ReadStandbys(const json::value& message) {
  std::vector<SocketAddress> standbys;
  for (const json::value& standby : GetArray(message, "standbys"))
    AppendNodeAddress(standby.as_string(), standbys);
  return standbys;
}

std::vector<SocketAddress> ReadRedirect(const json::value& message, std::string_view key) {
  std::vector<SocketAddress> addresses;
  AppendNodeAddress(GetString(message, key), addresses);
  return addresses;
}

std::optional<HttpRequest> CreatePlacementLookup(const ClientEnvironment& environment,
                                                 ClientIndex client_index) {
  const WorkloadPlacement placement = GetPlacement(environment, client_index);
  if (placement != WorkloadPlacement::kTogether && placement != WorkloadPlacement::kSpread)
    return std::nullopt;
  const PlannedCall& call = environment.plan.calls[environment.plan.clients[client_index].call_index];
  return HttpRequest{"POST", fmt::format("/v1/calls/{}/placement", call.call_id),
                     "Bearer " + environment.endpoints.keys.api_key};
}

SlotsMessageRecord ReadSlotsMessage(const json::value& message, RunTime time) {
  SlotsMessageRecord record{time};
  for (const json::value& slot : GetArray(message, "slots")) {
    record.slots.push_back(
        {GetSource(slot), slot.at("is_main").as_bool(), GetString(slot, "mode"), GetString(slot, "reason")});
  }
  return record;
}

}  // namespace ronde::tools
