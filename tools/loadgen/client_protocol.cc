#include "tools/loadgen/client_protocol.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

namespace ronde::tools {
namespace {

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

}  // namespace

JoinClaims CreateJoinClaims(const ClientEnvironment& environment, ClientIndex client_index) {
  const PlannedClient& client = environment.plan.clients[client_index];
  const PlannedCall& call = environment.plan.calls[client.call_index];
  const CallGroup& group = environment.plan.GetGroup(call);
  JoinClaims claims{.call_id = call.call_id,
                    .identity = environment.plan.GetIdentity(client_index),
                    .layout = std::string(GetLayoutName(group.view)),
                    .expiry_time = environment.scheduler.GetWallTime() + kTokenLifetime,
                    .issue_time = environment.scheduler.GetWallTime()};
  if (group.encoder_node) claims.encoder_node = static_cast<NodeId>(*group.encoder_node);
  return claims;
}

JoinMessage CreateJoinMessage(const ClientEnvironment& environment, ClientIndex client_index,
                              const std::string& resume_token, uint32_t generation) {
  const PlannedClient& client = environment.plan.clients[client_index];
  const CallGroup& group = environment.plan.GetGroup(environment.plan.calls[client.call_index]);
  JoinMessage join{.resume_token = resume_token,
                   .generation = generation,
                   .layout = std::string(GetViewName(client.kind, group))};
  if (!resume_token.empty()) return join;
  join.token =
      CreateJoinToken(CreateJoinClaims(environment, client_index), environment.endpoints.keys.token_key);
  join.other_fields = {{"client_id", client_index + 1}, {"join_number", generation}};
  join.allows_redirect =
      generation == 1 && GetPlacement(environment, client_index) == WorkloadPlacement::kRedirect;
  return join;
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

void RecordJoinMessage(const JoinMessage& join, RunTime time, ConnectionRecord& record) {
  record.join_send_time = time;
  record.is_resume = !join.resume_token.empty();
}

void RecordNodeMessage(const boost::json::value& message, RunTime time, ConnectionRecord& record) {
  const boost::json::value& type = message.at("type");
  if (record.error_time) return;
  if (!record.admitted_time && (type == "call" || type == "participants")) record.admitted_time = time;
  if (type == "interrupted") record.interruption_times.push_back(time);
  if (type != "error") return;
  record.error_time = time;
  record.error_message = boost::json::serialize(message);
}

void RecordCallMessage(const boost::json::value& message, CallMessageRecord record,
                       std::vector<CallMessageRecord>& records) {
  constexpr std::array<std::string_view, 6> kTypes = {"joined",       "moved", "call",
                                                      "participants", "data",  "error"};
  record.type = message.at("type").as_string().subview();
  if (std::ranges::count(kTypes, record.type) == 0) return;
  if (const boost::json::value* detail =
          message.as_object().if_contains(record.type == "error" ? "reason" : "call_id"))
    record.detail = detail->as_string().subview();
  record.is_recorded = record.type == "call" && message.at("recording").as_bool();
  record.is_streamed = record.type == "call" && message.as_object().contains("streaming");
  records.push_back(std::move(record));
}

SlotsMessageRecord CreateSlotsRecord(const std::vector<SignallingConnection::Slot>& slots, RunTime time) {
  SlotsMessageRecord record{time};
  for (const SignallingConnection::Slot& slot : slots)
    record.slots.push_back({slot.source, slot.is_main, slot.mode, slot.reason});
  return record;
}

}  // namespace ronde::tools
