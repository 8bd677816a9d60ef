#pragma once

#include "gateway/api/http_router.h"
#include "recording/service/recording_service.h"

namespace ronde {

// The bodies and query parameters of the recording routes. An unknown field or parameter is an error.
Result<CallId> ParseStartRequest(const ApiRequest& request);
Result<RecordingQuery> ParseListRequest(const ApiRequest& request);

// Reads the timeline of the recording `id`, without its unreachable segments if `allow_partial` is true.
void GetRequestedTimeline(RecordingService& service, const ApiRequest& request,
                          const RecordingService::Callback<RecordingTimeline>& callback);

}  // namespace ronde
