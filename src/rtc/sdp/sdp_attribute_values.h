#pragma once

// Readers of the attributes that WebRTC and SIP descriptions share.

#include <array>

#include "rtc/rtp/rtp_parameters.h"
#include "rtc/sdp/sdp_document.h"

namespace ronde {

inline constexpr size_t kPayloadTypeCount = 128;

// The values of an attribute of the form "a=<name>:<payload type> <value>", by payload type.
using PayloadTypeValues = std::array<std::string_view, kPayloadTypeCount>;

std::optional<uint8_t> ParsePayloadType(std::string_view text);
PayloadTypeValues IndexByPayloadType(const SdpAttributes& attributes, std::string_view name);
std::string_view FindFormatParameter(std::string_view parameters, std::string_view name);
// "a=extmap:<ID>[/<direction>] <URI> [<attributes>]" (RFC 8285, section 8).
void ParseExtensionIds(const SdpAttributes& attributes, HeaderExtensionIds& ids);
std::optional<std::string_view> FindDirection(const SdpAttributes& attributes);
// "a=rtcp-fb:<payload type or *> <type> [smaxpr=<rate>]" (RFC 4585, section 4.2).
bool HasRtcpFeedback(const SdpAttributes& attributes, uint8_t payload_type, std::string_view type);

}  // namespace ronde
