#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "base/check.h"

namespace ronde {

// Each fuzzer defines it. A failure is a crash, a sanitizer report or a failed `RONDE_CHECK`.
void RunFuzzInput(ByteView input);

// Returns the next size-prefixed chunk in its own allocation, so that the sanitizer detects a read past it.
inline Bytes ReadChunk(ByteReader& reader) {
  const size_t size = reader.ReadInteger<uint8_t>();
  const ByteView chunk = reader.ReadBytes(std::min(size, reader.GetRemaining().size()));
  return {chunk.begin(), chunk.end()};
}

}  // namespace ronde

// NOLINTNEXTLINE(misc-definitions-in-headers): each fuzzer is one translation unit.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  ronde::RunFuzzInput({data, size});
  return 0;
}
