#include "platform/directory_disk.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <optional>
#include <thread>

#include "platform/fault_injector.h"
#include "platform/files.h"

namespace {

std::atomic<bool> is_sync_slow = false;
std::atomic<int> slow_sync_count = 0;
std::atomic<bool> is_sync_blocked = false;
std::atomic<int> sync_count = 0;

}  // namespace

// Replaces the C library's function in this test program.
// NOLINTNEXTLINE(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int descriptor) {
  ++sync_count;
  sync_count.notify_all();
  is_sync_blocked.wait(true);
  if (is_sync_slow) {
    ++slow_sync_count;
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

namespace ronde {
namespace {

class DirectoryDiskTest : public ::testing::Test {
 protected:
  // Calls a method of the disk and returns the argument of its callback.
  template <typename T = std::monostate, typename Method, typename... Arguments>
  Result<T> CallAndWait(Method method, const Arguments&... arguments) {
    std::optional<Result<T>> result;
    std::invoke(method, disk, arguments..., [&](Result<T> value) { result = std::move(value); });
    RONDE_CHECK(loop.RunUntil([&] { return result.has_value(); }, 60s));
    return *std::move(result);
  }

  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "nested/disk";
  EventLoop loop;
  std::unique_ptr<Disk> disk = *OpenDirectoryDisk(loop, path);
};

TEST_F(DirectoryDiskTest, KeepsWritesInOrderAndAcrossReopening) {
  for (uint8_t index = 0; index < 3; ++index)
    disk->WriteFile("a", index, Bytes(2, index), [](const Status&) {});
  ASSERT_TRUE(CallAndWait(&Disk::SyncFile, "a"));
  disk.reset();
  disk = *OpenDirectoryDisk(loop, path);
  EXPECT_EQ(*CallAndWait<Bytes>(&Disk::ReadFile, "a", 1, 100), (Bytes{1, 2, 2}));
  EXPECT_EQ(*CallAndWait<Bytes>(&Disk::ReadFile, "a", 50, 100), Bytes());
}

TEST_F(DirectoryDiskTest, DestructionCompletesQueuedWritesAndSkipsQueuedSyncs) {
  constexpr int kWriteCount = 100;
  is_sync_slow = true;
  for (int index = 0; index < kWriteCount; ++index) {
    disk->WriteFile("a", index, Bytes(1), [](const Status&) {});
    disk->SyncFile("a", [](const Status&) {});
  }
  disk.reset();
  is_sync_slow = false;
  EXPECT_LT(slow_sync_count.exchange(0), kWriteCount);
  EXPECT_EQ(std::filesystem::file_size(path / "a"), kWriteCount);
}

TEST_F(DirectoryDiskTest, BlockedSyncDelaysNoReadAndOneSyncServesTheQueuedRequests) {
  constexpr int kWriteCount = 20;
  sync_count = 0;
  is_sync_blocked = true;
  int synced_count = 0;
  for (int index = 0; index < kWriteCount; ++index) {
    disk->WriteFile("a", index, Bytes(1), [](const Status&) {});
    disk->SyncFile("a", [&](const Status& status) { synced_count += status ? 1 : 0; });
    sync_count.wait(0);
  }
  size_t read_size = 0;
  disk->ReadFile("a", 0, 100, [&](const Result<Bytes>& data) { read_size = data->size(); });
  EXPECT_TRUE(loop.RunUntil([&] { return read_size == kWriteCount; }, 30s));
  EXPECT_EQ(synced_count, 0);
  is_sync_blocked = false;
  is_sync_blocked.notify_all();
  EXPECT_TRUE(loop.RunUntil([&] { return synced_count == kWriteCount; }, 60s));
  EXPECT_EQ(sync_count, 2);
}

TEST_F(DirectoryDiskTest, SyncsAFileAgainOnlyAfterAChange) {
  sync_count = 0;
  const auto count_syncs = [&] {
    EXPECT_TRUE(CallAndWait(&Disk::SyncFile, "a"));
    return sync_count.exchange(0);
  };
  ASSERT_TRUE(CallAndWait(&Disk::WriteFile, "a", 0, Bytes(8)));
  EXPECT_EQ(count_syncs(), 1);
  EXPECT_EQ(count_syncs(), 0);
  ASSERT_TRUE(CallAndWait(&Disk::WriteFile, "a", 8, Bytes(8)));
  EXPECT_EQ(count_syncs(), 1);
  ASSERT_TRUE(CallAndWait(&Disk::DiscardRange, "a", 0, 8));
  EXPECT_EQ(count_syncs(), 1);
  disk.reset();
  disk = *OpenDirectoryDisk(loop, path);
  EXPECT_EQ(count_syncs(), 1);
  ASSERT_TRUE(CallAndWait(&Disk::RemoveFile, "a"));
  EXPECT_EQ(CallAndWait(&Disk::SyncFile, "a").GetError().code, ErrorCode::kNotFound);
}

TEST_F(DirectoryDiskTest, ListReflectsEarlierOperations) {
  for (const char* name : {"c", "b", "a"}) disk->WriteFile(name, 0, Bytes(7), [](const Status&) {});
  disk->RemoveFile("b", [](const Status&) {});
  const std::vector<FileInfo> files = *CallAndWait<std::vector<FileInfo>>(&Disk::ListFiles);
  ASSERT_EQ(files.size(), 2);
  EXPECT_EQ(files[0].name + files[1].name, "ac");
  EXPECT_EQ(files[0].size, 7);
}

TEST_F(DirectoryDiskTest, ReportsMissingFileAndInvalidName) {
  EXPECT_EQ(CallAndWait<Bytes>(&Disk::ReadFile, "absent", 0, 1).GetError().code, ErrorCode::kNotFound);
  EXPECT_EQ(CallAndWait(&Disk::WriteFile, "../outside", 0, Bytes(1)).GetError().code,
            ErrorCode::kInvalidArgument);
}

// The null device accepts writes, and fails fdatasync with EINVAL.
TEST_F(DirectoryDiskTest, ReportsFailureOfFdatasync) {
  std::filesystem::create_symlink("/dev/null", path / "a");
  ASSERT_TRUE(CallAndWait(&Disk::WriteFile, "a", 0, Bytes{1}));
  EXPECT_FALSE(CallAndWait(&Disk::SyncFile, "a"));
  EXPECT_FALSE(CallAndWait(&Disk::SyncFile, "a"));
}

TEST_F(DirectoryDiskTest, RefusesSecondUserOfDirectory) {
  EXPECT_EQ(OpenDirectoryDisk(loop, path).GetError().code, ErrorCode::kConflict);
}

TEST_F(DirectoryDiskTest, InjectedFullDiskRefusesWritesAndServesReads) {
  ASSERT_TRUE(CallAndWait(&Disk::WriteFile, "a", 0, Bytes{1}));
  const std::filesystem::path fault_file = directory.GetPath() / "faults.toml";
  ASSERT_TRUE(WriteWholeFile(fault_file, FormatFaultSettings({.is_disk_full = true})));
  const auto injector = *FaultInjector::Start(loop, fault_file);
  disk = injector->WrapDisk(std::move(disk));
  EXPECT_EQ(CallAndWait(&Disk::WriteFile, "a", 0, Bytes{2}).GetError().code, ErrorCode::kResourceExhausted);
  EXPECT_EQ(*CallAndWait<Bytes>(&Disk::ReadFile, "a", 0, 1), Bytes{1});
}

}  // namespace
}  // namespace ronde
