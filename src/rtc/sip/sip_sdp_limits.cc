#include "rtc/sip/sip_sdp_limits.h"

#include <fmt/format.h>

#include <algorithm>

#include "media/model/audio_packet.h"

namespace ronde {
namespace {

constexpr DataRate kMinOpusBitrate = DataRate::FromKbps(6);  // RFC 7587, section 6.1.
constexpr DataRate kTelephonyBitrate = DataRate::FromKbps(64);
constexpr TimeDelta kShortPacketDuration = kAudioPacketDuration / 2;
// "a=framerate" is a recommendation (RFC 8866, section 6.13), so it selects the nearer of 15 and 30 frames/s.
constexpr uint32_t kMaxRestrictingFrameRate = 22;

// Ignores the digits after a decimal point.
std::optional<uint32_t> ParsePositiveNumber(std::optional<std::string_view> text) {
  const auto number = ParseSdpInteger<uint32_t>(SplitSdpPair(text.value_or(""), ".").first);
  return number > 0U ? number : std::nullopt;
}

// `values` starts with "640", "[320:16:640]" or "[320,640]".
uint32_t ParseLargestValue(std::string_view values) {
  values = values.substr(0, values.find_first_of(values.starts_with('[') ? "]" : ",]"));
  uint32_t largest = 0;
  for (const std::string_view field : SplitSdpFields(values, "[:,"))
    largest = std::max<uint32_t>(largest, ParseSdpInteger<uint16_t>(field).value_or(0));
  return largest;
}

// `sets` is like "[x=640,y=360] [x=[320:16:1280],y=[180:720]]". Returns macroblocks, or zero for "*".
uint32_t ParseLargestPicture(std::string_view sets) {
  uint32_t largest = 0;
  for (const std::string_view set : SplitSdpFields(sets)) {
    const size_t height_offset = set.find(",y=");
    if (!set.starts_with("[x=") || height_offset == std::string_view::npos) continue;
    largest = std::max(largest, (ParseLargestValue(set.substr(3)) + 15) / 16 *
                                    ((ParseLargestValue(set.substr(height_offset + 3)) + 15) / 16));
  }
  return largest;
}

std::optional<DataRate> SelectLowerRate(std::optional<DataRate> left, std::optional<DataRate> right) {
  return left && right ? std::min(left, right) : left ? left : right;
}

}  // namespace

// "b=TIAS" excludes the packet headers (RFC 3890), and endpoints mean the same by "b=AS".
std::optional<DataRate> ParseBandwidth(const SdpAttributes& attributes) {
  std::optional<DataRate> rate;
  for (const std::string_view line : attributes.FindValues("b=")) {
    const auto [type, value] = SplitSdpPair(line, ":");
    const auto number = ParseSdpInteger<uint32_t>(value);
    if (number && EqualsIgnoringCase(type, "TIAS")) return DataRate::FromBitsPerSecond(*number);
    if (number && (EqualsIgnoringCase(type, "AS") || EqualsIgnoringCase(type, "CT")))
      rate = SelectLowerRate(rate, DataRate::FromKbps(*number));
  }
  return rate;
}

bool AcceptsRtcp(const SdpAttributes& attributes, const SdpAttributes& session_attributes) {
  const auto is_zero = [&](std::string_view name) {
    for (const SdpAttributes* level : {&attributes, &session_attributes}) {
      for (const std::string_view line : level->FindValues("b=")) {
        if (const auto [type, value] = SplitSdpPair(line, ":"); EqualsIgnoringCase(type, name))
          return value == "0";
      }
    }
    return false;
  };
  return !is_zero("RS") || !is_zero("RR");
}

void ApplyPictureLimits(const SdpAttributes& attributes, uint8_t payload_type, H264Parameters& limits) {
  if (const std::optional<uint32_t> rate = ParsePositiveNumber(attributes.FindValue("framerate"));
      rate && *rate <= kMaxRestrictingFrameRate)
    limits.max_frame_rate = std::min<double>(limits.max_frame_rate.value_or(*rate), *rate);
  for (const std::string_view line : attributes.FindValues("imageattr")) {
    const auto [type_text, lists] = SplitSdpPair(line);
    const size_t offset = lists.find("recv");
    if ((type_text != "*" && ParsePayloadType(type_text) != payload_type) || offset == std::string_view::npos)
      continue;
    const std::string_view sets = lists.substr(offset);
    if (const uint32_t size = ParseLargestPicture(sets.substr(0, sets.find("send"))); size > 0)
      limits.max_frame_size = std::min(limits.max_frame_size, size);
  }
}

Status ApplyAudioLimits(const SdpAttributes& attributes, const SdpAttributes& session_attributes,
                        SipStream& stream, std::vector<std::string>& warnings) {
  for (const std::string_view name : {"ptime", "maxptime"}) {
    const auto milliseconds = ParsePositiveNumber(
        attributes.FindValue(name).value_or(session_attributes.FindValue(name).value_or("")));
    if (!milliseconds || *milliseconds * 1ms >= kAudioPacketDuration) continue;
    if (name == "maxptime" && *milliseconds * 1ms < kShortPacketDuration) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("a=maxptime:{} is below {}", *milliseconds, kShortPacketDuration / 1ms)};
    }
    stream.max_packet_duration = kShortPacketDuration;
  }

  const std::optional<DataRate> rate =
      SelectLowerRate(ParseBandwidth(attributes), ParseBandwidth(session_attributes));
  std::vector<SipFormat>& formats = stream.encoding.formats;
  const auto is_opus = [](const SipFormat& format) { return format.payload.codec == Codec::kOpus; };
  if (rate && *rate < kMinOpusBitrate) {
    if (std::exchange(stream.is_receiving, false))
      warnings.push_back(fmt::format("no audio is sent: the limit of {} kbps is below {} kbps",
                                     rate->GetKbps(), kMinOpusBitrate.GetKbps()));
    return kOk;
  }
  if (rate && *rate < kTelephonyBitrate) {
    std::ranges::stable_partition(formats, is_opus);
    if (!is_opus(formats.front())) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("the limit of {} kbps needs Opus, because G.711 and G.722 have {} kbps",
                               rate->GetKbps(), kTelephonyBitrate.GetKbps())};
    }
  }
  if (!is_opus(formats.front())) return kOk;
  const std::string_view parameters =
      IndexByPayloadType(attributes, "fmtp")[formats.front().payload.payload_type];
  const DataRate opus_rate = DataRate::FromBitsPerSecond(
      ParseSdpInteger<uint32_t>(FindFormatParameter(parameters, "maxaveragebitrate")).value_or(0));
  stream.max_opus_bitrate = opus_rate >= kMinOpusBitrate ? SelectLowerRate(rate, opus_rate) : rate;
  return kOk;
}

}  // namespace ronde
