#pragma once

// What a node adds to its SIP messages; see docs/integrate/sip.md.

#include <string_view>

namespace ronde {

// In each INVITE and 2xx to one.
inline constexpr std::string_view kParticipantIdHeader = "X-Ronde-Participant-Id";
inline constexpr std::string_view kNodeIdHeader = "X-Ronde-Node-Id";
// "<mode> <reason>" of the composite, as in the `slots` message: in the final response to the first INVITE,
// and in an INFO after each change of it or of the picture's height.
inline constexpr std::string_view kVideoStatusHeader = "X-Ronde-Video";
inline constexpr std::string_view kVideoHeightHeader = "X-Ronde-Video-Height";
// In an INFO: why the call's recording is not being saved, or "none" once that has ended.
inline constexpr std::string_view kRecordingFaultHeader = "X-Ronde-Recording-Fault";

// RFC 5168.
inline constexpr std::string_view kMediaControlContentType = "application/media_control+xml";
inline constexpr std::string_view kFastUpdateBody =
    R"(<?xml version="1.0" encoding="utf-8"?><media_control><vc_primitive><to_encoder><picture_fast_update/>)"
    "</to_encoder></vc_primitive></media_control>\r\n";

}  // namespace ronde
