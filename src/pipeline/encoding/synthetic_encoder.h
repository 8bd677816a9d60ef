#pragma once

#include "base/io/cpu_burner.h"
#include "base/io/scheduler.h"
#include "pipeline/encoding/video_encoder.h"

namespace ronde {

// Decodes nothing. Its encoders spend `burn_ns_per_pixel` of worker CPU time per output pixel and emit
// stamped frames of realistic size. The referenced objects outlive it.
EncoderBackend CreateSyntheticBackend(Scheduler& scheduler, StreamRouter& router, CpuBurner& cpu_burner,
                                      double burn_ns_per_pixel);

}  // namespace ronde
