#include "tools/history/history_file.h"

#include <gtest/gtest.h>

#include <sstream>

namespace ronde::tools {
namespace {

std::string WriteExampleHistory() {
  RunHistory history(RunPlan{.clients = {{.kind = ClientKind::kRoom}, {}}}, RunMode::kSimulate);
  history.clients[1].received_frames.push_back({.exit_time = 5ms, .frame_number = 7});
  history.clients[1].CountReceivedPackets(2500ms, 3);
  history.recordings.push_back({.recording_id = "standup-1"});
  history.usage.metadata_samples.push_back({.key_count = 9});
  std::ostringstream output;
  EXPECT_TRUE(WriteHistory(history, output));
  return output.str();
}

Result<RunHistory> ReadFromString(const std::string& text) {
  std::istringstream input(text);
  return ReadHistory(input);
}

TEST(HistoryFileTest, RoundTrips) {
  const RunHistory history = *ReadFromString(WriteExampleHistory());
  EXPECT_EQ(history.mode, RunMode::kSimulate);
  EXPECT_EQ(history.plan.clients[0].kind, ClientKind::kRoom);
  EXPECT_EQ(history.clients.at(1).received_frames.at(0).frame_number, 7);
  EXPECT_EQ(history.clients[1].received_packet_counts, (std::vector<uint32_t>{0, 0, 3}));
  EXPECT_EQ(history.recordings.at(0).recording_id, "standup-1");
  EXPECT_EQ(history.usage.metadata_samples.at(0).key_count, 9);
}

TEST(HistoryFileTest, RejectsEveryTruncationAndFlippedByte) {
  const std::string text = WriteExampleHistory();
  for (size_t offset = 0; offset < text.size(); ++offset) {
    EXPECT_FALSE(ReadFromString(text.substr(0, offset))) << offset;
    std::string corrupt_text = text;
    corrupt_text[offset] ^= 0x40;
    EXPECT_FALSE(ReadFromString(corrupt_text)) << offset;
  }
}

}  // namespace
}  // namespace ronde::tools
