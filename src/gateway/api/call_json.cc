#include "gateway/api/call_json.h"

#include "gateway/api/json_conversion.h"

namespace ronde {
namespace {

namespace json = boost::json;

json::value GetNextStartAfter(const CallDescription& description) {
  return description.has_more_participants ? json::value(description.participants.back().identity)
                                           : json::value();
}

// Null for the composite, and for a participant who is no longer known.
json::value FindIdentity(const CallDescription& description, std::optional<SourceId> source) {
  for (const auto* participants : {&description.publishers, &description.participants}) {
    const auto owner =
        std::ranges::find(*participants, source.value_or(kCompositeSource).participant_id, &Participant::id);
    if (owner != participants->end()) return json::value(owner->identity);
  }
  return nullptr;
}

json::object ConvertParticipant(const Participant& participant) {
  return {{"participant_id", ToInteger(participant.id)},
          {"identity", participant.identity},
          {"name", participant.name},
          {"node_id", ToInteger(participant.edge_node.id)}};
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
              {"rate_kbps", slot.rate_kbps}};
  }
  return {{"source", slot.source.ToString()},
          {"source_identity", FindIdentity(description, slot.source)},
          {"requested_height", slot.requested_height},
          {"mode", GetName(slot.mode)},
          {"reason", GetName(slot.reason)},
          {"stream", std::move(stream)}};
}

json::object ConvertEvent(const CallDescription& description, const TimelineEvent& event) {
  return {{"time_us", ToMicroseconds(event.time)},
          {"type", GetName(event.type)},
          {"node_id", ToInteger(event.node_id)},
          {"identity", event.identity.empty() ? json::value() : json::value(event.identity)},
          {"source", event.source ? json::value(event.source->ToString()) : json::value()},
          {"source_identity", FindIdentity(description, event.source)},
          {"detail", event.detail}};
}

}  // namespace

json::object ToJson(const CallSummary& summary) {
  return {{"call_id", summary.call_id},
          {"state", "active"},
          {"controller_node", ToInteger(summary.controller_node)},
          {"participant_count", summary.participant_count},
          {"edge_count", summary.edge_count},
          {"rendition_count", summary.rendition_count},
          {"refused_rendition_count", summary.refused_rendition_count},
          {"recording_id", ToNullable(summary.recording_id)},
          {"composite_node", ToNullable(summary.composite_node)}};
}

json::object ToInactiveCallJson(const CallId& call_id, std::string_view state) {
  json::object call = ToJson(CallSummary{call_id});
  call["state"] = state;
  call["controller_node"] = nullptr;
  return call;
}

json::array ToJson(const std::set<SourceKind>& kinds) {
  return ToJsonArray(kinds, [](SourceKind kind) { return GetName(kind); });
}

json::object ToCallJson(const CallId& call_id, const CallSummary* summary, const CallSettings& settings) {
  const std::string_view idle_state = settings.creation_time ? "created" : "empty";
  json::object call = summary != nullptr
                          ? ToJson(*summary)
                          : ToInactiveCallJson(call_id, settings.has_ended ? "ended" : idle_state);
  call["created_at_us"] = ToNullable(settings.creation_time);
  call["ended_at_us"] = ToNullable(settings.has_ended ? settings.end_time : std::nullopt);
  call["expires_at_us"] =
      ToNullable(settings.version != Epoch{} ? std::optional(settings.expiry_time) : std::nullopt);
  call["removed_identities"] =
      json::array(settings.removed_identities.begin(), settings.removed_identities.end());
  return call;
}

json::object ToParticipantPageJson(const CallDescription& description, WallTime now) {
  const auto convert = [&](const Participant& participant) {
    std::set<SourceKind> kinds;
    for (const VideoSource& source : participant.sources) kinds.insert(source.id.kind);
    if (participant.has_microphone) kinds.insert(SourceKind::kMicrophone);
    json::object fields = ConvertParticipant(participant);
    fields["joined_at_us"] = ToMicroseconds(participant.join_time);
    fields["sources"] = ToJson(kinds);
    fields["muted"] = ToJson(description.settings.GetMutedKinds(participant.identity, now));
    fields["is_active_speaker"] = description.active_speaker == participant.id;
    return fields;
  };
  return {{"participants", ToJsonArray(description.participants, convert)},
          {"participant_count", description.summary.participant_count},
          {"next_start_after", GetNextStartAfter(description)}};
}

json::object ToExplanationJson(const CallDescription& description,
                               const DescribeSubscribersRequest::Response& subscribers,
                               const std::set<NodeId>& unreachable_nodes) {
  const auto convert = [&](const Participant& participant) {
    json::object fields = ConvertParticipant(participant);
    const auto entry = subscribers.find(participant.id);
    const bool is_connected = entry != subscribers.end();
    const std::string_view absent_state =
        unreachable_nodes.contains(participant.edge_node.id) ? "unreachable" : "reconnecting";
    fields["state"] = is_connected ? "connected" : absent_state;
    fields["downlink_estimate_kbps"] =
        is_connected ? json::value(entry->second.downlink_estimate_kbps) : json::value();
    fields["slots"] =
        is_connected ? ToJsonArray(entry->second.slots, std::bind_front(ConvertSlot, std::cref(description)))
                     : json::array();
    return fields;
  };
  return {
      {"call", ToJson(description.summary)},
      {"renditions", ToJsonArray(description.renditions, ConvertRendition)},
      {"subscribers", ToJsonArray(description.participants, convert)},
      {"timeline", ToJsonArray(description.timeline, std::bind_front(ConvertEvent, std::cref(description)))},
      {"next_start_after", GetNextStartAfter(description)},
      {"is_complete", unreachable_nodes.empty()},
      {"unreachable_nodes", ToIdArray(unreachable_nodes)}};
}

}  // namespace ronde
