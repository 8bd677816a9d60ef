#include "call/protocol/call_state.h"

#include <gtest/gtest.h>

#include <set>

namespace ronde {
namespace {

TEST(CallStateTest, GivesEachCallAndNodeItsOwnAudioStream) {
  std::set<StreamId> stream_ids;
  for (int call_number = 0; call_number < 2000; ++call_number) {
    for (uint32_t node_index = 0; node_index < 50; ++node_index) {
      const StreamLocation location =
          GetAudioLocation(std::to_string(call_number), {NodeId{node_index}, Incarnation{1}});
      ASSERT_TRUE(stream_ids.insert(location.stream_id).second)
          << "call_id=" << call_number << " node_id=" << node_index;
    }
  }
}

}  // namespace
}  // namespace ronde
