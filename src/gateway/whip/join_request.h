#pragma once

#include <string>

#include "gateway/api/http_router.h"

// Translates the POST requests of WHIP and WHEP to `join` messages (docs/integrate/protocol.md). The edge
// validates the token and the values.
namespace ronde {

// The offer's audio section becomes the microphone, and its video section the camera or screen.
Result<std::string> CreateWhipJoinMessage(const ApiRequest& request);

// The offer's sections become receive slots.
Result<std::string> CreateWhepJoinMessage(const ApiRequest& request);

}  // namespace ronde
