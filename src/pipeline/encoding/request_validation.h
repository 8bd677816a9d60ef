#pragma once

#include "pipeline/encoding/rendition_messages.h"

namespace ronde {

// These return kInvalidArgument with the offending field and its value.
Status ValidateRenditionId(const CallId& call_id, const RenditionKey& key);
Status ValidateStartRequest(const StartRenditionRequest& request);

}  // namespace ronde
