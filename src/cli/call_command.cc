#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <thread>

#include "base/auth/tokens.h"
#include "cli/api_command.h"
#include "cli/cluster_client.h"
#include "cli/command.h"
#include "media/video_codec/y4m_clip.h"
#include "platform/signals.h"
#include "platform/system_client_network.h"
#include "platform/thread_worker_pool.h"
#include "tools/demo/demo_participant.h"

namespace ronde {
namespace {

constexpr TimeDelta kTokenLifetime = 1h;
constexpr TimeDelta kJoinTimeout = 15s;
// For the `leave` messages to be sent.
constexpr TimeDelta kLeaveDelay = 200ms;

struct JoinOptions {
  ClusterClient client;
  CallId call_id = "demo";
  std::string layout = "grid";
  bool publish_demo = false;
  int publisher_count = 8;
  std::string clip_path;
  std::string composite_path;
  std::optional<int> duration_s;
};

// The participants of one command.
class DemoCall {
 public:
  DemoCall(const JoinOptions& options, std::string token_key, const ServerList& servers)
      : options_(options),
        token_key_(std::move(token_key)),
        network_(CreateClientNetwork(
            loop_, counters_,
            servers.addresses.front().IsIpv4() ? SocketAddress::FromIpv4(0, 0) : SocketAddress(),
            servers.tls)),
        environment_{loop_, *network_, worker_pool_, dtls_context_, counters_, servers.addresses} {}

  Result<int> RunUntilStopped() {
    std::shared_ptr<const std::vector<ImagePointer>> clip;
    if (!options_.clip_path.empty()) {
      std::ifstream file(options_.clip_path, std::ios::binary);
      Result<std::vector<ImagePointer>> images = ParseY4mClip(file);
      if (!images)
        return Error{images.GetError().code, options_.clip_path + ": " + images.GetError().message};
      clip = std::make_shared<std::vector<ImagePointer>>(std::move(*images));
    }
    if (!options_.composite_path.empty()) {
      composite_file_.open(options_.composite_path, std::ios::binary);
      CheckCompositeFile();
      AddParticipant("Composite viewer", {.on_composite_frame = std::bind_front(&DemoCall::SaveFrame, this)});
    }
    for (int index = 0; options_.publish_demo && index < options_.publisher_count; ++index) {
      AddParticipant(fmt::format("Demo {}", index + 1),
                     {.index = index, .publisher_count = options_.publisher_count, .clip = clip});
    }
    bool is_interrupted = false;
    const Registration signal_watch = WatchTerminationSignals(loop_, [&] { is_interrupted = true; });
    const auto is_stopped = [&] { return is_interrupted || error_.has_value(); };
    const auto are_connected = [&] {
      return std::ranges::all_of(participants_, &tools::DemoParticipant::IsConnected);
    };
    if (!loop_.RunUntil([&] { return is_stopped() || are_connected(); }, kJoinTimeout)) {
      error_ = {ErrorCode::kTimeout,
                fmt::format("not every participant connected within timeout_s={}", ToSeconds(kJoinTimeout))};
    }
    if (!is_stopped()) {
      fmt::print("Joined the call \"{}\" with participant_count={}. Press Ctrl-C to leave.\n",
                 options_.call_id, participants_.size());
      std::fflush(stdout);
      loop_.RunUntil(is_stopped, options_.duration_s.value_or(INT32_MAX) * 1s);
    }
    for (tools::DemoParticipant& participant : participants_) participant.Leave();
    loop_.RunUntil([] { return false; }, kLeaveDelay);
    if (error_) return *error_;
    return 0;
  }

 private:
  // The identity is random, so that a second command adds participants instead of replacing these.
  void AddParticipant(std::string name, tools::DemoParticipantOptions participant) {
    participant.token =
        CreateJoinToken({.call_id = options_.call_id,
                         .identity = fmt::format("demo-{:016x}", loop_.GenerateRandom()),
                         .name = std::move(name),
                         .layout = options_.layout,
                         .expiry_time = loop_.GetWallTime() + kTokenLifetime,
                         // A page then expects no receipt of its chat messages.
                         .permissions = kDefaultPermissions - Permissions{Permission::kPublishData},
                         .issue_time = loop_.GetWallTime()},
                        token_key_);
    participant.on_rejected = [this](const Error& cause) { error_ = cause; };
    participants_.emplace_back(environment_, std::move(participant));
  }

  void SaveFrame(const Frame& frame) {
    composite_file_ << AsText(frame.payload) << std::flush;
    CheckCompositeFile();
  }

  void CheckCompositeFile() {
    if (composite_file_ || error_) return;
    error_ = {ErrorCode::kInternal, fmt::format("cannot write path={:?}: {}", options_.composite_path,
                                                std::generic_category().message(errno))};
  }

  const JoinOptions& options_;
  const std::string token_key_;
  EventLoop loop_;
  Counters counters_;
  const DtlsContext dtls_context_;
  ThreadWorkerPool worker_pool_{loop_, static_cast<int>(std::max(1U, std::thread::hardware_concurrency()))};
  const std::unique_ptr<ClientNetwork> network_;
  const tools::DemoEnvironment environment_;
  std::ofstream composite_file_;
  std::optional<Error> error_;
  std::deque<tools::DemoParticipant> participants_;
};

Result<int> JoinCall(const JoinOptions& options) {
  if (!options.publish_demo && options.composite_path.empty()) {
    return Error{ErrorCode::kInvalidArgument, "call join needs --publish-demo, --save-composite or both"};
  }
  const Status status =
      ValidateJoinClaims({.call_id = options.call_id, .identity = "demo", .layout = options.layout});
  if (!status) return status.GetError();
  // Fails at once, and with the cause, if no node runs or the keys are wrong.
  if (const auto node = options.client.SendApiRequest("GET", "/v1/node"); !node) return node.GetError();
  const Result<ClusterKeys> keys = options.client.LoadKeys();
  if (!keys) return keys.GetError();
  const Result<ServerList> servers = options.client.LoadServers();
  if (!servers) return servers.GetError();
  return DemoCall(options, keys->token_key, *servers).RunUntilStopped();
}

}  // namespace

void AddCallCommand(CLI::App& app) {
  CLI::App& call =
      *app.add_subcommand("call", "Create, list, explain, end and join calls")->require_subcommand(1);
  AddCallSubcommands(call);
  CLI::App& join = *call.add_subcommand("join", "Join a call without a browser, until Ctrl-C");
  const auto options = std::make_shared<JoinOptions>();
  join.add_option("call,--call", options->call_id, "Call ID")->capture_default_str();
  CLI::Option* publish_demo = join.add_flag("--publish-demo", options->publish_demo,
                                            "Add participants with moving pictures and tones");
  join.add_option("--count", options->publisher_count, "Number of such participants")
      ->needs(publish_demo)
      ->check(CLI::Range(1, 32))
      ->capture_default_str();
  join.add_option("--clip", options->clip_path, "Y4M file that they play instead of a test pattern")
      ->needs(publish_demo)
      ->check(CLI::ExistingFile);
  join.add_option("--layout", options->layout, "Layout of the call's composite: grid or speaker")
      ->capture_default_str();
  join.add_option("--save-composite", options->composite_path,
                  "Write the call's composite to this raw H.264 file");
  join.add_option("--duration", options->duration_s, "Leave after this many seconds")
      ->check(CLI::Range(1, INT32_MAX));
  options->client.AddOptions(join);
  SetCommandHandler(join, [options] { return JoinCall(*options); });
}

}  // namespace ronde
