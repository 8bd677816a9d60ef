#pragma once

#include "gateway/api/http_router.h"
#include "recording/service/recording_service.h"

namespace ronde {

// Gives a restore's cutoff for credentials to the other cells, and calls back once.
using RestorePublisher = std::function<void(std::function<void(const Status&)>)>;

// Adds POST /v1/cluster/restore. `service` must outlive the router's use. `publish` is null without cells.
void AddRestoreRoute(HttpRouter& router, RecordingService& service, RestorePublisher publish = {});

}  // namespace ronde
