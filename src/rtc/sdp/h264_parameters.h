#pragma once

#include <optional>
#include <string_view>

#include "base/result.h"
#include "rtc/rtp/rtp_parameters.h"

namespace ronde {

// In order of preference. A decoder of each one decodes the Constrained Baseline streams that Ronde sends.
enum class H264ProfileClass : uint8_t { kConstrainedBaseline, kBaseline, kMainOrHigh };

// The "a=fmtp" parameters of H.264 (RFC 6184, section 8.1).
struct H264Parameters {
  // Fails with the cause for a malformed value, and for a profile or packetization mode that is not
  // supported.
  static Result<H264Parameters> Parse(std::string_view text);

  uint32_t profile_level_id = kDefaultH264ProfileLevelId;
  H264ProfileClass profile_class = H264ProfileClass::kConstrainedBaseline;
  bool is_single_unit_mode = true;
  Bytes parameter_sets;  // From "sprop-parameter-sets", in Annex B format.

  // What the author decodes: the limits of its level, or the higher ones that it states.
  uint32_t max_frame_size = 0;  // In macroblocks.
  uint32_t max_macroblock_rate = 0;
  DataRate max_bitrate;
  std::optional<double> max_frame_rate;
};

}  // namespace ronde
