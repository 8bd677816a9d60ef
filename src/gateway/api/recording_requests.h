#pragma once

#include "gateway/api/http_router.h"
#include "recording/service/recording_service.h"

namespace ronde {

// The bodies and query parameters of the recording routes. An unknown field or parameter is an error.
Result<CallId> ParseStartRequest(const ApiRequest& request);
Result<RecordingQuery> ParseListRequest(const ApiRequest& request);

// Of the query parameter `allow_partial`.
Result<UnreachableSegments> ParseTimelineRequest(const ApiRequest& request);

}  // namespace ronde
