#pragma once

#include "cluster/cells/cell_table.h"
#include "gateway/api/http_router.h"
#include "recording/service/recording_service.h"

namespace ronde {

// Gives a restore's cutoff for credentials to the other cells, and calls back once.
using RestorePublisher = std::function<void(std::function<void(const Status&)>)>;

// Adds POST /v1/cluster/restore. `service` and `cell_table` must outlive the router's use. Without cells, the
// last two arguments are null.
void AddRestoreRoute(HttpRouter& router, RecordingService& service, RestorePublisher publish = {},
                     const CellTable* cell_table = nullptr);

}  // namespace ronde
