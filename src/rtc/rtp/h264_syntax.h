#pragma once

#include <optional>

#include "base/bytes.h"
#include "rtc/rtp/picture_size.h"

namespace ronde {

// ITU-T H.264, table 7-1, and RFC 6184, table 1.
enum class H264UnitType : uint8_t {
  kSlice = 1,
  kIdrSlice = 5,
  kSequenceParameterSet = 7,
  kPictureParameterSet = 8,
  kAccessUnitDelimiter = 9,
  kLastSingleUnit = 23,
  kAggregate = 24,  // STAP-A.
  kFragment = 28,   // FU-A.
};

inline constexpr uint8_t kH264UnitTypeMask = 0x1f;

constexpr H264UnitType GetH264UnitType(uint8_t header) {
  return static_cast<H264UnitType>(header & kH264UnitTypeMask);
}

// Iterates over the NAL units of an Annex B byte stream. Bytes before the first start code count as a unit.
class NalUnitReader {
 public:
  explicit NalUnitReader(ByteView stream) : remaining_(stream) {}

  // Returns the next unit without start code and trailing zeros, or an empty view at the end.
  ByteView ReadUnit();

 private:
  ByteView remaining_;
};

// Returns the cropped size in a sequence parameter set, or nothing if `unit` is malformed.
std::optional<PictureSize> ParseH264PictureSize(ByteView unit);

}  // namespace ronde
