#include "call/signalling/client_messages.h"
#include "fuzz_input.h"

namespace ronde {

void RunFuzzInput(ByteView input) {
  const Result<ClientMessage> message = ParseClientMessage(AsText(input));
  RONDE_CHECK(message || !message.GetError().message.empty());
}

}  // namespace ronde
