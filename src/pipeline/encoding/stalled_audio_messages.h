#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/membership/message.h"
#include "media/model/source.h"

namespace ronde {

// An edge collects packets for this long after a writer's last message. A packet that arrives later is too
// late for the time before that writer's failure.
inline constexpr TimeDelta kAudioCollectionDuration = 10s;

struct AudioPosition {
  // The recording has the speaker's packets up to this one.
  FramePosition position;
  // The next ones are queued in the mixer, so a gap would not cover their time either.
  bool has_backlog = false;

  RONDE_SERIALIZE(position, has_backlog)
};
using AudioPositions = std::map<ParticipantId, AudioPosition>;

// From a recording's writer to the origin of `location`, which then discards the packets up to `positions`.
struct RecordedAudioMessage {
  static constexpr MessageType kType{"encoding.recorded_audio", Lane::kControl};

  StreamLocation location;
  std::string recording_id;
  Epoch writer_epoch{};
  AudioPositions positions;

  RONDE_SERIALIZE(location, recording_id, writer_epoch, positions)
};

struct StalledPacket {
  // The time from when the packet was due to the response.
  TimeDelta age{};
  Frame packet;

  RONDE_SERIALIZE(age, packet)
};

// Precedes a writer's first RecordedAudioMessage. Returns the stalled packets that the recording's earlier
// writers have not reported.
struct ReadStalledAudioRequest {
  static constexpr MessageType kType{"encoding.read_stalled_audio", Lane::kControl};
  using Response = std::vector<StalledPacket>;

  StreamLocation location;
  std::string recording_id;
  Epoch writer_epoch{};
  // Of the writer's rendition. It names each successor.
  std::string ownership_key;

  RONDE_SERIALIZE(location, recording_id, writer_epoch, ownership_key)
};

// From an origin with stalled packets to a successor that has not read them, as after its last speaker left.
struct OfferStalledAudioMessage {
  static constexpr MessageType kType{"encoding.offer_stalled_audio", Lane::kControl};

  StreamLocation location;
  std::string recording_id;

  RONDE_SERIALIZE(location, recording_id)
};

}  // namespace ronde
