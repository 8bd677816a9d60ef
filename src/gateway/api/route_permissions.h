#pragma once

#include <string_view>

#include "base/auth/scoped_keys.h"
#include "gateway/api/http_router.h"

namespace ronde {

// Fails with kPermissionDenied unless `key` may use `route` ("METHOD path_pattern") on what `request` names.
// For a tenant's key, it sets `request.tenant`, and rewrites the IDs in `request` to their full form.
// A route that the table does not list is the administrator's alone.
Status AuthorizeRequest(const ScopedKey& key, std::string_view route, ApiRequest& request);

}  // namespace ronde
