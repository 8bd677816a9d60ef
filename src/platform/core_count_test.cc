#include "platform/core_count.h"

#include <gtest/gtest.h>

#include "platform/files.h"

namespace ronde {
namespace {

class CpuQuotaTest : public testing::Test {
 protected:
  void WriteFile(const std::string& name, std::string_view content) {
    const std::filesystem::path path = root_.GetPath() / name;
    std::filesystem::create_directories(path.parent_path());
    ASSERT_TRUE(WriteWholeFile(path, content));
  }

  TemporaryDirectory root_;
};

TEST_F(CpuQuotaTest, TakesLowestQuotaOfGroupAndAncestors) {
  WriteFile("system.slice/ronde.service/cpu.max", "max 100000\n");
  EXPECT_EQ(ReadCpuQuota("0::/system.slice/ronde.service\n", root_.GetPath()), std::nullopt);
  WriteFile("system.slice/cpu.max", "250000 100000\n");
  WriteFile("cpu.max", "800000 100000\n");
  EXPECT_EQ(ReadCpuQuota("0::/system.slice/ronde.service\n", root_.GetPath()), 2.5);
}

// A container sees its own group at the root of the mount.
TEST_F(CpuQuotaTest, ReadsVersion1InContainer) {
  WriteFile("cpu,cpuacct/cpu.cfs_period_us", "100000\n");
  WriteFile("cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  constexpr std::string_view kMemberships = "5:cpuset:/a\n4:cpu,cpuacct:/docker/a\n0::/\n";
  EXPECT_EQ(ReadCpuQuota(kMemberships, root_.GetPath()), std::nullopt);
  WriteFile("cpu,cpuacct/cpu.cfs_quota_us", "50000\n");
  EXPECT_EQ(ReadCpuQuota(kMemberships, root_.GetPath()), 0.5);
}

}  // namespace
}  // namespace ronde
