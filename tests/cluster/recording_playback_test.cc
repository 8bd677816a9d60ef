#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/json/parse.hpp>
#include <cmath>
#include <sstream>
#include <thread>

#include "platform/child_process.h"
#include "platform/event_loop.h"
#include "platform/files.h"
#include "platform/http_client.h"
#include "server/local_cluster/local_cluster.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;

constexpr TimeDelta kTimeout = 60s;
constexpr TimeDelta kPollInterval = 100ms;

int64_t GetEpoch(const json::value& segment) { return segment.at("epoch").as_int64(); }

// Records two demo participants with the `ronde` command, and reads the result with ffmpeg.
class RecordingPlaybackTest : public testing::Test {
 protected:
  void SetUp() override {
    // With a watchdog, a gap can be shorter than the 0.2 s that the check of its silence excludes.
    Result<std::unique_ptr<LocalCluster>> result =
        LocalCluster::Start({.data_directory = data_directory,
                             .should_kill_watchdogs = true,
                             .ronde_executable = RONDE_EXECUTABLE});
    ASSERT_TRUE(result) << result.GetError().message;
    cluster = *std::move(result);
    ASSERT_TRUE(participants.Start());
    recording_id = RunRecordingCommand({"start", "demo"}).at("recording_id").as_string();
  }

  struct ProcessResult {
    bool has_succeeded = false;
    std::string output;
  };

  ProcessResult RunProcess(const std::vector<std::string>& arguments) {
    const std::filesystem::path log_path = GetPath(fmt::format("command{}.log", ++command_count));
    ChildProcess process(arguments, log_path);
    RONDE_CHECK(process.Start());
    RONDE_CHECK(EventLoop().RunUntil([&] { return !process.IsRunning(); }, kTimeout));
    const bool has_succeeded =
        process.PollUnexpectedExit().value_or("").find("ended with exit code 0.") != std::string::npos;
    return {has_succeeded, *ReadWholeFile(log_path, 64 << 20)};
  }

  // Returns the output of a command that must succeed.
  std::string RunCommand(const std::vector<std::string>& arguments) {
    ProcessResult result = RunProcess(arguments);
    EXPECT_TRUE(result.has_succeeded) << testing::PrintToString(arguments) << "\n" << result.output;
    return std::move(result.output);
  }

  json::value RunRecordingCommand(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), {RONDE_EXECUTABLE, "recording"});
    arguments.insert(arguments.end(), {"--json", "--data-directory", data_directory});
    return json::parse(RunCommand(arguments));
  }

  std::string GetPath(std::string_view name) const { return directory.GetPath() / name; }

  // Returns null if the node does not answer.
  json::value GetTimeline(int node_index) {
    EventLoop loop;
    const auto response = HttpClient(loop).SendRequestAndWait(
        cluster->GetHttpAddresses()[node_index],
        {"GET", "/v1/recordings/" + recording_id, "Bearer " + cluster->GetKeys().api_key}, 10s);
    return response && response->status == 200 ? json::parse(response->body) : nullptr;
  }

  // Waits for 5 s of segments with an epoch of at least `min_epoch`. A slow encoder writes very short ones.
  json::value WaitForSegments(int node_index, int64_t min_epoch) {
    json::value timeline;
    const auto has_segments = [&] {
      std::this_thread::sleep_for(kPollInterval);
      timeline = GetTimeline(node_index);
      if (timeline.is_null()) return false;
      TimeDelta duration{};
      for (const json::value& segment : timeline.at("segments").as_array()) {
        if (GetEpoch(segment) >= min_epoch)
          duration += TimeDelta(segment.at("end_us").as_int64() - segment.at("start_us").as_int64());
      }
      return duration >= 5s;
    };
    RONDE_CHECK(EventLoop().RunUntil(has_segments, kTimeout));
    return timeline;
  }

  // `stream` is "v" or "a". Returns seconds.
  std::vector<double> ReadPacketTimes(const std::string& path, const std::string& stream) {
    std::istringstream lines(RunCommand({"ffprobe", "-v", "error", "-select_streams", stream, "-show_entries",
                                         "packet=pts_time", "-of", "default=nw=1:nk=1", path}));
    return {std::istream_iterator<double>(lines), {}};
  }

  // Returns the mean square of the decoded samples in the interval, relative to full scale.
  double MeasureAudioPower(const std::string& path, double start_s, double end_s) {
    const std::string samples = RunCommand({"ffmpeg", "-v", "error", "-i", path, "-vn", "-af",
                                            fmt::format("atrim={}:{}", start_s, end_s), "-f", "s8", "-"});
    double energy = 0;
    for (const char sample : samples) energy += std::pow(static_cast<int8_t>(sample) / 128.0, 2);
    return energy / static_cast<double>(samples.size());
  }

  const TemporaryDirectory directory;
  const std::string data_directory = GetPath("data");
  std::unique_ptr<LocalCluster> cluster;
  ChildProcess participants{{RONDE_EXECUTABLE, "call", "join", "--publish-demo", "--count", "2",
                             "--data-directory", data_directory},
                            GetPath("participants.log")};
  std::string recording_id;
  int command_count = 0;
};

TEST_F(RecordingPlaybackTest, PlaysWhileRecordingAndExportsWithTwoNodesDown) {
  WaitForSegments(0, 0);
  const std::string playlist_url = fmt::format("http://{}/v1/recordings/{}/hls/live.m3u8",
                                               cluster->GetHttpAddresses()[0].ToString(), recording_id);
  EXPECT_EQ(RunCommand({"ffmpeg", "-v", "error", "-headers",
                        fmt::format("Authorization: Bearer {}\r\n", cluster->GetKeys().api_key),
                        "-live_start_index", "0", "-i", playlist_url, "-t", "3", "-f", "null", "-"}),
            "");

  const json::value initial_timeline = WaitForSegments(0, 0);
  const auto writer_index = initial_timeline.at("writer_node").to_number<int>();
  const int64_t next_epoch = GetEpoch(initial_timeline.at("segments").as_array().back()) + 1;
  cluster->KillNode(writer_index);
  const json::value resumed_timeline = WaitForSegments(writer_index == 0 ? 1 : 0, next_epoch);
  EXPECT_EQ(RunRecordingCommand({"stop", recording_id}).at("state"), "stopped");
  cluster->KillNode(resumed_timeline.at_pointer("/replicas/0").to_number<int>());
  const std::string path = GetPath("call.mp4");
  const json::value timeline = RunRecordingCommand({"export", recording_id, "--output", path});
  EXPECT_EQ(RunCommand({"ffmpeg", "-v", "error", "-xerror", "-i", path, "-f", "null", "-"}), "");

  const json::array& segments = timeline.at("segments").as_array();
  const json::array& gaps = timeline.at("gaps").as_array();
  const int64_t origin_us =
      std::min(segments.front().at("start_us").as_int64(), gaps.front().at("start_us").as_int64());
  const auto get_seconds = [&](const json::value& entry, std::string_view key) {
    return ToSeconds(TimeDelta(entry.at(key).as_int64() - origin_us));
  };
  const std::vector<double> video_times = ReadPacketTimes(path, "v");
  const std::vector<double> audio_times = ReadPacketTimes(path, "a");
  EXPECT_EQ(std::ranges::adjacent_find(video_times, std::greater_equal()), video_times.end());
  for (size_t index = 0; index < audio_times.size(); ++index)
    ASSERT_NEAR(audio_times[index], 0.02 * index, 1e-6);
  for (const json::value& segment : segments) {
    const double start_s = get_seconds(segment, "start_us");
    EXPECT_THAT(video_times, testing::Contains(testing::DoubleNear(start_s, 0.08)));
  }
  const double end_s = std::max(get_seconds(segments.back(), "end_us"), get_seconds(gaps.back(), "end_us"));
  EXPECT_NEAR(audio_times.back(), end_s, 0.2);

  // A slow start has a gap too. That of the kill ends at the next writer's first segment.
  const auto* const resumed_segment = std::ranges::lower_bound(segments, next_epoch, {}, GetEpoch);
  ASSERT_NE(resumed_segment, segments.end());
  const auto* const gap = std::ranges::find(gaps, resumed_segment->at("start_us"),
                                            [](const json::value& entry) { return entry.at("end_us"); });
  ASSERT_NE(gap, gaps.end()) << timeline;
  EXPECT_EQ(gap->at("reason"), "writer_failed");
  const double gap_start_s = get_seconds(*gap, "start_us");
  const double gap_end_s = get_seconds(*gap, "end_us");
  EXPECT_GT(MeasureAudioPower(path, 0, gap_start_s), 1e-3) << timeline;
  EXPECT_GT(MeasureAudioPower(path, gap_end_s, end_s), 1e-3) << timeline;
  // Speech continues through the gap, unless the writer's node was the speakers' edge.
  const auto marks_gap = [&](const json::value& entry) {
    return get_seconds(entry, "start_us") <= gap_start_s && get_seconds(entry, "end_us") >= gap_end_s &&
           entry.at("edge_node") == writer_index;
  };
  EXPECT_TRUE(std::ranges::any_of(timeline.at("speech_gaps").as_array(), marks_gap) ||
              MeasureAudioPower(path, gap_start_s, gap_end_s) > 1e-3)
      << timeline;

  const std::string track_directory = GetPath("new/tracks");
  RunRecordingCommand({"export", recording_id, "--tracks", track_directory});
  double track_power = 0;
  for (const std::filesystem::path& track_path : std::filesystem::directory_iterator(track_directory)) {
    EXPECT_EQ(ReadPacketTimes(track_path, "a"), audio_times) << track_path;
    track_power += MeasureAudioPower(track_path, 0, end_s);
  }
  EXPECT_NEAR(track_power / MeasureAudioPower(path, 0, end_s), 1, 0.1);
  EXPECT_FALSE(RunProcess({RONDE_EXECUTABLE, "recording", "export", recording_id, "--tracks", track_directory,
                           "--data-directory", data_directory})
                   .has_succeeded);

  // Repair restores three copies on the three remaining nodes, after which verification succeeds.
  EXPECT_TRUE(EventLoop().RunUntil(
      [&] {
        return RunProcess({RONDE_EXECUTABLE, "recording", "verify", recording_id, "--data-directory",
                           data_directory})
            .has_succeeded;
      },
      kTimeout));
  RunRecordingCommand({"delete", recording_id});
  EXPECT_THAT(RunRecordingCommand({"list"}).as_array(), testing::IsEmpty());
}

}  // namespace
}  // namespace ronde::tools
