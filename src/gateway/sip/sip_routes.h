#pragma once

#include "gateway/api/http_router.h"
#include "gateway/sip/short_pin_store.h"

namespace ronde {

// The routes that issue PINs and digest credentials. `scheduler` and `pin_store` must outlive the router.
void AddSipRoutes(HttpRouter& router, Scheduler& scheduler, ShortPinStore& pin_store,
                  const KeyRing& token_key);

}  // namespace ronde
