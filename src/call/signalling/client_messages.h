#pragma once

// The messages that a client sends; see docs/integrate/protocol.md.

#include <map>
#include <string>
#include <variant>
#include <vector>

#include "call/protocol/data_message.h"
#include "media/policy/view_selection.h"

namespace ronde {

inline constexpr int kSignallingVersion = 1;
inline constexpr size_t kMaxSignallingMessageSize = 256 << 10;
inline constexpr size_t kMaxVideoSlots = 25;
inline constexpr size_t kMaxAudioSlots = 3;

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
  uint32_t generation = 0;
  SourcePositions positions;
  // The previous connection remains the participant's until `commit`.
  bool is_handover = false;
};

struct JoinMessage {
  std::string token;  // Empty if `resume` is set.
  std::optional<ResumeRequest> resume;
  std::string sdp;
  std::vector<SourceDeclaration> sources;
  View view;
  bool has_video_orientation = false;
  bool needs_participant_list = false;
  bool allows_redirect = false;
};

struct ViewMessage {
  View view;
};

struct SourceMessage {
  SourceKind kind = SourceKind::kCamera;
  bool is_enabled = true;
};

struct PositionsMessage {
  SourcePositions positions;
};

struct RosterMessage {
  uint32_t offset = 0;
  uint32_t request_id = 0;
};

struct PublishDataMessage {
  DataMessage data;  // Without the sender.
  uint32_t request_id = 0;
};

struct RecordingMessage {
  bool is_enabled = false;
  uint32_t request_id = 0;
};

struct CommitMessage {};
struct PingMessage {};
struct LeaveMessage {};

using ClientMessage =
    std::variant<JoinMessage, ViewMessage, SourceMessage, PositionsMessage, RosterMessage, PublishDataMessage,
                 RecordingMessage, CommitMessage, PingMessage, LeaveMessage>;

// Fails with kInvalidArgument and a message that names the field.
Result<ClientMessage> ParseClientMessage(std::string_view text);

}  // namespace ronde
