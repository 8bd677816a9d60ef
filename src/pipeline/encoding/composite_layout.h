#pragma once

#include <span>
#include <vector>

#include "media/model/rectangle.h"
#include "media/model/rendition.h"

namespace ronde {

// Returns the cell of each of `sources`, and then of `name_count` further tiles, in a composite of `format`.
// The cells do not overlap.
std::vector<Rectangle> ComputeTileCells(CompositeLayout layout, std::span<const VideoSource> sources,
                                        const VideoFormat& format, size_t name_count = 0);

}  // namespace ronde
