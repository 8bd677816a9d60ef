#pragma once

// The messages that a node sends to a client, as JSON text; see docs/integrate/protocol.md.

#include <span>
#include <string>
#include <vector>

#include "base/auth/turn_credentials.h"
#include "call/protocol/call_messages.h"
#include "call/protocol/data_message.h"

namespace ronde {

struct ResumeInfo {
  std::string token;
  std::vector<std::string> standbys;  // WebSocket URLs.
};

struct SlotAssignment {
  std::string_view mid;
  const DeliveryDecision* decision = nullptr;
};

std::string FormatJoined(const Participant& participant, bool can_record, std::string_view sdp,
                         const ResumeInfo& resume, std::span<const IceServer> ice_servers);
std::string FormatResumeToken(const ResumeInfo& resume);
std::string FormatCall(const CallState& state);
std::string FormatParticipants(const CallState& state);
std::string FormatRoster(uint32_t request_id, uint32_t offset, const RosterPage& page);
std::string FormatData(const DataMessage& message);
// Returns a `done` or an `error` message.
std::string FormatResponse(uint32_t request_id, const Status& status);
std::string FormatSlots(std::span<const SlotAssignment> slots);
std::string FormatSlotTiming(std::string_view mid, SourceId source, FramePosition position,
                             uint32_t rtp_timestamp);
std::string FormatLayers(SourceKind kind, const std::vector<bool>& active_layers);
std::string FormatLateTiles(std::span<const SourceId> sources);
std::string FormatRedirect(std::string_view url);
std::string FormatReconnect(std::string_view reason);
// Returns a `reconnect` message that offers a handover to `url`.
std::string FormatHandover(std::string_view url);
std::string FormatError(const Error& error);
// Returns an `error` message with a `reason`.
std::string FormatEviction(DepartureReason reason);
std::string FormatMuted(const std::set<SourceKind>& kinds);
std::string FormatPong();

}  // namespace ronde
