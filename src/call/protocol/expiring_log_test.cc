#include "call/protocol/expiring_log.h"

#include <gmock/gmock.h>

#include "testing/simulated_io/simulated_world.h"

namespace ronde {
namespace {

using ::testing::ElementsAre;

class ExpiringLogTest : public testing::Test {
 protected:
  std::vector<std::string> ReopenLog() {
    records_.clear();
    log_.emplace(host_, host_.GetDisk(), ".log", 1 << 20,
                 [this](ByteView data) { records_.emplace_back(AsText(data)); });
    world_.RunFor(1s);
    EXPECT_FALSE(log_->IsLoading());
    return records_;
  }
  void AppendRecord(std::string_view text, TimeDelta lifetime) {
    log_->AppendRecord(Bytes(text.begin(), text.end()), host_.GetWallTime() + lifetime);
    world_.RunFor(1s);
  }
  std::vector<FileInfo> ListFiles() {
    std::vector<FileInfo> files;
    host_.GetDisk().ListFiles([&](const Result<std::vector<FileInfo>>& result) { files = *result; });
    world_.RunFor(1s);
    return files;
  }

  simulation::SimulatedWorld world_;
  simulation::SimulatedHost& host_ = world_.AddHost();
  std::optional<ExpiringLog> log_;
  std::vector<std::string> records_;
};

TEST_F(ExpiringLogTest, KeepsRecordsUntilTheyExpire) {
  ReopenLog();
  AppendRecord("short", 1min);
  AppendRecord("long", 1h);
  EXPECT_THAT(ReopenLog(), ElementsAre("short", "long"));
  world_.RunFor(30min);
  EXPECT_THAT(ReopenLog(), ElementsAre("long"));
  world_.RunFor(45min);
  EXPECT_THAT(ListFiles(), testing::IsEmpty());
}

TEST_F(ExpiringLogTest, WritesItsWaitingRecordsWhenItIsDestroyed) {
  ReopenLog();
  std::vector<std::string> expected_records;
  // The first record is waiting, in flight or synced when the second arrives.
  for (const TimeDelta delay : {0ms, 5ms, 15ms, 100ms}) {
    host_.GetDisk().SetLatency(10ms);
    log_->AppendRecord({'a'}, host_.GetWallTime() + 1h);
    world_.RunFor(delay);
    log_->AppendRecord({'b'}, host_.GetWallTime() + 1h);
    expected_records.insert(expected_records.end(), {"a", "b"});
    EXPECT_EQ(ReopenLog(), expected_records);
  }
}

TEST_F(ExpiringLogTest, SkipsDamagedBatchAndTornEnd) {
  ReopenLog();
  AppendRecord("damaged", 1h);
  AppendRecord("intact", 1h);
  const FileInfo file = ListFiles().at(0);
  host_.GetDisk().WriteFile(file.name, 12, Bytes(4, 0xff), [](const Status&) {});
  host_.GetDisk().WriteFile(file.name, file.size, Bytes(20, 0x7f), [](const Status&) {});
  world_.RunFor(1s);
  EXPECT_THAT(ReopenLog(), ElementsAre("intact"));
}

TEST_F(ExpiringLogTest, DropsOldestRecordsBeyondItsSize) {
  ReopenLog();
  for (const char letter : {'a', 'b', 'c', 'd'}) AppendRecord(std::string(400 << 10, letter), 1h);
  std::string letters;
  for (const std::string& record : ReopenLog()) letters += record.front();
  EXPECT_EQ(letters, "cd");
}

}  // namespace
}  // namespace ronde
