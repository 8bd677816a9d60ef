#include "rtc/sdp/h264_parameters.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/auth/base64.h"
#include "rtc/sdp/sdp_attribute_values.h"

namespace ronde {
namespace {

// H.264, table A-1, up to the first level that covers 720p at 30 frames/s.
struct Level {
  uint32_t level_idc;
  uint32_t max_macroblock_rate;
  uint32_t max_frame_size;
  uint32_t max_kbps;
};
constexpr std::array<Level, 9> kLevels = {{{10, 1485, 99, 64},
                                           {11, 3000, 396, 192},
                                           {12, 6000, 396, 384},
                                           {13, 11880, 396, 768},
                                           {20, 11880, 396, 2000},
                                           {21, 19800, 792, 4000},
                                           {22, 20250, 1620, 4000},
                                           {30, 40500, 1620, 10'000},
                                           {31, 108000, 3600, 14'000}}};

constexpr size_t kMaxParameterSetsSize = 4096;
// RFC 6184 does not define "max-fps". Rooms state it in hundredths of frames/s, and softphones in frames/s.
constexpr uint32_t kMinScaledFrameRate = 300;

// RFC 6184, table 5.
std::optional<H264ProfileClass> ClassifyProfile(uint32_t profile_level_id) {
  const uint32_t profile = profile_level_id >> 16;
  const bool obeys_baseline = profile == 0x42 || (profile_level_id & 0x8000) != 0;
  const bool obeys_main = profile == 0x4d || (profile_level_id & 0x4000) != 0;
  if (profile == 0x64) return H264ProfileClass::kMainOrHigh;
  if ((profile != 0x42 && profile != 0x4d && profile != 0x58) || (!obeys_baseline && !obeys_main))
    return std::nullopt;
  if (!obeys_baseline) return H264ProfileClass::kMainOrHigh;
  return obeys_main ? H264ProfileClass::kConstrainedBaseline : H264ProfileClass::kBaseline;
}

// A malformed unit is skipped, because the sender may also send its parameter sets in the stream.
Bytes DecodeParameterSets(std::string_view text) {
  Bytes units;
  for (const std::string_view field : SplitSdpFields(text.substr(0, kMaxParameterSetsSize), ",\"")) {
    const std::optional<std::string> unit = DecodeBase64(field);
    if (!unit || unit->empty()) continue;
    AppendBytes(units, Bytes{0, 0, 0, 1});
    AppendBytes(units, AsBytes(*unit));
  }
  return units;
}

void ReadLimits(std::string_view text, H264Parameters& parameters) {
  const auto read_number = [&](std::string_view name) {
    return ParseSdpInteger<uint32_t>(FindFormatParameter(text, name)).value_or(0);
  };
  const uint32_t level_idc =
      std::max(parameters.profile_level_id & 0xff,
               ParseSdpInteger<uint32_t>(FindFormatParameter(text, "max-recv-level"), 16).value_or(0) & 0xff);
  Level limits = kLevels.front();
  for (const Level& level : kLevels) {
    if (level.level_idc <= level_idc) limits = level;
  }
  parameters.max_frame_size = std::max(limits.max_frame_size, read_number("max-fs"));
  parameters.max_macroblock_rate = std::max(limits.max_macroblock_rate, read_number("max-mbps"));
  // Rooms state a "max-br" below that of their level too, and mean it.
  const uint32_t max_kbps = read_number("max-br");
  parameters.max_bitrate = DataRate::FromKbps(max_kbps > 0 ? max_kbps : limits.max_kbps);
  if (const uint32_t rate = read_number("max-fps"); rate > 0)
    parameters.max_frame_rate = rate < kMinScaledFrameRate ? rate : rate / 100.0;
}

}  // namespace

Result<H264Parameters> H264Parameters::Parse(std::string_view text) {
  const auto refuse = [&](std::string_view name, std::string_view cause) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("H.264 {}={} {}", name, QuoteSdpText(FindFormatParameter(text, name)), cause)};
  };
  H264Parameters parameters;
  // Endpoints that omit the parameter decode more than the level 1 that RFC 6184 implies.
  if (const std::string_view value = FindFormatParameter(text, "profile-level-id"); !value.empty()) {
    const std::optional<uint32_t> number = ParseSdpInteger<uint32_t>(value, 16);
    if (!number || value.size() != 6) return refuse("profile-level-id", "must have six hexadecimal digits");
    parameters.profile_level_id = *number;
  }
  const std::optional<H264ProfileClass> profile_class = ClassifyProfile(parameters.profile_level_id);
  if (!profile_class) return refuse("profile-level-id", "is not Baseline, Main or High");
  parameters.profile_class = *profile_class;
  const std::string_view mode = FindFormatParameter(text, "packetization-mode");
  if (!mode.empty() && mode != "0" && mode != "1") return refuse("packetization-mode", "must be 0 or 1");
  parameters.is_single_unit_mode = mode != "1";
  parameters.parameter_sets = DecodeParameterSets(FindFormatParameter(text, "sprop-parameter-sets"));
  ReadLimits(text, parameters);
  return parameters;
}

}  // namespace ronde
