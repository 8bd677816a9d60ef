#include "server/local_cluster/disk_faults.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "platform/files.h"

namespace ronde {
namespace {

TEST(DiskFaultsTest, CorruptsLargeFilesAndRestoresSnapshot) {
  const TemporaryDirectory disk;
  const TemporaryDirectory snapshot;
  const std::string content(5000, 'x');
  ASSERT_TRUE(WriteWholeFile(disk.GetPath() / "large", content));
  ASSERT_TRUE(ReplaceDirectory(snapshot.GetPath(), disk.GetPath()));
  ASSERT_TRUE(WriteWholeFile(disk.GetPath() / "small", "x"));

  EXPECT_EQ(*CorruptFiles(disk.GetPath(), 1), 1);
  EXPECT_EQ(std::ranges::count(*ReadWholeFile(disk.GetPath() / "large"), 'x'), 5000 - 8);

  ASSERT_TRUE(ReplaceDirectory(disk.GetPath(), snapshot.GetPath()));
  EXPECT_EQ(*ReadWholeFile(disk.GetPath() / "large"), content);
  EXPECT_FALSE(std::filesystem::exists(disk.GetPath() / "small"));
}

}  // namespace
}  // namespace ronde
