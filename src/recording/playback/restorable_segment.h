#pragma once

// An uploaded MP4 file is the only copy of a recording whose replicas were dropped, and must still yield each
// segment byte for byte. So each media segment is followed by a "free" box, which players skip, with the
// bytes of the stored segment that the media segment lacks: its sample table and start codes, about 2% of its
// size.

#include "recording/model/segment.h"

namespace ronde {

// Appends that box to `media_segment`, which was created from `segment`. If it is empty, as for a
// track segment, the box holds all bytes.
Status AppendRestorationBox(const Segment& segment, Bytes& media_segment);

// Reverses it. Fails with kDataCorrupted unless the result has the checksum of `info`.
Result<Segment> RestoreSegment(const SegmentInfo& info, ByteView media_segment);

}  // namespace ronde
