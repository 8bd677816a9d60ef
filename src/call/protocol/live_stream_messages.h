#pragma once

// The transmission of a call's composite and mix to an RTMP server. See docs/integrate/streaming.md.

#include <map>

#include "cluster/membership/message.h"
#include "media/policy/delivery_decision.h"

namespace ronde {

// Random, and below 2^48, so that it is exact as a JSON number.
enum class LiveStreamId : uint64_t {};

// Stored values: append only.
enum class LiveStreamState : uint8_t {
  kWaiting,  // For a meeting.
  kConnecting,
  kLive,
  kReconnecting,  // kConnecting, after it was live.
  // These two are final.
  kStopped,
  kFailed,
};

// Stored values: append only.
enum class LiveStreamReason : uint8_t {
  kRequested,
  kMeetingEnded,
  kCallEnded,
  kNoMeeting,
  kNoNode,
  kNoVideo,
  kNodeFailed,
  kNodeDrained,
  kNodeUnavailable,
  kDestinationError,
  kDestinationSlow,
  kConfigurationError,
};

std::string_view GetName(LiveStreamState state);
std::string_view GetName(LiveStreamReason reason);

struct LiveStreamProgress {
  LiveStreamState state = LiveStreamState::kConnecting;
  std::optional<LiveStreamReason> reason;
  std::string detail;

  bool IsFinal() const { return state == LiveStreamState::kStopped || state == LiveStreamState::kFailed; }
  bool IsStarted() const { return state != LiveStreamState::kWaiting && !IsFinal(); }
  bool operator==(const LiveStreamProgress&) const = default;
  RONDE_SERIALIZE(state, reason, detail)
};

struct LiveStreamParameters {
  std::string public_url;
  // Of the whole URL and the stream key.
  std::string destination_hash;
  std::string idempotency_key;

  bool operator==(const LiveStreamParameters&) const = default;
  RONDE_SERIALIZE(public_url, destination_hash, idempotency_key)
};

struct LiveStreamRecord {
  LiveStreamId id{};
  LiveStreamParameters parameters;
  // The destination under the token key. Empty in a final record and in an event.
  std::string ciphertext;
  LiveStreamProgress progress;
  uint64_t sequence = 0;  // Of the call, at the request.
  WallTime creation_time;
  WallTime update_time;
  // Of the first claim. The timestamps of all its connections count from here.
  std::optional<WallTime> origin_time;
  std::optional<WallTime> start_time;  // When it was first live.
  // The only node that may be connected to the destination.
  std::optional<NodeIdentity> writer;
  Bytes unknown_fields;

  bool operator==(const LiveStreamRecord&) const = default;
  RONDE_SERIALIZE(id, parameters, ciphertext, progress, sequence, creation_time, update_time, origin_time,
                  start_time, writer)
};

// Has no effect if the call has a stream with this ID or idempotency key.
struct BeginLiveStream {
  LiveStreamId id{};
  LiveStreamParameters parameters;
  std::string ciphertext;
  // Set by the controller. Without participants, the stream waits for a meeting.
  bool has_participants = false;

  RONDE_SERIALIZE(id, parameters, ciphertext)
};

// Has an effect only on an active stream without a writer, during a meeting.
struct ClaimLiveStream {
  LiveStreamId id{};
  NodeIdentity claimant;

  RONDE_SERIALIZE(id, claimant)
};

// Has an effect only on an active stream with this `writer`.
struct UpdateLiveStream {
  LiveStreamId id{};
  std::optional<NodeIdentity> writer;
  LiveStreamProgress progress;
  // The writer has closed its connection or was revoked, so another node may claim the stream.
  bool is_released = false;
  // Set after a rotation of the token key.
  std::optional<std::string> ciphertext;

  RONDE_SERIALIZE(id, writer, progress, is_released, ciphertext)
};

struct StopLiveStream {
  LiveStreamId id{};

  RONDE_SERIALIZE(id)
};

// From the controller: a stream that the recipient should claim, or a final one that it must stop.
struct LiveStreamNotice {
  static constexpr MessageType kType{"call.live_stream_notice", PriorityChannel::kControl};

  CallId call_id;
  LiveStreamId id{};
  bool is_final = false;
  bool has_started = false;  // It precedes new work on a node that is busy.

  RONDE_SERIALIZE(call_id, id, is_final, has_started)
};

// To the last writer of a final stream. After the response, it sends nothing more.
struct CloseLiveStreamRequest {
  static constexpr MessageType kType{"call.close_live_stream", PriorityChannel::kControl};
  using Response = std::monostate;

  CallId call_id;
  LiveStreamId id{};

  RONDE_SERIALIZE(call_id, id)
};

// From the controller to the call's writers, on each change and at `kInterval`.
struct LiveStreamInputs {
  static constexpr MessageType kType{"call.live_stream_inputs", PriorityChannel::kControl};
  static constexpr TimeDelta kInterval = 1s;
  // A writer without inputs for this long disconnects, since it would not learn of a stop. It outlasts a
  // controller's failover.
  static constexpr TimeDelta kTimeout = 10s;

  CallId call_id;
  std::map<LiveStreamId, NodeIdentity> writers;
  std::optional<RenditionStatus> composite;  // Absent while it is starting.
  std::vector<StreamLocation> audio_locations;

  bool operator==(const LiveStreamInputs&) const = default;
  RONDE_SERIALIZE(call_id, writers, composite, audio_locations)
};

}  // namespace ronde
