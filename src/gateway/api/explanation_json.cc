#include "gateway/api/explanation_json.h"

#include "gateway/api/call_json.h"
#include "gateway/api/json_conversion.h"
#include "gateway/api/quality_json.h"

namespace ronde {
namespace {

namespace json = boost::json;

// Null for the composite, and for a participant who is no longer known.
json::value FindIdentity(const CallDescription& description, std::optional<SourceId> source) {
  for (const auto* participants : {&description.publishers, &description.participants}) {
    const auto owner =
        std::ranges::find(*participants, source.value_or(kCompositeSource).participant_id, &Participant::id);
    if (owner != participants->end()) return json::value(owner->identity);
  }
  return nullptr;
}

json::object ConvertRendition(const RenditionStatus& status) {
  return {{"rendition", status.key.ToString()},
          {"node_id", status.location ? json::value(ToInteger(status.location->origin.id)) : json::value()},
          {"epoch", status.location ? json::value(ToInteger(status.location->epoch)) : json::value()},
          {"refusal", status.location ? json::value() : json::value(GetName(status.refusal))}};
}

json::object ConvertSlot(const CallDescription& description, const SlotDescription& slot) {
  json::value stream;
  if (slot.origin_node) {
    stream = {{"source", slot.sent_source.ToString()},
              {"origin_node", ToInteger(*slot.origin_node)},
              {"layer_index", ToNullable(slot.layer_index)},
              {"rendition", slot.rendition ? json::value(slot.rendition->ToString()) : json::value()},
              {"height", slot.height},
              {"frame_rate", slot.frame_rate},
              {"rate_kbps", slot.rate_kbps},
              {"measured_frame_rate", std::round(slot.measured_frame_rate * 10) / 10},
              {"measured_rate_kbps", slot.measured_rate_kbps}};
  }
  return {{"source", slot.source.ToString()},
          {"source_identity", FindIdentity(description, slot.source)},
          {"requested_height", slot.requested_height},
          {"mode", GetName(slot.mode)},
          {"reason", GetName(slot.reason)},
          {"stream", std::move(stream)}};
}

json::object ConvertEvent(const TimelineEvent& event) {
  return {
      {"time_us", ToMicroseconds(event.time)},
      {"type", GetName(event.type)},
      {"node_id", ToInteger(event.node_id)},
      {"identity", event.identity.empty() ? json::value() : json::value(event.identity)},
      {"source", event.source ? json::value(event.source->ToString()) : json::value()},
      {"source_identity", event.source_identity.empty() ? json::value() : json::value(event.source_identity)},
      {"detail", event.detail}};
}

json::object ConvertConnection(const ConnectionReport& report) {
  return {{"participant_id", ToInteger(report.participant_id)},
          {"identity", report.identity},
          {"node_id", ToInteger(report.node_id)},
          {"ended_at_us", ToMicroseconds(report.end_time)},
          {"quality", ToQualityJson(report.quality)}};
}

}  // namespace

json::object ToExplanationJson(const CallDescription& description,
                               const DescribeSubscribersRequest::Response& subscribers,
                               const CallRecords& records, const std::set<NodeId>& unreachable_nodes) {
  const auto convert = [&](const Participant& participant) {
    json::object fields = ConvertParticipant(participant);
    const auto entry = subscribers.find(participant.id);
    const bool is_connected = entry != subscribers.end();
    const std::string_view absent_state =
        unreachable_nodes.contains(participant.edge_node.id) ? "unreachable" : "reconnecting";
    fields["state"] = is_connected ? "connected" : absent_state;
    const ParticipantAccess access = description.settings.GetAccess(participant);
    fields["is_waiting"] = access.is_waiting;
    fields["can_subscribe"] = access.permissions.Contains(Permission::kSubscribe);
    fields["downlink_estimate_kbps"] =
        is_connected ? json::value(entry->second.downlink_estimate_kbps) : json::value();
    fields["recent_quality"] = is_connected ? ToQualityJson(entry->second.recent_quality) : json::value();
    fields["quality"] = is_connected ? ToQualityJson(entry->second.total_quality) : json::value();
    fields["slots"] =
        is_connected ? ToJsonArray(entry->second.slots, std::bind_front(ConvertSlot, std::cref(description)))
                     : json::array();
    return fields;
  };
  return {{"call", ToCallJson(description.summary.call_id,
                              description.summary.participant_count > 0 ? &description.summary : nullptr,
                              description.settings)},
          {"renditions", ToJsonArray(description.renditions, ConvertRendition)},
          {"subscribers", ToJsonArray(description.participants, convert)},
          {"timeline", ToJsonArray(records.events, ConvertEvent)},
          {"ended_connections", ToJsonArray(records.connections, ConvertConnection)},
          {"next_start_after", GetNextStartAfter(description)},
          {"is_complete", unreachable_nodes.empty()},
          {"unreachable_nodes", ToIdArray(unreachable_nodes)}};
}

}  // namespace ronde
