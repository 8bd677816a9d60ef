#pragma once

#include "base/crypto/key_ring.h"
#include "base/io/http.h"
#include "base/io/scheduler.h"
#include "call/edge/moderator_request.h"

namespace ronde {

// Runs each moderator's request as a request of the server API, so that both have one parser, one path to the
// call's home and one guarantee. `handle_request` gets it with `api_key`.
ModeratorRequestHandler CreateModeratorRequestHandler(
    const Scheduler& scheduler, KeyRing api_key,
    std::function<void(HttpRequest, HttpResponder)> handle_request);

}  // namespace ronde
