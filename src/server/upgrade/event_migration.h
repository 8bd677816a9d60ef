#pragma once

// Moves the webhook events on the nodes' disks to the outbox. Up to three disks have each log, in different
// versions, so the nodes first publish what they have:
//
//   events/logs/<call_id>/<log ID>  the newest version of the log, and how much of it is in the outbox
//   events/delivered/<node_id>      the logs that the node knows to be delivered

#include "server/upgrade/legacy_files.h"
#include "server/upgrade/migration_context.h"

namespace ronde {

inline constexpr std::string_view kEventMigrationPrefix = "/ronde/upgrade/events/";

// `content` must outlive these two tasks.
Task<bool> PublishEventLogs(MigrationContext& context, const legacy::DiskContent& content);
// Appends the events of each log to its call's outbox, with the ends of its open sessions, unless another
// node has done so or they were delivered. It waits until the call has no meeting, which those would seem to
// end.
Task<bool> AppendEventLogs(MigrationContext& context, const legacy::DiskContent& content);

// Whether a published log has had the recording's `recording.started`.
Task<bool> IsRecordingAnnounced(MigrationContext& context, RecordingId recording_id);

}  // namespace ronde
