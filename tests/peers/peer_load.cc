// Sends one scenario's load to a running server, and prints the server's cost as one line of JSON.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <boost/json/object.hpp>
#include <boost/json/serialize.hpp>
#include <fstream>
#include <list>
#include <thread>

#include "base/auth/tokens.h"
#include "load_client.h"
#include "platform/system_client_network.h"
#include "server/configuration/process_config.h"

namespace ronde::tools {
namespace {

constexpr int kMeetingSize = 6;
// Ronde forwards the three loudest speakers, so with more the servers would not send the same packets.
constexpr int kSpeakerCount = 3;
constexpr VideoFormat kMeetingFormat{640, 360, 30, 1, DataRate::FromKbps(500)};
constexpr VideoFormat kBroadcastFormat{1280, 720, 30, 1, DataRate::FromKbps(1500)};
// In the scenario `pipeline`, four browsers with one speaker meet, and one such call in seven has a room.
// That is one composite per 29 participants, as in workloads/peak_mix_software.toml.
constexpr int kPipelineBrowserCount = 4;
constexpr int kCallsPerRoom = 7;
constexpr TimeDelta kFootageDuration = 20s;
constexpr TimeDelta kJoinInterval = 2ms;
constexpr TimeDelta kWarmupDuration = 4s;
constexpr TimeDelta kDrainDuration = 500ms;

struct Options {
  uint16_t port = 0;
  pid_t process_id = 0;
  std::string key_file;
  std::string scenario;
  int size = 0;
  int duration_s = 10;
  size_t thread_count = 1;
  std::vector<std::filesystem::path> clip_paths;
};

Result<std::vector<EncodedClip>> EncodeFootage(const Options& options) {
  std::vector<EncodedClip> footage;
  for (const std::filesystem::path& path : options.clip_paths) {
    const Result<Clip> clip = LoadClip(path);
    Result<EncodedClip> frames =
        clip ? EncodeClip(*clip, SourceKind::kCamera, Codec::kVp8, kMeetingFormat, kFootageDuration)
             : clip.GetError();
    if (!frames) return frames.GetError();
    footage.push_back(*std::move(frames));
  }
  if (footage.empty() && options.scenario == "pipeline")
    return Error{ErrorCode::kInvalidArgument, "--scenario=pipeline needs at least one clip"};
  return footage;
}

std::vector<LoadMember> ListPipelineMembers(int room_count, const std::vector<EncodedClip>& footage) {
  std::vector<LoadMember> members;
  for (int call_index = 0; call_index < room_count * kCallsPerRoom; ++call_index) {
    const bool has_room = call_index % kCallsPerRoom == 0;
    const LoadMember room{.call_id = fmt::format("meeting-{}", call_index),
                          .call_size = kPipelineBrowserCount + (has_room ? 1 : 0),
                          .video_slot_count = 1,
                          .audio_slot_count = 1,
                          .is_room = true};
    for (int index = 0; index < kPipelineBrowserCount; ++index) {
      members.push_back({.call_id = room.call_id,
                         .call_size = room.call_size,
                         .camera = kMeetingFormat,
                         .has_microphone = index == 0,
                         .video_slot_count = kPipelineBrowserCount - 1,
                         .audio_slot_count = kSpeakerCount,
                         .footage = &footage[members.size() % footage.size()],
                         .has_room = has_room});
    }
    if (has_room) members.push_back(room);
  }
  return members;
}

std::vector<LoadMember> ListMembers(const Options& options, const std::vector<EncodedClip>& footage,
                                    const std::string& token_key) {
  std::vector<LoadMember> members;
  if (options.scenario == "pipeline") {
    members = ListPipelineMembers(options.size, footage);
  } else if (options.scenario == "broadcast") {
    members.assign(options.size + 1,
                   {.call_id = "broadcast", .call_size = options.size + 1, .video_slot_count = 1});
    members.front().camera = kBroadcastFormat;
  } else {
    for (int index = 0; index < options.size * kMeetingSize; ++index) {
      members.push_back({.call_id = fmt::format("meeting-{}", index / kMeetingSize),
                         .call_size = kMeetingSize,
                         .camera = kMeetingFormat,
                         .has_microphone = index % kMeetingSize < kSpeakerCount,
                         .video_slot_count = kMeetingSize - 1,
                         .audio_slot_count = kSpeakerCount});
    }
  }
  const WallTime expiry_time = std::chrono::floor<TimeDelta>(std::chrono::system_clock::now()) + 1h;
  for (size_t index = 0; index < members.size(); ++index) {
    members[index].seed = index + 1;
    members[index].token = CreateJoinToken(
        {.call_id = members[index].call_id, .identity = std::to_string(index), .expiry_time = expiry_time},
        token_key);
  }
  return members;
}

// Runs the members whose index is `thread_index` modulo the thread count, until the measurement has ended.
LoadTotals RunClients(const Options& options, const std::vector<LoadMember>& members, size_t thread_index,
                      LoadSchedule& schedule) {
  EventLoop loop;
  Counters counters;
  const DtlsContext dtls_context;
  const std::unique_ptr<ClientNetwork> network = CreateClientNetwork(loop, counters);
  LoadTotals totals;
  std::list<LoadClient> clients;
  for (size_t index = thread_index; index < members.size(); index += options.thread_count) {
    loop.ScheduleTask(loop.GetNow() + index * kJoinInterval, [&, index] {
      clients.emplace_back(LoadClient::Environment{loop, *network, dtls_context, counters, schedule, totals},
                           *SocketAddress::FromIp("127.0.0.1", options.port), members[index]);
    });
  }
  loop.RunUntil([&] { return loop.GetNow() - kDrainDuration > schedule.end_time.load(); }, 1h);
  return totals;
}

// Includes the running descendants.
TimeDelta ReadCpuTime(pid_t process_id) {
  clockid_t clock = 0;
  timespec time{};
  RONDE_CHECK(clock_getcpuclockid(process_id, &clock) == 0 && clock_gettime(clock, &time) == 0);
  TimeDelta total = time.tv_sec * 1s + std::chrono::floor<TimeDelta>(time.tv_nsec * 1ns);
  for (const auto& task : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process_id))) {
    std::ifstream children(task.path() / "children");
    for (pid_t child = 0; children >> child;) total += ReadCpuTime(child);
  }
  return total;
}

boost::json::object MeasureServer(const Options& options, const std::vector<LoadMember>& members) {
  LoadSchedule schedule;
  std::vector<LoadTotals> totals(options.thread_count);
  std::vector<std::jthread> threads;
  threads.reserve(totals.size());
  for (size_t index = 0; index < totals.size(); ++index)
    threads.emplace_back([&, index] { totals[index] = RunClients(options, members, index, schedule); });
  while (schedule.connected_count < members.size()) std::this_thread::sleep_for(10ms);
  schedule.is_sending = true;
  schedule.start_time = ReadMonotonicClock() + kWarmupDuration;
  schedule.end_time = schedule.start_time.load() + options.duration_s * 1s;
  std::this_thread::sleep_until(schedule.start_time.load());
  const TimeDelta start_cpu_time = ReadCpuTime(options.process_id);
  std::this_thread::sleep_until(schedule.end_time.load());
  const double cpu_seconds = ToSeconds(ReadCpuTime(options.process_id) - start_cpu_time);
  threads.clear();

  double expected_count = 0;
  double received_count = 0;
  double composite_frame_count = 0;
  double composite_byte_count = 0;
  std::vector<TimeDelta> delays;
  for (const LoadTotals& part : totals) {
    composite_frame_count += static_cast<double>(part.composite_frame_count);
    composite_byte_count += static_cast<double>(part.composite_byte_count);
    expected_count += static_cast<double>(part.expected_packet_count);
    received_count += static_cast<double>(part.received_packet_count);
    delays.insert(delays.end(), part.frame_delays.begin(), part.frame_delays.end());
  }
  std::ranges::sort(delays);
  const auto get_delay_us = [&](size_t percent) {
    return delays.empty() ? 0 : delays[delays.size() * percent / 100].count();
  };
  return {{"packets_per_core_s", received_count / cpu_seconds},
          {"packets_per_s", received_count / options.duration_s},
          {"delivered_share", received_count / expected_count},
          {"cores", cpu_seconds / options.duration_s},
          {"participants_per_core", static_cast<double>(members.size()) * options.duration_s / cpu_seconds},
          {"composite_frame_rate", composite_frame_count / options.size / options.duration_s},
          {"composite_kbps", composite_byte_count / 125 / options.size / options.duration_s},
          {"delay_p50_us", get_delay_us(50)},
          {"delay_p99_us", get_delay_us(99)}};
}

}  // namespace
}  // namespace ronde::tools

int main(int argument_count, char** arguments) {
  ronde::tools::Options options;
  CLI::App app("Load generator of scripts/compare_peers");
  app.add_option("--port", options.port, "The server's signalling port on 127.0.0.1")->required();
  app.add_option("--process-id", options.process_id, "The process whose CPU time counts")->required();
  app.add_option("--key-file", options.key_file, "Signs the join tokens; only Ronde checks them");
  app.add_option("--scenario", options.scenario)
      ->required()
      ->check(CLI::IsMember({"meetings", "broadcast", "pipeline"}));
  app.add_option("--size", options.size, "Meetings, viewers or rooms")
      ->required()
      ->check(CLI::PositiveNumber);
  app.add_option("--duration-s", options.duration_s)->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  app.add_option("--clip", options.clip_paths, "A Y4M file for the cameras of the pipeline");
  CLI11_PARSE(app, argument_count, arguments);

  const ronde::Result<ronde::ClusterKeys> keys =
      options.key_file.empty() ? ronde::GenerateClusterKeys() : ronde::LoadClusterKeys(options.key_file);
  if (!keys) return app.exit(CLI::ValidationError("--key-file", keys.GetError().message));
  const auto footage = ronde::tools::EncodeFootage(options);
  if (!footage) return app.exit(CLI::ValidationError("--clip", footage.GetError().message));
  fmt::print("{}\n", boost::json::serialize(ronde::tools::MeasureServer(
                         options, ronde::tools::ListMembers(options, *footage, keys->token_key))));
  return 0;
}
