#pragma once

#include "rtc/sdp/sdp_document.h"
#include "rtc/sdp/session_description.h"

namespace ronde {

// `session_attributes` supply the defaults for direction and header extensions. The result has no track
// unless `is_bundled`.
Result<MediaDescription> ParseMediaSection(const SdpMediaSection& section,
                                           const SdpAttributes& session_attributes, bool is_bundled);

}  // namespace ronde
