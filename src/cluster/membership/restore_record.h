#pragma once

#include "base/auth/token_cutoff.h"
#include "base/io/metadata_store.h"

namespace ronde {

// The start of a cluster generation whose metadata store was restored from a backup. The first node that
// registers in the generation writes it, and it never changes.
struct RestoreRecord {
  WallTime time;
  TokenCutoff token_cutoff;
  // Of the record's key. A key with a lower revision is from the backup.
  Revision revision = 0;

  RONDE_SERIALIZE(time, token_cutoff)
};

}  // namespace ronde
