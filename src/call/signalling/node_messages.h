#pragma once

// The messages that a node sends to a client, as JSON text; see docs/integrate/protocol.md.

#include <span>
#include <string>
#include <vector>

#include "call/edge/call_preview.h"
#include "call/edge/client_observer.h"

namespace ronde {

std::string FormatJoined(const JoinResponse& response);
std::string FormatPreview(const CallPreview& preview, const std::vector<std::string>& standbys,
                          const std::string& join_url);
std::string FormatResumeToken(const ResumeInfo& resume);
std::string FormatCall(const CallOverview& overview);
std::string FormatNotices(const CallNotices& notices);
std::string FormatParticipants(const ParticipantListUpdate& update);
std::string FormatParticipantChanges(const ParticipantListUpdate& update);
std::string FormatRoster(uint32_t request_id, uint32_t offset, const RosterPage& page);
std::string FormatData(const DataMessage& message);
// Returns a `done` or an `error` message. `result` is JSON, or empty.
std::string FormatResponse(uint32_t request_id, const Status& status, std::string_view result = {});
std::string FormatSlots(std::span<const ReceiveSlotAssignment> slots);
std::string FormatSlotTiming(const ReceiveSlotTiming& timing);
std::string FormatSourceError(SourceKind kind, std::string_view cause);
std::string FormatLayers(SourceKind kind, const std::vector<bool>& active_layers);
std::string FormatLateTiles(std::span<const SourceId> sources);
std::string FormatRedirect(std::string_view url);
std::string FormatRegions(const RegionUrls& regions);
std::string FormatInterruption(bool is_interrupted);
std::string FormatReconnect(std::string_view reason);
// Returns a `reconnect` message that offers a handover to `url`.
std::string FormatHandover(std::string_view url, std::string_view reason);
std::string FormatSwitchState(const SwitchState& state);
std::string FormatSwitchOrder(bool is_handover);
std::string FormatError(const Error& error);
// Returns an `error` message with a `reason`.
std::string FormatEviction(DepartureReason reason);
std::string FormatMuted(const std::set<SourceKind>& kinds);
std::string FormatAccess(const ParticipantAccess& access);
std::string FormatModeration(const ModerationView& view);
std::string FormatMoved(const Admission& admission);
std::string FormatPong();

}  // namespace ronde
