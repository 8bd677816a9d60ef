#include "call/signalling/client_messages.h"
#include "fuzz_input.h"
#include "gateway/whip/join_request.h"

namespace ronde {

// The first line is the query parameter `rids`, and the remainder is the offer.
void RunFuzzInput(ByteView input) {
  const std::string_view text = AsText(input);
  const std::string_view rids = text.substr(0, text.find('\n'));
  const std::string offer(text.substr(rids.size()));
  for (const Result<std::string>& join_message :
       {CreateWhipJoinMessage({.query_parameters = {{"rids", std::string(rids)}}, .body = offer}),
        CreateWhepJoinMessage({.body = offer})}) {
    const Result<ClientMessage> message =
        join_message ? ParseClientMessage(*join_message) : join_message.GetError();
    RONDE_CHECK(message || !message.GetError().message.empty());
  }
}

}  // namespace ronde
