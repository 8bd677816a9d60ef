#pragma once

// The attributes with which a peer limits what it receives, besides the parameters of a format.

#include "rtc/sdp/h264_parameters.h"
#include "rtc/sdp/sdp_attribute_values.h"
#include "rtc/sip/sip_sdp.h"

namespace ronde {

std::optional<DataRate> ParseBandwidth(const SdpAttributes& attributes);

// Returns false for "b=RS:0" with "b=RR:0" (RFC 3556).
bool AcceptsRtcp(const SdpAttributes& attributes, const SdpAttributes& session_attributes);

// Lowers `limits` by "a=framerate", and by the largest picture that "a=imageattr" receives (RFC 6236).
void ApplyPictureLimits(const SdpAttributes& attributes, uint8_t payload_type, H264Parameters& limits);

// Applies "b=", "a=ptime", "a=maxptime" and "maxaveragebitrate" to an audio stream with formats. Fails if
// its packets cannot be short enough.
Status ApplyAudioLimits(const SdpAttributes& attributes, const SdpAttributes& session_attributes,
                        SipStream& stream, std::vector<std::string>& warnings);

}  // namespace ronde
