#include "cluster/membership/node_directory.h"

#include <gtest/gtest.h>

#include "cluster/membership/membership_keys.h"

namespace ronde {
namespace {

// The test delivers the watch events, so it can include those of a restored store.
class NodeDirectoryTest : public testing::Test, public MetadataStore {
 protected:
  void ExecuteTransaction(MetadataTransaction, Callback) override { FAIL() << "a directory only watches"; }
  Registration WatchPrefix(std::string, std::function<void(const MetadataChanges&)> callback) override {
    deliver_changes_ = std::move(callback);
    return {};
  }

  static MetadataEntry MakeEntry(uint32_t node_id, Revision revision, uint32_t cluster_generation = 0) {
    return {GetNodeKey(NodeId{node_id}), EncodeNodeRecord({{NodeId{node_id}}}, cluster_generation), revision};
  }
  static NodeIdentity GetIdentity(const MetadataEntry& entry) { return DecodeNodeRecord(entry)->identity; }

  std::function<void(const MetadataChanges&)> deliver_changes_;
  std::vector<NodeIdentity> revoked_nodes_;
  NodeDirectory directory_{*this,
                           {[](const NodeRecord&) {},
                            [this](const NodeIdentity& node) { revoked_nodes_.push_back(node); }, [] {}}};
};

TEST_F(NodeDirectoryTest, RevokesNodesThatSnapshotOmitsOrReplaces) {
  deliver_changes_({true, 7, {MakeEntry(0, 5), MakeEntry(1, 6), MakeEntry(2, 7)}});
  deliver_changes_({true, 9, {MakeEntry(0, 5), MakeEntry(2, 9)}});
  EXPECT_EQ(revoked_nodes_, (std::vector{GetIdentity(MakeEntry(1, 6)), GetIdentity(MakeEntry(2, 7))}));
  EXPECT_EQ(directory_.GetNodes().size(), 2);
}

TEST_F(NodeDirectoryTest, IgnoresRestoredStoreUntilGenerationIsRaised) {
  deliver_changes_({true, 100, {MakeEntry(0, 90)}});
  deliver_changes_({true, 10, {MakeEntry(1, 5)}});
  EXPECT_TRUE(directory_.IsLive(GetIdentity(MakeEntry(0, 90))));
  EXPECT_TRUE(directory_.IsRevoked(GetIdentity(MakeEntry(1, 5))));

  deliver_changes_(
      {true, 12, {{std::string(kClusterGenerationKey), "1", 11}, MakeEntry(1, 5), MakeEntry(2, 12, 1)}});
  EXPECT_TRUE(directory_.IsRevoked(GetIdentity(MakeEntry(0, 90))));
  ASSERT_EQ(directory_.GetNodes().size(), 1);
  EXPECT_EQ(directory_.GetNodes()[0].identity, GetIdentity(MakeEntry(2, 12, 1)));
}

TEST_F(NodeDirectoryTest, TreatsMalformedRecordAsAbsent) {
  deliver_changes_({true, 5, {MakeEntry(0, 5)}});
  deliver_changes_({false, 6, {{GetNodeKey(NodeId{0}), "malformed", 6}}});
  EXPECT_TRUE(directory_.GetNodes().empty());
}

TEST_F(NodeDirectoryTest, DoesNotRevokeNodeWhoseRecordHasUnknownVersionUntilItsKeyIsDeleted) {
  MetadataEntry entry = MakeEntry(0, 6);
  const NodeIdentity node = GetIdentity(entry);
  entry.value.front() = 99;
  deliver_changes_({true, 5, {MakeEntry(0, 5)}});
  deliver_changes_({false, 6, {entry}});
  EXPECT_TRUE(directory_.IsRevoked(GetIdentity(MakeEntry(0, 5))));
  EXPECT_FALSE(directory_.IsRevoked(node));
  deliver_changes_({true, 7, {entry}});
  EXPECT_FALSE(directory_.IsRevoked(node));
  deliver_changes_({false, 8, {}, {entry.key}});
  EXPECT_TRUE(directory_.IsRevoked(node));
}

}  // namespace
}  // namespace ronde
