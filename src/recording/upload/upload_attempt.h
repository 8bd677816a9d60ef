#pragma once

#include "recording/upload/upload_context.h"

namespace ronde {

// Fails while a sealed segment is unreachable. A ledger whose end is unknown leaves a gap.
Task<Result<RecordingTimeline>> ReadUploadTimeline(UploadContext& context, RecordingId recording_id);

// Returns the size of every part but the last for a recording of `duration`. Some stores refuse unequal
// parts.
size_t SelectPartSize(TimeDelta duration);

// Writes the objects of `recording`, which has stopped, under the number `attempt_count` of its record, and
// reads them back. `upload_id` is that of an empty multipart upload of the MP4 file. The manifest is written
// last.
Task<Result<UploadedCopy>> UploadObjects(UploadContext& context, StoredRecording recording,
                                         std::string upload_id);

// Reads the objects of the uploaded copy, and fails unless they are intact.
Task<Status> VerifyObjects(UploadContext& context, StoredRecording recording);

// Returns the number of segments in the index of an attempt, or nothing if the store denies having that
// index.
Task<Result<std::optional<uint64_t>>> CountIndexedSegments(UploadContext& context, ObjectKeys keys);

// Deletes the objects and the unfinished uploads of the attempts from `first_attempt` to `last_attempt`.
Task<Status> DeleteObjects(ObjectStore& store, StoredRecording recording, uint32_t first_attempt,
                           uint32_t last_attempt);

}  // namespace ronde
