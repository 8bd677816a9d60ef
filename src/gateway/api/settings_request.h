#pragma once

#include "call/state/call_commands.h"
#include "gateway/api/http_router.h"

namespace ronde {

// An API request that changes a call's settings.
struct SettingsRequest {
  CallId call_id;         // Empty if `kCreate` leaves the choice to the node.
  ChangeSettings change;  // It may have more `destinations` than one command takes.
  // Of a kMove in a breakout: the moderator of the main call who has requested it.
  std::optional<ParticipantId> main_moderator_id;

  // An empty body is an empty object. An unknown field is an error.
  // `change` has the action, and what the route implies.
  static Result<SettingsRequest> Parse(ChangeSettings change, const ApiRequest& request);
};

}  // namespace ronde
