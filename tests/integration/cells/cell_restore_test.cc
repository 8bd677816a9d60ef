// The completion of a restore in a deployment of cells.

#include <boost/json/serialize.hpp>

#include "tests/integration/cells/cell_test_support.h"

namespace ronde::tools {
namespace {

using CellRestoreTest = CellTest;

TEST_F(CellRestoreTest, RequestRunsInTheCellOfItsNodes) {
  RestoreBackup(cluster_.GetMetadataService(0).TakeSnapshot());
  const std::string mixed_nodes = fmt::format(R"({{"nodes": [0, 1, 2, 3, 4, {}]}})", kUsNode);
  EXPECT_THAT(boost::json::serialize(RequestFrom(kUsNode, "POST", "/v1/cluster/restore", mixed_nodes, 400)),
              testing::HasSubstr("restore each cell"));
  RequestFrom(0, "POST", "/v1/cluster/restore", fmt::format(R"({{"nodes": [{}]}})", kUsNode), 409);
  EXPECT_EQ(RequestFrom(0, "GET", "/v1/cluster").at("is_recording_catalog_complete"), false);
  EXPECT_EQ(
      RequestFrom(kUsNode, "POST", "/v1/cluster/restore", R"({"nodes": [0, 1, 2, 3, 4]})").at("is_complete"),
      true);
  world_.RunFor(2s);
  EXPECT_EQ(RequestFrom(0, "GET", "/v1/cluster").at("is_recording_catalog_complete"), true);
}

}  // namespace
}  // namespace ronde::tools
