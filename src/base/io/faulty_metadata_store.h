#pragma once

#include <memory>

#include "base/io/metadata_store.h"
#include "base/io/scheduler.h"

namespace ronde {

// The faults of one process's access to the metadata store, for fault injection.
struct MetadataFaults {
  std::function<bool()> is_partitioned;    // Transactions time out, and watches stall.
  std::function<bool()> is_watch_stalled;  // Transactions are answered.
};

std::unique_ptr<MetadataStore> CreateFaultyMetadataStore(Scheduler& scheduler, MetadataFaults faults,
                                                         std::unique_ptr<MetadataStore> store);

}  // namespace ronde
