#pragma once

#include "call/edge/join_request.h"
#include "gateway/api/http_router.h"

// Translates the POST requests of WHIP and WHEP to join requests. The edge validates the token.
namespace ronde {

// The offer's audio section becomes the microphone, and its video section the camera or screen.
Result<JoinRequest> CreateWhipJoinRequest(const ApiRequest& request);

// The offer's sections become receive slots.
Result<JoinRequest> CreateWhepJoinRequest(const ApiRequest& request);

}  // namespace ronde
