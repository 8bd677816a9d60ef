#pragma once

#include "recording/model/ledger.h"

namespace ronde {

// Adds to `record` what only `copy`, another version of it, knows: a stop, a deletion, ledgers, saved
// segments and an upload. Each of these is only ever added, so an older `copy` changes nothing. Returns true
// if `record` has changed.
bool MergeRecord(const RecordingRecord& copy, RecordingRecord& record);

// Adds the segments before `end_index`, which `node_id` stores, unless `record` has them. It is the last
// resort for files that no copy of the record describes. Returns true if `record` has changed.
bool AddStoredSegments(const LedgerId& ledger_id, uint32_t end_index, NodeId node_id,
                       RecordingRecord& record);

}  // namespace ronde
