#include "pipeline/forwarding/speaker_detector.h"

#include <cmath>

namespace ronde {
namespace {

// In -dBov. Quieter packets are background noise.
constexpr int kSpeechLevel = 60;
// A longer decay makes the active speaker more stable, and changes it later.
constexpr TimeDelta kDecayTime = 300ms;
constexpr double kMinSpeechPackets = 6;
constexpr double kDominanceFactor = 1.3;
// In dB above kSpeechLevel. A lower value takes more noise for the start of a turn.
constexpr double kMinSpeakingLoudness = 20;
constexpr TimeDelta kActivityRetention = 10 * kDecayTime;

}  // namespace

SpeakerDetector::Activity SpeakerDetector::GetActivity(ParticipantId participant_id, Timestamp now) const {
  const auto iterator = activities_.find(participant_id);
  if (iterator == activities_.end()) return {.update_time = now};
  const Activity& activity = iterator->second;
  const double decay = std::exp(-ToSeconds(now - activity.update_time) / ToSeconds(kDecayTime));
  return {activity.packet_count * decay, activity.loudness * decay, now};
}

void SpeakerDetector::AddPacket(ParticipantId participant_id, uint8_t audio_level, Timestamp now) {
  if (audio_level >= kSpeechLevel) return;
  Activity activity = GetActivity(participant_id, now);
  activity.packet_count += 1;
  activity.loudness += kSpeechLevel - audio_level;
  if (activities_.insert_or_assign(participant_id, activity).second) {
    std::erase_if(activities_,
                  [now](const auto& entry) { return now - entry.second.update_time > kActivityRetention; });
  }
}

bool SpeakerDetector::IsSpeaking(ParticipantId participant_id, Timestamp now) const {
  const Activity activity = GetActivity(participant_id, now);
  return activity.packet_count >= 1 && activity.loudness > kMinSpeakingLoudness * activity.packet_count;
}

bool SpeakerDetector::IsDominant(ParticipantId challenger, ParticipantId active_speaker,
                                 Timestamp now) const {
  const Activity activity = GetActivity(challenger, now);
  return activity.packet_count >= kMinSpeechPackets &&
         activity.loudness > kDominanceFactor * GetActivity(active_speaker, now).loudness;
}

}  // namespace ronde
