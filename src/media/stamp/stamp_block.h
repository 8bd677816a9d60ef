#pragma once

#include "media/stamp/frame_stamp.h"

namespace ronde {

// The codec-independent encoding of a stamp. It contains no zero byte, so it needs no H.264 emulation
// prevention.
//
//   | UUID (16) | checksum (5) | fields (variable-length integers) | filler |

// Returns a block of at least `minimum_size` bytes, without its checksum.
Bytes EncodeStampBlock(const FrameStamp& stamp, size_t minimum_size);
// Extends `block` to `total_size` with nonzero bytes that depend on `seed`.
void AppendFiller(Bytes& block, size_t total_size, uint64_t seed);
// Call once the rest of `payload` is final. The block starts at `block_offset`.
void WriteStampChecksum(MutableByteView payload, size_t block_offset);

bool StartsWithStampBlock(ByteView bytes);
Result<FrameStamp> DecodeStampBlock(ByteView payload, size_t block_offset);

}  // namespace ronde
