#pragma once

// The messages that a client sends; see docs/integrate/protocol.md.

#include <string>
#include <variant>

#include "call/edge/join_request.h"
#include "call/edge/moderator_request.h"
#include "call/protocol/data_message.h"

namespace ronde {

inline constexpr int kSignallingVersion = 1;
inline constexpr size_t kMaxSignallingMessageSize = 256 << 10;
inline constexpr int64_t kMaxBitrateKbps = 50'000;

struct PreviewMessage {
  std::string token;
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

struct RequestHeader {
  uint32_t request_id = 0;
  // If it is not empty, the request is refused once a move has taken the participant out of this call.
  CallId expected_call_id;
};

struct RosterMessage {
  uint32_t offset = 0;
  RequestHeader header;
  std::optional<ParticipantId> start_after;
};

struct PublishDataMessage {
  DataMessage data;  // Without the sender.
  RequestHeader header;
};

struct RecordingMessage {
  bool is_enabled = false;
  RequestHeader header;
};

struct ModerateMessage {
  ModeratorRequest request;
  RequestHeader header;
};

struct CommitMessage {
  SwitchState state;
};

struct ReadyMessage {};
struct PingMessage {};
struct LeaveMessage {};

using ClientMessage = std::variant<JoinRequest, PreviewMessage, ViewMessage, SourceMessage, PositionsMessage,
                                   RosterMessage, PublishDataMessage, RecordingMessage, ModerateMessage,
                                   CommitMessage, ReadyMessage, SwitchRequest, PingMessage, LeaveMessage>;

// Fails with kInvalidArgument and a message that names the field.
Result<ClientMessage> ParseClientMessage(std::string_view text);

}  // namespace ronde
