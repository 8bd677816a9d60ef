#include "server/transport_threads/core_partition.h"

#include <gmock/gmock.h>

namespace ronde {
namespace {

using testing::ElementsAre;

std::vector<int> ListPart(const std::vector<int>& core_list, int part_index, int part_count) {
  cpu_set_t cores{};
  for (const int core : core_list) CPU_SET(core, &cores);
  const cpu_set_t part = SelectCorePart(cores, part_index, part_count);
  std::vector<int> part_list;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &part)) part_list.push_back(core);
  }
  return part_list;
}

TEST(CorePartitionTest, PartsAreDisjointAndCoverTheCores) {
  EXPECT_THAT(ListPart({2, 3, 8, 9, 40}, 0, 2), ElementsAre(2, 8, 40));
  EXPECT_THAT(ListPart({2, 3, 8, 9, 40}, 1, 2), ElementsAre(3, 9));
}

TEST(CorePartitionTest, MorePartsThanCoresShareAll) {
  EXPECT_THAT(ListPart({4, 5}, 2, 3), ElementsAre(4, 5));
}

}  // namespace
}  // namespace ronde
