#pragma once

#include "base/counters.h"
#include "base/io/worker_pool.h"
#include "pipeline/encoding/source_reader.h"

namespace ronde {

// What the software encoder uses of its node. The referenced objects outlive it.
struct CodecEnvironment {
  Scheduler& scheduler;
  StreamRouter& router;
  WorkerPool& worker_pool;
  Counters& counters;
};

// Creates readers that decode. All readers of one source share one subscription and one decoder, on the best
// layer that any of them targets. A new reader starts at once, with the source's newest image.
SourceReaderFactory CreateDecodingReaderFactory(const CodecEnvironment& environment);

}  // namespace ronde
