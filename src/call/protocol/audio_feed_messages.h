#pragma once

// The node that serves a reader of a call's audio learns the call's edges from the controller, and reads each
// edge's buffer from a cursor. See docs/develop/audio.md.

#include "call/protocol/call_state.h"
#include "cluster/membership/message.h"
#include "media/model/frame.h"

namespace ronde {

// An edge buffers a packet this long, and a feed outlasts its last reader by as much. A higher value lets a
// reader resume later, and costs about 7 kB per second and speaker.
inline constexpr TimeDelta kAudioFeedRetention = 15s;
// An edge answers a read without packets after this time.
inline constexpr TimeDelta kMaxSpeechReadWait = 1s;

struct AudioFeedStatus {
  WallTime time;                       // On the controller's clock.
  std::optional<AudioFeedState> feed;  // Present after a renewal.
  uint32_t participant_count = 0;

  RONDE_SERIALIZE(time, feed, participant_count)
};

// To the call's controller.
struct AudioFeedRequest {
  static constexpr MessageType kType{"call.audio_feed", PriorityChannel::kControl};
  using Response = AudioFeedStatus;

  CallId call_id;
  bool is_renewal = false;  // Starts the feed, or keeps it running.

  RONDE_SERIALIZE(call_id, is_renewal)
};

// Everything that has reached one edge up to a time has been read.
struct SpeechCursor {
  WallTime time;
  // The same time on the edge's monotonic clock, which alone orders packets. Absent before the first read.
  std::optional<Timestamp> edge_time;
  bool is_idle = false;  // The edge had no participant of the call.

  RONDE_SERIALIZE(time, edge_time, is_idle)
};

struct FeedSpeaker {
  std::string identity;
  std::string name;

  RONDE_SERIALIZE(identity, name)
};

// 20 ms of Opus.
struct FeedPacket {
  ParticipantId participant_id{};
  FramePosition position;
  uint8_t audio_level = 0;
  Bytes payload;

  RONDE_SERIALIZE(participant_id, position, audio_level, payload)
};

enum class FeedGapReason : uint8_t { kExpired, kNotCaptured, kNodeFailed, kNodeUnreachable, kFeedRestarted };

// Audio that has reached an edge in this interval may be missing.
struct FeedGap {
  FeedGapReason reason{};
  WallTime start_time;
  WallTime end_time;

  RONDE_SERIALIZE(reason, start_time, end_time)
};

// It has either a gap or packets.
struct SpeechPage {
  SpeechCursor cursor;  // For the next read.
  std::optional<FeedGap> gap;
  std::vector<FeedPacket> packets;
  std::map<ParticipantId, FeedSpeaker> speakers;  // Of `packets`.
  bool has_more = false;
  bool is_buffer_empty = false;
  // On the edge's own wall clock: when the request arrived, and when it was answered.
  std::optional<std::pair<WallTime, WallTime>> edge_times;

  RONDE_SERIALIZE(cursor, gap, packets, speakers, has_more, is_buffer_empty, edge_times)
};

// Fails with kStaleEpoch at another incarnation than `edge_node`. The bulk channel keeps a reader that
// catches up from delaying control messages.
struct ReadSpeechRequest {
  static constexpr MessageType kType{"call.read_speech", PriorityChannel::kBulk};
  using Response = SpeechPage;

  CallId call_id;
  NodeIdentity edge_node;
  SpeechCursor cursor;
  // From the edge's wall clock to the home's, on which the times of `cursor` and of the response are.
  TimeDelta clock_offset{};

  RONDE_SERIALIZE(call_id, edge_node, cursor, clock_offset)
};

}  // namespace ronde
