#pragma once

#include "recording/service/unreadable_recordings.h"
#include "recording/upload/upload_scheduler.h"

namespace ronde {

// Deletes the recordings that stopped more than `retention` ago, removes the tombstones of deleted recordings
// once their files are gone, and moves the records of stopped ones from the metadata store to the archive. It
// runs forever, and is idle except on the schedulable node with the lowest ID.
// `uploads` is null without an object store.
Task<Status> SweepRecordings(RecordingContext& context, UnreadableRecordings& unreadable,
                             UploadScheduler* uploads, std::optional<TimeDelta> retention);

}  // namespace ronde
