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

struct ResumeRequest {
  std::string token;
  uint32_t connection_generation = 0;
  SourcePositions positions;
  // The previous connection remains the participant's until `commit`.
  bool is_handover = false;
};

struct JoinRequest {
  std::string token;  // Empty if `resume` is set.
  std::optional<ResumeRequest> resume;
  std::string sdp;
  std::vector<SourceDeclaration> sources;
  View view;
  bool has_video_orientation = false;
  bool needs_participant_list = false;
  bool allows_redirect = false;
  bool selects_region = false;  // The client can choose among the regions, and has not yet.
  bool has_signalling_connection = true;
  std::optional<JoinSequence> sequence;  // Only with `token`.
};

}  // namespace ronde
