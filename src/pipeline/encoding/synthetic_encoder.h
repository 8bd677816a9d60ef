#pragma once

#include "base/io/scheduler.h"
#include "base/io/worker_pool.h"
#include "pipeline/encoding/video_encoder.h"

namespace ronde {

// Decodes nothing. Its encoders spend `burn_ns_per_pixel` of worker CPU time per output pixel and emit
// stamped frames of realistic size. The referenced objects outlive it.
EncoderBackend CreateSyntheticBackend(Scheduler& scheduler, StreamRouter& router, WorkerPool& worker_pool,
                                      double burn_ns_per_pixel);

}  // namespace ronde
