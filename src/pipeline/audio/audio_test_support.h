#pragma once

#include "pipeline/audio/audio_codec.h"

namespace ronde {

// Returns the level in dBov of the component of `samples` at `frequency_hz`, averaged over packets.
double MeasureTone(SampleView samples, int frequency_hz, int sample_rate);

}  // namespace ronde
