// What an operator sees of the fault of one cell, or of the directory.

#include "tests/integration/cells/cell_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;
using testing::HasSubstr;

class CellHealthTest : public CellTest {
 protected:
  std::string ScrapeMetrics(int node_index) {
    api_node_index_ = node_index;
    return SendRequest({"GET", "/metrics", "Bearer " + cluster_.GetEndpoints().keys.api_key}).body;
  }
};

TEST_F(CellHealthTest, NamesTheCellWhoseEtcdIsDown) {
  cluster_.GetMetadataService(2).SetAvailable(false);
  world_.RunFor(5s);
  const json::value status = RequestFrom(0, "GET", "/v1/cluster");
  std::map<std::string, bool> reachability;
  for (const json::value& cell : status.at("cells").as_array())
    reachability[cell.at("name").as_string().c_str()] = cell.at("is_metadata_store_reachable").as_bool();
  EXPECT_EQ(reachability,
            (std::map<std::string, bool>{{"asia-0", true}, {"eu-0", true}, {"eu-1", true}, {"us-0", false}}));
  EXPECT_THAT(ScrapeMetrics(kUsNode), testing::ContainsRegex("ronde_node_info.*cell=\"us-0\""));
}

TEST_F(CellHealthTest, CountsTheErrorsOfTheDirectoryWhileNoCallStarts) {
  EXPECT_THAT(ScrapeMetrics(kUsNode + 1), HasSubstr("\nronde_directory_errors_total 0\n"));
  world_.RunFor(15s);
  cluster_.SetDirectoryKilled(true);
  for (int error_count = 0; error_count < 3; ++error_count) {
    EXPECT_THAT(ScrapeMetrics(kUsNode + 1),
                HasSubstr(fmt::format("\nronde_directory_errors_total {}\n", error_count)));
    world_.RunFor(15s);
  }
}

}  // namespace
}  // namespace ronde::tools
