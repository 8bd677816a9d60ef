#include "rtc/sdp/sdp_attribute_values.h"

#include <algorithm>

#include "rtc/ice/datagram_kind.h"
#include "rtc/sdp/session_description.h"

namespace ronde {

std::optional<uint8_t> ParsePayloadType(std::string_view text) {
  const auto payload_type = ParseSdpInteger<uint8_t>(text);
  if (!payload_type || *payload_type >= kPayloadTypeCount || IsRtcpPayloadType(*payload_type)) {
    return std::nullopt;
  }
  return payload_type;
}

PayloadTypeValues IndexByPayloadType(const SdpAttributes& attributes, std::string_view name) {
  PayloadTypeValues values;
  for (const std::string_view line : attributes.FindValues(name)) {
    const auto [payload_type_text, value] = SplitSdpPair(line);
    if (const auto payload_type = ParsePayloadType(payload_type_text)) values[*payload_type] = value;
  }
  return values;
}

std::string_view FindFormatParameter(std::string_view parameters, std::string_view name) {
  for (const std::string_view parameter : SplitSdpFields(parameters, ";")) {
    const auto [key, value] = SplitSdpPair(parameter, "=");
    if (EqualsIgnoringCase(key, name)) return value;
  }
  return {};
}

void ParseExtensionIds(const SdpAttributes& attributes, HeaderExtensionIds& ids) {
  for (const std::string_view line : attributes.FindValues("extmap")) {
    const auto [id_and_direction, remainder] = SplitSdpPair(line);
    const std::string_view uri = SplitSdpPair(remainder).first;
    for (const HeaderExtension& extension : kHeaderExtensions) {
      if (!EqualsIgnoringCase(uri, extension.uri)) continue;
      ids.*extension.id = ParseSdpInteger<uint8_t>(SplitSdpPair(id_and_direction, "/").first).value_or(0);
    }
  }
}

std::optional<std::string_view> FindDirection(const SdpAttributes& attributes) {
  for (const std::string_view direction : {"sendrecv", "sendonly", "recvonly", "inactive"}) {
    if (attributes.FindValue(direction)) return direction;
  }
  return std::nullopt;
}

bool HasRtcpFeedback(const SdpAttributes& attributes, uint8_t payload_type, std::string_view type) {
  return std::ranges::any_of(attributes.FindValues("rtcp-fb"), [&](std::string_view line) {
    const auto [payload_type_text, value] = SplitSdpPair(line);
    return EqualsIgnoringCase(value.substr(0, value.find(" smaxpr=")), type) &&
           (payload_type_text == "*" || ParsePayloadType(payload_type_text) == payload_type);
  });
}

}  // namespace ronde
