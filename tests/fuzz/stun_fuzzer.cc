#include "fuzz_input.h"
#include "rtc/ice/datagram_kind.h"
#include "rtc/ice/stun_message.h"

namespace ronde {

void RunFuzzInput(ByteView input) {
  ClassifyDatagram(input);
  // The same bytes as the attributes of a binding request.
  Bytes request;
  AppendBigEndian<uint32_t>(request, 0x0001'0000 | input.size());
  AppendBigEndian<uint32_t>(request, 0x2112'a442);
  request.resize(request.size() + sizeof(StunTransactionId));
  AppendBytes(request, input);
  for (const Bytes& datagram : {Bytes(input.begin(), input.end()), request}) {
    if (const std::optional<StunMessage> message = StunMessage::Parse(datagram))
      RONDE_CHECK(!message->VerifyIntegrity("password"));
  }
}

}  // namespace ronde
