#pragma once

// What a WebRTC client asks for when it joins, whichever protocol carries the request.

#include <map>
#include <string>
#include <vector>

#include "call/protocol/call_state.h"
#include "media/policy/view_selection.h"

namespace ronde {

inline constexpr size_t kMaxVideoReceiveSlots = 25;
inline constexpr size_t kMaxAudioReceiveSlots = 3;

using SourcePositions = std::map<SourceId, FramePosition>;

struct SourceDeclaration {
  SourceKind kind = SourceKind::kCamera;
  std::string mid;
  bool is_enabled = true;
  // Parallel, smallest layer first. Empty for a microphone.
  std::vector<std::string> rids;
  std::vector<VideoFormat> formats;
  // `formats` are only a first guess.
  bool is_measured = false;
};

// The `sequence` of the last data message that a client has received.
struct DataPosition {
  std::string sequencer;
  uint64_t number = 0;
};

struct ResumeRequest {
  std::string token;
  uint32_t connection_generation = 0;
  SourcePositions positions;
  // The previous connection remains the participant's until `commit`.
  bool is_handover = false;
  // The connection stays idle until `switch`.
  bool is_standby = false;
  DataPosition last_data;
};

struct JoinRequest {
  std::string token;  // Empty if `resume` is set.
  std::optional<ResumeRequest> resume;
  std::string sdp;
  std::vector<SourceDeclaration> sources;
  View view;
  bool has_video_orientation = false;
  bool needs_participant_list = false;
  bool accepts_list_changes = false;
  bool allows_redirect = false;
  // The client understands `switch_state` and `switch`.
  bool uses_standby = false;
  bool selects_region = false;  // The client can choose among the regions, and has not yet.
  bool has_signalling_connection = true;
  std::optional<JoinSequence> sequence;  // Only with `token`.
  // The codecs of a player that can receive no transcode. It is refused if the call has video, and none in
  // these.
  std::vector<Codec> exclusive_codecs;
};

// What a client carries from its node to its standby, which would otherwise have to measure or assume it.
struct SwitchState {
  struct KeyframeRequest {
    SourceKind kind = SourceKind::kCamera;
    int layer_index = 0;
    WallTime time;
  };

  std::optional<DataRate> downlink_rate;
  // Those that still limit the next one. The requests of each layer are in order of time.
  std::vector<KeyframeRequest> keyframe_requests;
  // For the client: the node may be silent for a while without having failed.
  bool is_overloaded = false;
  // For the client: it must open no standby connection yet, unless the node offers one.
  bool defers_standby = false;
};

// Makes a standby connection the participant's.
struct SwitchRequest {
  std::string resume_token;  // The client's latest.
  SourcePositions positions;
  View view;
  std::map<SourceKind, bool> enabled_sources;
  // The time since the previous connection delivered anything.
  TimeDelta silence{};
  SwitchState state;
  // As in `ResumeRequest`.
  bool is_handover = false;
  DataPosition last_data;
};

}  // namespace ronde
