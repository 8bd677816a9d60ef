#include "fuzz_input.h"
#include "rtc/sdp/session_description.h"

namespace ronde {

void RunFuzzInput(ByteView input) {
  const Result<SessionDescription> description = ParseSessionDescription(AsText(input));
  if (!description) return;
  // No text of the peer may add a section to what is written back.
  const auto written = ParseSessionDescription(WriteSessionDescription(*description, "cname"));
  RONDE_CHECK(!written || written->sections.size() == description->sections.size());
}

}  // namespace ronde
