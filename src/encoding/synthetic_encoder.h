#pragma once

#include "encoding/video_encoder.h"
#include "io/scheduler.h"
#include "io/worker_pool.h"

namespace ronde {

// Creates encoders that spend `burn_ns_per_pixel` of worker CPU time per output pixel and emit stamped frames
// of realistic size. `scheduler` and `worker_pool` outlive them.
VideoEncoderFactory CreateSyntheticEncoderFactory(Scheduler& scheduler, WorkerPool& worker_pool,
                                                  double burn_ns_per_pixel);

}  // namespace ronde
