#include "fuzz_input.h"
#include "gateway/whip/join_request.h"

namespace ronde {

// The first line is the query parameter `rids`, and the remainder is the offer.
void RunFuzzInput(ByteView input) {
  const std::string_view text = AsText(input);
  const std::string_view rids = text.substr(0, text.find('\n'));
  const std::string offer(text.substr(rids.size()));
  for (const Result<JoinRequest>& join :
       {CreateWhipJoinRequest({.query_parameters = {{"rids", std::string(rids)}}, .body = offer}),
        CreateWhepJoinRequest({.body = offer})}) {
    RONDE_CHECK(join ? join->sources.size() <= 2 : !join.GetError().message.empty());
  }
}

}  // namespace ronde
