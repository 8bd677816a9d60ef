#include "call/edge/call_overview.h"

#include <algorithm>

namespace ronde {

CallOverview CreateCallOverview(const CallState& state) {
  CallOverview overview{state.participant_count, state.active_speaker, state.recording_id.has_value()};
  for (const Participant* publisher : state.RankPublishers()) {
    for (const VideoSource& source : publisher->sources)
      overview.sources.push_back({source.id, publisher->identity, publisher->name});
  }
  overview.has_audio_feed = state.audio_feed.has_value();
  overview.pinned_ids = state.pinned_ids;
  overview.is_streamed = state.stream_writers.has_value();
  overview.recording_fault = state.recording_fault;
  overview.needs_h264_cameras = state.needs_h264_cameras;
  return overview;
}

CallNotices CreateCallNotices(const CallState& state) {
  return {state.recording_id || state.has_pending_recording, state.stream_writers.has_value(),
          state.audio_feed.has_value()};
}

ParticipantList CreateParticipantList(const CallState& state, const CallSettings& settings) {
  ParticipantList list;
  for (const Participant* participant : state.ListParticipants()) {
    list.push_back(
        {participant->id, participant->identity, participant->name, {}, settings.GetAccess(*participant)});
    for (const VideoSource& source : participant->sources) list.back().source_kinds.push_back(source.id.kind);
    if (participant->has_microphone) list.back().source_kinds.push_back(SourceKind::kMicrophone);
  }
  return list;
}

ParticipantListUpdate CreateListUpdate(std::shared_ptr<const ParticipantList> previous_list,
                                       ParticipantList list) {
  ParticipantListUpdate update{std::make_shared<const ParticipantList>(std::move(list)),
                               std::move(previous_list)};
  if (!update.previous_list) return update;
  for (const ListedParticipant& participant : *update.previous_list) {
    if (std::ranges::count(*update.list, participant.id, &ListedParticipant::id) == 0)
      update.removed_ids.push_back(participant.id);
  }
  for (const ListedParticipant& participant : *update.list) {
    if (std::ranges::count(*update.previous_list, participant) == 0) update.changed.push_back(participant);
  }
  return update;
}

ModerationView CreateModerationView(const CallState& state, const CallSettings& settings) {
  ModerationView view{settings.entry_policy,
                      state.waiting_count,
                      {},
                      settings.ListDestinations(),
                      settings.pinned_identities};
  for (const Participant& participant : state.unlisted_participants)
    view.unlisted_participants.push_back(
        {participant.id, participant.identity, participant.name, {}, settings.GetAccess(participant)});
  return view;
}

}  // namespace ronde
