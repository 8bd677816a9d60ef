// The edges that may have speech for the active recording. See docs/develop/speech-coverage.md.

#include "call/state/transition.h"

namespace ronde {

void MarkLostSpeech(Transition& transition, const LostSpeech& speech) {
  // Without a meeting, no speech is recorded.
  if (transition.head.recording->IsBound())
    transition.EditRecording(RecordingEdit::Type::kMarkLostSpeech, transition.now).lost_speech = speech;
}

Status Apply(Transition& transition, const UpdateSpeechEdges& command) {
  std::optional<RecordingIntent>& recording = transition.head.recording;
  if (!recording || recording->id != command.recording_id) return kOk;
  recording->composite = command.composite;
  for (const auto& [node, covered_time] : command.listed_edges) {
    WallTime& time = recording->speech_edges.try_emplace(node, covered_time).first->second;
    time = std::max(time, covered_time);
  }
  for (const NodeIdentity& node : command.confirmed_edges) recording->speech_edges.erase(node);
  for (const LostSpeech& speech : command.failed_edges) {
    if (const auto entry = recording->speech_edges.extract(*speech.edge_node))
      MarkLostSpeech(transition,
                     {speech.edge_node, std::max(entry.mapped(), speech.start_time), speech.end_time});
  }
  return kOk;
}

}  // namespace ronde
