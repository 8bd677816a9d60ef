// A SIP message with its stream framing and its session description. Sofia-SIP is not instrumented.

#include "fuzz_input.h"
#include "rtc/sip/sip_message.h"
#include "rtc/sip/sip_sdp.h"

namespace ronde {

void RunFuzzInput(ByteView input) {
  const std::string_view text = AsText(input);
  if (const Result<size_t> size = MeasureSipMessage(text)) RONDE_CHECK(*size <= text.size());
  const Result<SipMessage> message = SipMessage::Parse(text, {});
  if (message && message->IsRequest())
    RONDE_CHECK(!CreateSipResponse(*message, 200, "tag").ToString().empty());
  if (const Result<SipDescription> description = ParseSipDescription(message ? message->body : text))
    RONDE_CHECK(!WriteSipDescription(*description, {}).empty());
}

}  // namespace ronde
