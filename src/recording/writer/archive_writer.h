#pragma once

#include "recording/catalog/recording_context.h"

namespace ronde {

// Replaces the page of `reference` by `content`, on three nodes, unless it has been replaced meanwhile. A
// large page is split, and an empty one leaves its keys to the next.
Task<Status> ReplacePage(RecordingContext& context, PageReference reference, ArchivePage content);

// Deletes the keys of `recordings` from the metadata store, so that the archive answers for them. A key that
// has changed since it was read stays, and so may others. All stay unless `condition` holds.
Task<Status> EraseRecordKeys(RecordingContext& context, std::vector<StoredRecording> recordings,
                             std::optional<MetadataCondition> condition);

// Pages also serve other modules, which list them under their own keys "<index_prefix><page ID>".
//
// Deletes the keys of the pages `old_ids`, and stores `content` with `index_value` unless it is empty. It is
// atomic, and fails if one of `old_ids` is no longer listed. A backup may list the old pages, so their files
// stay for `kMaxBackupAge`.
Task<Result<Revision>> ExchangePages(RecordingContext& context, std::string index_prefix,
                                     std::set<RecordingId> old_ids, ArchivePage content,
                                     std::string index_value);
// kDataCorrupted means that no copy is left.
Task<Result<ArchivePage>> ReadPage(RecordingContext& context, RecordingId page_id);

// Fails with kConflict if a condition does not hold.
Task<Result<Revision>> CommitTransaction(RecordingContext& context, MetadataTransaction transaction);

}  // namespace ronde
