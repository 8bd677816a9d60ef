#include "call/edge/switched_senders.h"

#include <algorithm>

namespace ronde {
namespace {

bool ListsEarlierGeneration(const CallState& state, const Participant& participant) {
  const auto listed = std::ranges::find(state.publishers, participant.id, &Participant::id);
  return listed != state.publishers.end() && listed->generation < participant.generation;
}

}  // namespace

bool SwitchedSenders::AddSender(const Participant& participant, const CallState& state, Timestamp now) {
  const Timestamp expiry_time = now + kResumeGracePeriod;
  const bool adds_audio_node =
      participant.has_microphone && std::ranges::count(state.audio_nodes, participant.edge_node) == 0 &&
      audio_node_expiry_times_.try_emplace(participant.edge_node, expiry_time).second;
  if (!ListsEarlierGeneration(state, participant)) return adds_audio_node;
  Sender& sender = senders_[participant.id];
  if (sender.participant.generation > participant.generation || sender.participant == participant)
    return adds_audio_node;
  sender = {participant, expiry_time};
  return true;
}

void SwitchedSenders::RemoveOutdatedSenders(const CallState& state, Timestamp now) {
  std::erase_if(senders_, [&](const auto& entry) {
    return entry.second.expiry_time <= now || !ListsEarlierGeneration(state, entry.second.participant);
  });
  std::erase_if(audio_node_expiry_times_, [&](const auto& entry) {
    return entry.second <= now || std::ranges::count(state.audio_nodes, entry.first) > 0;
  });
}

std::vector<VideoSource> SwitchedSenders::ListSources(const CallState& state) const {
  std::vector<VideoSource> sources = state.ListSources();
  for (VideoSource& source : sources) {
    const auto sender = senders_.find(source.id.participant_id);
    if (sender == senders_.end()) continue;
    const std::vector<VideoSource>& moved_sources = sender->second.participant.sources;
    const auto moved = std::ranges::find(moved_sources, source.id, &VideoSource::id);
    if (moved != moved_sources.end()) source = *moved;
  }
  return sources;
}

std::vector<StreamLocation> SwitchedSenders::ListAudioLocations(const CallState& state,
                                                                const CallId& call_id) const {
  std::vector<StreamLocation> locations = state.ListAudioLocations(call_id);
  for (const auto& [node, expiry_time] : audio_node_expiry_times_)
    locations.push_back(GetAudioLocation(call_id, node));
  return locations;
}

}  // namespace ronde
