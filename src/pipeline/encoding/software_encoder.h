#pragma once

#include "pipeline/encoding/shared_decoder.h"
#include "pipeline/encoding/video_encoder.h"

namespace ronde {

// Decodes the sources, draws each picture's scene and encodes it, all on the worker pool.
EncoderBackend CreateSoftwareBackend(const CodecEnvironment& environment);

}  // namespace ronde
