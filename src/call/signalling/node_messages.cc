#include "call/signalling/node_messages.h"

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "base/json/json_object.h"
#include "call/protocol/access_json.h"
#include "call/signalling/client_messages.h"

namespace ronde {
namespace {

namespace json = boost::json;

std::string FormatMessage(std::string_view type, json::object fields) {
  fields["type"] = type;
  return json::serialize(fields);
}

template <typename Range, typename Function>
json::array ConvertToArray(const Range& range, Function convert) {
  json::array array;
  for (const auto& element : range) array.emplace_back(convert(element));
  return array;
}

json::object ConvertIceServer(const IceServer& server) {
  return {{"urls", json::array(server.urls.begin(), server.urls.end())},
          {"username", server.username},
          {"credential", server.credential}};
}

json::object ConvertResumeInfo(const ResumeInfo& resume) {
  return {{"resume_token", resume.token},
          {"standbys", json::array(resume.standbys.begin(), resume.standbys.end())}};
}

json::object ConvertParticipant(const Participant& participant) {
  return {{"participant_id", ToInteger(participant.id)},
          {"identity", participant.identity},
          {"name", participant.name}};
}

json::object ConvertListedParticipant(const ListedParticipant& participant) {
  json::object fields = {
      {"participant_id", ToInteger(participant.id)},
      {"identity", participant.identity},
      {"name", participant.name},
      {"sources", ConvertToArray(participant.source_kinds, [](SourceKind kind) { return GetName(kind); })}};
  AddChangedAccessFields(participant.access, fields);
  return fields;
}

json::object ConvertAccess(const ParticipantAccess& access) {
  json::object fields;
  AddChangedAccessFields(access, fields);
  return fields;
}

json::object ConvertSource(const CallOverview::Source& source) {
  return {{"source", source.id.ToString()}, {"identity", source.identity}, {"name", source.name}};
}

json::object ConvertError(const Error& error) {
  json::object fields = {{"code", GetName(error.code)}, {"message", error.message}};
  if (error.retry_after > 0us) fields["retry_after_ms"] = error.retry_after / 1ms;
  if (!error.cause.empty()) fields["cause"] = error.cause;
  return fields;
}

json::object ConvertSlot(const ReceiveSlotAssignment& slot) {
  const DeliveryDecision& decision = *slot.decision;
  json::object fields = {{"mid", slot.mid},
                         {"source", decision.request.source.ToString()},
                         {"is_main", decision.request.is_main},
                         {"requested_height", decision.request.height},
                         {"mode", GetName(decision.mode)},
                         {"reason", GetName(decision.reason)},
                         {"height", decision.option ? decision.option->height : 0},
                         {"frame_rate", decision.option ? decision.option->frame_rate : 0}};
  if (decision.option && decision.option->source != decision.request.source) {
    fields["substitute"] = decision.option->source.ToString();
  }
  return fields;
}

}  // namespace

std::string FormatJoined(const JoinResponse& response) {
  const Participant& participant = response.admission.participant;
  json::object fields = ConvertResumeInfo(response.resume);
  for (const auto& [key, value] : ConvertParticipant(participant)) fields[key] = value;
  fields["node_id"] = ToInteger(participant.edge_node.id);
  fields["can_record"] = response.admission.can_record;
  fields["can_publish"] = response.access.permissions.ContainsAny(kPublishPermissions);
  fields["call_id"] = response.admission.call_id;
  if (participant.generation == 1) fields["access"] = ConvertAccess(response.access);
  fields["sdp"] = response.answer_sdp;
  fields["ice_servers"] = ConvertToArray(response.ice_servers, ConvertIceServer);
  return FormatMessage("joined", std::move(fields));
}

std::string FormatPreview(const CallPreview& preview, const std::vector<std::string>& standbys,
                          const std::string& join_url) {
  json::object fields = {{"identity", preview.claims.identity},
                         {"name", preview.claims.name},
                         {"can_publish", preview.access.permissions.ContainsAny(kPublishPermissions)},
                         {"access", ConvertAccess(preview.access)},
                         {"can_record", preview.claims.can_record},
                         {"participant_count", preview.participant_count},
                         {"recording", preview.is_recording},
                         {"is_complete", preview.is_complete},
                         {"join_url", join_url},
                         {"standbys", json::array(standbys.begin(), standbys.end())}};
  if (preview.has_audio_feed) fields["audio_feed"] = true;
  if (preview.is_streamed) fields["streaming"] = true;
  return FormatMessage("preview", std::move(fields));
}

std::string FormatResumeToken(const ResumeInfo& resume) {
  return FormatMessage("resume_token", ConvertResumeInfo(resume));
}

std::string FormatCall(const CallOverview& overview) {
  json::value active_speaker;
  if (overview.active_speaker) active_speaker = ToInteger(*overview.active_speaker);
  json::object fields = {
      {"participant_count", overview.participant_count},
      {"active_speaker", active_speaker},
      {"recording", overview.is_recording},
      {"camera_codec", overview.needs_h264_cameras ? json::value("h264") : json::value()},
      {"recording_fault",
       overview.recording_fault ? json::value(GetName(*overview.recording_fault)) : nullptr},
      {"pinned", ConvertToArray(overview.pinned_ids, [](ParticipantId id) { return ToInteger(id); })},
      {"sources", ConvertToArray(overview.sources, ConvertSource)}};
  if (overview.has_audio_feed) fields["audio_feed"] = true;
  if (overview.is_streamed) fields["streaming"] = true;
  return FormatMessage("call", std::move(fields));
}

std::string FormatNotices(const CallNotices& notices) {
  return FormatMessage("notices", {{"recording", notices.is_recording},
                                   {"streaming", notices.is_streamed},
                                   {"audio_feed", notices.has_audio_feed}});
}

std::string FormatParticipants(const ParticipantListUpdate& update) {
  return FormatMessage("participants",
                       {{"participants", ConvertToArray(*update.list, ConvertListedParticipant)}});
}

std::string FormatParticipantChanges(const ParticipantListUpdate& update) {
  return FormatMessage(
      "participant_changes",
      {{"removed", ConvertToArray(update.removed_ids, [](ParticipantId id) { return ToInteger(id); })},
       {"changed", ConvertToArray(update.changed, ConvertListedParticipant)}});
}

std::string FormatData(const DataMessage& message) {
  const Participant sender{
      .id = message.sender_id, .identity = message.sender_identity, .name = message.sender_name};
  const json::object sequence{{"sequencer", std::to_string(message.sequencer)},
                              {"number", message.sequence_number}};
  json::object fields{{"sender", ConvertParticipant(sender)},
                      {"topic", message.topic},
                      {"payload", message.payload},
                      {"sequence", sequence}};
  if (message.server_message_id) {
    fields["from_server"] = true;
    fields["message_id"] = std::to_string(*message.server_message_id);
  }
  return FormatMessage("data", std::move(fields));
}

std::string FormatResponse(uint32_t request_id, const Status& status, std::string_view result) {
  json::object fields = status ? json::object() : ConvertError(status.GetError());
  fields["request_id"] = request_id;
  if (!result.empty()) {
    Result<json::object> object = ParseJsonObject(result, "the result");
    if (!object)
      return FormatResponse(request_id, Error{ErrorCode::kInternal, object.GetError().message}, {});
    fields["result"] = *std::move(object);
  }
  return FormatMessage(status ? "done" : "error", std::move(fields));
}

std::string FormatRoster(uint32_t request_id, uint32_t offset, const RosterPage& page) {
  return FormatMessage("roster", {{"request_id", request_id},
                                  {"offset", offset},
                                  {"participant_count", page.participant_count},
                                  {"participants", ConvertToArray(page.participants, ConvertParticipant)}});
}

std::string FormatSlots(std::span<const ReceiveSlotAssignment> slots) {
  return FormatMessage("slots", {{"slots", ConvertToArray(slots, ConvertSlot)}});
}

std::string FormatSlotTiming(const ReceiveSlotTiming& timing) {
  return FormatMessage("slot_timing",
                       {{"mid", timing.mid},
                        {"source", timing.source.ToString()},
                        {"generation", timing.position.generation},
                        {"rtp_timestamp", timing.rtp_timestamp},
                        {"capture_time_us", timing.position.capture_time.time_since_epoch().count()}});
}

std::string FormatSourceError(SourceKind kind, std::string_view cause) {
  json::object fields{{"kind", GetName(kind)}};
  if (!cause.empty()) fields["cause"] = cause;
  return FormatMessage("source_error", std::move(fields));
}

std::string FormatLayers(SourceKind kind, const std::vector<bool>& active_layers) {
  return FormatMessage("layers",
                       {{"kind", GetName(kind)},
                        {"active", ConvertToArray(active_layers, [](bool is_active) { return is_active; })}});
}

std::string FormatLateTiles(std::span<const SourceId> sources) {
  return FormatMessage("late_tiles",
                       {{"sources", ConvertToArray(sources, std::mem_fn(&SourceId::ToString))}});
}

std::string FormatRedirect(std::string_view url) { return FormatMessage("redirect", {{"url", url}}); }

std::string FormatRegions(const RegionUrls& regions) {
  boost::json::array entries;
  for (const auto& [name, urls] : regions)
    entries.push_back({{"name", name}, {"urls", boost::json::array(urls.begin(), urls.end())}});
  return FormatMessage("regions", {{"regions", std::move(entries)}});
}

std::string FormatInterruption(bool is_interrupted) {
  return is_interrupted ? FormatMessage("interrupted", {{"reason", "home_unreachable"}})
                        : FormatMessage("restored", {});
}

std::string FormatReconnect(std::string_view reason) {
  return FormatMessage("reconnect", {{"reason", reason}});
}

std::string FormatHandover(std::string_view url, std::string_view reason) {
  return FormatMessage("reconnect", {{"reason", reason}, {"handover_url", url}});
}

std::string FormatSwitchState(const SwitchState& state) {
  const auto convert_request = [](const SwitchState::KeyframeRequest& request) {
    return json::object{{"kind", GetName(request.kind)},
                        {"layer", request.layer_index},
                        {"time_us", request.time.time_since_epoch() / 1us}};
  };
  json::object fields{{"keyframe_requests", ConvertToArray(state.keyframe_requests, convert_request)}};
  if (state.downlink_rate)
    fields["downlink_kbps"] = std::clamp<int64_t>(state.downlink_rate->GetKbps(), 1, kMaxBitrateKbps);
  return FormatMessage("switch_state", {{"state", std::move(fields)},
                                        {"overloaded", state.is_overloaded},
                                        {"defer_standby", state.defers_standby}});
}

std::string FormatSwitchOrder(bool is_handover) {
  return FormatMessage("switch", {{"handover", is_handover}});
}

std::string FormatError(const Error& error) { return FormatMessage("error", ConvertError(error)); }

std::string FormatEviction(DepartureReason reason) {
  json::object fields = ConvertError(MakeEvictionError(reason));
  fields["reason"] = GetName(reason);
  return FormatMessage("error", std::move(fields));
}

std::string FormatMuted(const std::set<SourceKind>& kinds) {
  return FormatMessage("muted",
                       {{"kinds", ConvertToArray(kinds, [](SourceKind kind) { return GetName(kind); })}});
}

std::string FormatAccess(const ParticipantAccess& access) {
  return FormatMessage("access", {{"access", ConvertAccess(access)}});
}

std::string FormatModeration(const ModerationView& view) {
  json::object fields{
      {"waiting_count", view.waiting_count},
      {"participants", ConvertToArray(view.unlisted_participants, ConvertListedParticipant)},
      {"moves", ConvertMoves(view.destinations)},
      {"pinned_identities", json::array(view.pinned_identities.begin(), view.pinned_identities.end())}};
  AddEntryPolicyFields(view.entry_policy, fields);
  return FormatMessage("moderation", std::move(fields));
}

std::string FormatMoved(const Admission& admission) {
  return FormatMessage(
      "moved", {{"call_id", admission.call_id}, {"participant_id", ToInteger(admission.participant.id)}});
}

std::string FormatPong() { return FormatMessage("pong", {}); }

}  // namespace ronde
