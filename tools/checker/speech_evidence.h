#pragma once

// What the checks of planned and of scripted calls both need to judge a missing speech packet.

#include <functional>

#include "tools/checker/cluster_timeline.h"

namespace ronde::tools {

// A packet that was sent this long before a stop's request, over a link without faults, precedes that stop.
TimeDelta GetMaxSpeechTransitTime(const ClusterTimeline& cluster);

// Returns true if a packet that `client` has captured at `time` has certainly reached an edge that had
// admitted the client, given that the client's link had no fault.
bool IsSpeechDelivered(const ClusterTimeline& cluster, const ClientHistory& client, RunTime time);

// Returns true if a fault can have lost that packet: one of the speaker's edge before it could save the
// packet, or for an edge outside the call's home, one of the home or of the route there.
bool CanLoseSpeech(const ClusterTimeline& cluster, const ClientHistory& client, RunTime time);

// Returns true if a fault in the interval can leave a speech gap for any node. A drain alone cannot.
bool CanCauseSpeechGap(const ClusterTimeline& cluster, RunTime start, RunTime end);

// The packets and gaps of one read of a recording.
class SavedSpeech {
 public:
  // `fallback_offset` leads from the run's clock to the recording's timeline if no packet is saved.
  explicit SavedSpeech(TimeDelta fallback_offset) : fallback_offset_(fallback_offset) {}

  void AddPacket(const RecordedSpeechRecord& packet, RunTime capture_time);
  // For the recording, and for each continuation.
  void AddPart(const TrackHistory& part);
  // Returns the problem of a delivered packet, or an empty string. `can_be_lost` is called for a marked one.
  std::string_view FindProblem(ParticipantId participant_id, const SentSpeechRecord& packet, bool is_regional,
                               const std::function<bool()>& can_be_lost) const;

 private:
  const TimeDelta fallback_offset_;
  std::optional<TimeDelta> min_offset_;
  // From the run's clock to the recording's timeline, by participant and packet number.
  std::map<std::pair<ParticipantId, uint32_t>, TimeDelta> offsets_;
  std::vector<ListedGapRecord> gaps_;
};

}  // namespace ronde::tools
