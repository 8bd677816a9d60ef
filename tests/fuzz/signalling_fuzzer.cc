#include "fuzz_input.h"
#include "signalling/client_messages.h"

namespace ronde {

void RunFuzzInput(ByteView input) {
  const Result<ClientMessage> message = ParseClientMessage(AsText(input));
  RONDE_CHECK(message || !message.GetError().message.empty());
}

}  // namespace ronde
