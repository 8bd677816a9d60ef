#pragma once

#include "recording/model/ledger.h"

namespace ronde {

// Adds to `record` what only `copy`, another version of it, knows: a stop, a deletion, ledgers, saved
// segments and an upload. Each of these is only ever added, so an older `copy`
// changes nothing. Returns true if `record` has changed.
bool MergeRecord(const RecordingRecord& copy, RecordingRecord& record);

// True if `copy` has all changes of `record`.
bool ContainsRecord(RecordingRecord copy, const RecordingRecord& record);

// Makes `record`, if it is a tombstone, ask for the deletion of the objects that only `copy` names. Only a
// copy from before a restore can name any that still exist. Returns true if `record` has changed.
bool AddObjectsToTombstone(const RecordingRecord& copy, RecordingRecord& record);

// What one node's files hold of a ledger.
struct StoredSegments {
  LedgerId ledger_id;
  uint32_t end_index = 0;
  bool is_confirmed = false;  // The writer has reported the last segment as saved.
};

// False if `segments` include a saved one that `record` neither lists nor has deleted.
bool ContainsSegments(const RecordingRecord& record, const StoredSegments& segments);

// Adds placeholders until `record` has a ledger with the number of `ledger_id`.
void ReserveLedger(const LedgerId& ledger_id, RecordingRecord& record);

// Adds `segments`, which `node_id` stores, unless `record` has them. It is the last resort for files that no
// copy of the record describes. Returns true if `record` has changed.
bool AddStoredSegments(const StoredSegments& segments, NodeId node_id, RecordingRecord& record);

}  // namespace ronde
