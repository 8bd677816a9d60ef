#include "tests/integration/api/api_test_support.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "base/auth/tokens.h"
#include "gateway/webhook/webhook_sender.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;

const DtlsContext& GetDtlsContext() {
  static const DtlsContext kContext;
  return kContext;
}

std::vector<OfferedTrack> ListSendingTracks() {
  return {{MediaKind::kAudio, TrackDirection::kSend, {Codec::kOpus}},
          {MediaKind::kVideo, TrackDirection::kSend, {Codec::kVp8}}};
}

// A crash of the host drops its tasks, and so the requests and answers in flight.
class SimulatedWebhookTransport : public WebhookTransport {
 public:
  using Receiver = std::function<Status(const WebhookRequest& request)>;

  SimulatedWebhookTransport(simulation::SimulatedHost& host, Receiver receiver)
      : host_(host), receiver_(std::move(receiver)) {}

  void PostJson(WebhookRequest request, std::function<void(Status)> callback) override {
    host_.ScheduleTask(host_.GetNow() + 20ms, [=, this] {
      const Status status = receiver_(request);
      const bool has_timed_out = !status && status.GetError().code == ErrorCode::kTimeout;
      host_.ScheduleTask(host_.GetNow() + (has_timed_out ? 10s : 20ms), std::bind_front(callback, status));
    });
  }

 private:
  simulation::SimulatedHost& host_;
  const Receiver receiver_;
};

}  // namespace

std::string CreatePublisherSdp(Scheduler& scheduler) {
  return ClientOffer(scheduler, GetDtlsContext(), ListSendingTracks()).GetSdp();
}

ScriptedParticipant::ScriptedParticipant(simulation::SimulatedHost& host, const ClusterEndpoints& endpoints,
                                         const CallId& call_id, const std::string& identity)
    : join_token(CreateJoinToken({.call_id = call_id,
                                  .identity = identity,
                                  .expiry_time = host.GetWallTime() + 100h,
                                  .issue_time = host.GetWallTime()},
                                 endpoints.keys.token_key)),
      host_(host),
      endpoints_(endpoints) {}

void ScriptedParticipant::CloseConnection() {
  guard_.CancelCallbacks();
  connection_.reset();
  signalling_.reset();
  is_open = false;
}

void ScriptedParticipant::Connect(int index, bool uses_join_token) {
  CloseConnection();
  last_messages_.clear();
  previous_data_numbers_ = data_numbers_;
  node_index = index;
  is_open = true;
  host_.ConnectWebSocket(endpoints_.http_addresses.at(index), "/v1/signal", 500ms,
                         guard_.Bind([this, uses_join_token](Result<std::unique_ptr<WebSocket>> web_socket) {
                           is_open = web_socket.IsOk();
                           if (is_open)
                             SendJoin(*std::move(web_socket), uses_join_token || resume_token_.empty());
                         }));
}

void ScriptedParticipant::SendJoin(std::unique_ptr<WebSocket> web_socket, bool uses_join_token) {
  std::vector<OfferedTrack> tracks = has_sources ? ListSendingTracks() : std::vector<OfferedTrack>();
  tracks.push_back({MediaKind::kVideo, TrackDirection::kReceive, {Codec::kVp8, Codec::kH264}});
  JoinMessage join{
      .token = join_token, .layout = "main", .sdp = offer_.emplace(host_, GetDtlsContext(), tracks).GetSdp()};
  join.other_fields = other_join_fields;
  if (has_sources)
    join.sources = {{SourceKind::kMicrophone, 0},
                    {SourceKind::kCamera, 1, {{320, 180, 15, 1, DataRate::FromKbps(100)}}}};
  for (DeclaredSource& source : join.sources) source.is_enabled = are_sources_enabled;
  if (!uses_join_token) {
    join.resume_token = resume_token_;
    join.generation = ++generation_;
    join.is_handover = is_handover;
    join.is_standby = is_standby;
  }
  signalling_.emplace(
      std::move(web_socket), join,
      SignallingConnection::Callbacks{
          .on_message =
              [this](const json::value& message) {
                last_messages_[std::string(message.at("type").as_string())] = message;
                if (message.at("type") == "data") HandleData(message);
              },
          .on_resume_token = [this](const std::string& token, const auto&) { resume_token_ = token; },
          .on_joined = std::bind_front(&ScriptedParticipant::AcceptAnswer, this),
          .on_failed =
              [this](const std::string& reason) {
                EXPECT_EQ(reason, "websocket closed");
                is_open = false;
              }});
  if (!pipelined_message.empty()) SendMessage(pipelined_message);
}

// The protocol lets a new connection repeat the messages of an earlier one, but not its own.
void ScriptedParticipant::HandleData(const json::value& message) {
  const std::string sequencer(message.at_pointer("/sequence/sequencer").as_string());
  const auto number = message.at_pointer("/sequence/number").to_number<uint64_t>();
  ++data_message_count;
  if (number <= previous_data_numbers_[sequencer]) return;
  data_numbers_[sequencer] = number;
  data_payloads.emplace_back(message.at("payload").as_string());
}

void ScriptedParticipant::AcceptAnswer(const SignallingConnection::Joined& joined) {
  socket_ = host_.BindDatagramSocket();
  connection_ = *offer_->AcceptAnswer(joined.sdp, *socket_, counters_, {}, {});
}

void ScriptedParticipant::SendAudioPacket() {
  EXPECT_TRUE(SendAudioPacket({0xf8, 0xff, 0xfe}, 20, host_.GetNow().time_since_epoch()));
}

bool ScriptedParticipant::SendAudioPacket(Bytes payload, uint8_t audio_level, TimeDelta capture_time) {
  const auto packet = std::make_shared<Frame>(Frame{.codec = Codec::kOpus,
                                                    .position = {.capture_time = CaptureTime(capture_time)},
                                                    .audio_level = audio_level,
                                                    .payload = std::move(payload)});
  return connection_ && connection_->SendFrame(
                            0, 0, packet, static_cast<uint32_t>(capture_time * 48'000 / 1s), std::nullopt);
}

json::value ScriptedParticipant::FindLastMessage(std::string_view type) const {
  const auto entry = last_messages_.find(type);
  return entry != last_messages_.end() ? entry->second : json::value();
}

ApiTest::ApiTest(uint64_t seed, int encoder_slots, double burn_ns_per_pixel, int node_count)
    : ApiTest(
          {.node_count = node_count, .encoder_slots = encoder_slots, .burn_ns_per_pixel = burn_ns_per_pixel},
          seed) {}

ApiTest::ApiTest(const WorkloadCluster& config, uint64_t seed, bool has_cell_settings)
    : world_(seed),
      cluster_(world_, config, nullptr,
               [this](simulation::SimulatedHost& host) {
                 return transports_
                     .emplace_back(std::make_unique<SimulatedWebhookTransport>(
                         host, std::bind_front(&ApiTest::ReceiveWebhook, this)))
                     .get();
               }),
      client_host_(cluster_.AddClientHost()) {
  if (!has_cell_settings) cluster_.RemoveCellSettings();
  EXPECT_TRUE(cluster_.WaitUntilReady());
  world_.RunFor(1s);
}

Status ApiTest::ReceiveWebhook(const WebhookRequest& webhook) {
  if (webhook.url != SimulatedCluster::kWebhookUrl) return receive_tenant_webhook_(webhook);
  const auto& [url, body, signature] = webhook;
  const WallTime time(std::stoll(signature.substr(2)) * 1s);
  EXPECT_EQ(signature, CreateWebhookSignature(SimulatedCluster::kWebhookSecret, time, body));
  const json::value request = json::parse(body);
  checker_.CheckSchema(request, "WebhookRequest");
  const int status = get_receiver_status_();
  const Status result =
      status == 200 ? Status(kOk) : Error{ErrorCode::kUnavailable, fmt::format("status={}", status)};
  if (status != 200 && status != 0) return result;
  for (const json::value& event : request.at("events").as_array()) {
    if (event_ids_.emplace(event.at("id").as_string()).second) {
      events_.push_back(event);
    } else {
      ++repeated_event_count_;
    }
  }
  return result;
}

HttpResponse ApiTest::SendRequest(const HttpRequest& request) {
  std::optional<Result<HttpResponse>> response;
  client_host_.SendHttpRequest(cluster_.GetEndpoints().http_addresses.at(api_node_index_), request, 30s,
                               [&](Result<HttpResponse> result) { response = std::move(result); });
  RONDE_CHECK(world_.RunUntil([&] { return response.has_value(); }, 31s));
  checker_.CheckExchange(request, **response);
  return **response;
}

json::value ApiTest::RequestJson(const std::string& method, const std::string& target,
                                 const std::string& body, int expected_status) {
  const HttpResponse response =
      SendRequest({method, target, "Bearer " + cluster_.GetEndpoints().keys.api_key, body});
  EXPECT_EQ(response.status, expected_status)
      << method << " " << target << " " << body << ": " << response.body;
  return json::parse(response.body);
}

ScriptedParticipant& ApiTest::Join(const std::string& identity, int node_index, const CallId& call_id) {
  ScriptedParticipant& participant =
      participants_.emplace_back(client_host_, cluster_.GetEndpoints(), call_id, identity);
  if (token_lifetime_) {
    participant.join_token = CreateJoinToken({.call_id = call_id,
                                              .identity = identity,
                                              .expiry_time = client_host_.GetWallTime() + *token_lifetime_},
                                             cluster_.GetEndpoints().keys.token_key);
  }
  participant.Connect(node_index);
  EXPECT_TRUE(world_.RunUntil([&] { return participant.IsInCall(); }, 3s))
      << participant.FindLastMessage("error");
  return participant;
}

std::string ApiTest::WaitForEviction(ScriptedParticipant& participant) {
  EXPECT_TRUE(world_.RunUntil([&] { return !participant.is_open; }, 3s));
  json::error_code error;
  const json::value message = participant.FindLastMessage("error");
  const json::value* reason = message.find_pointer("/reason", error);
  return reason != nullptr ? std::string(reason->as_string()) : json::serialize(message);
}

int ApiTest::FindController(const CallId& call_id) {
  return RequestJson("GET", "/v1/calls/" + call_id).at("controller_node").to_number<int>();
}

void ApiTest::RestoreBackup(const simulation::SimulatedMetadataService::Snapshot& backup) {
  world_.RunFor(2s);
  cluster_.RestoreBackup(backup);
  world_.RunFor(6s);
}

void ApiTest::CompleteCatalog(std::string_view lost_nodes) {
  const std::string body = fmt::format(R"({{"nodes": [0, 1, 2, 3, 4], "lost_nodes": {}}})", lost_nodes);
  EXPECT_EQ(RequestJson("POST", "/v1/cluster/restore", body).at("is_complete"), true);
}

void ApiTest::RestartAllNodes(EventDisk disk) {
  for (int index = 0; index < kNodeCount; ++index) cluster_.KillNode(index);
  for (int index = 0; index < kNodeCount; ++index) EXPECT_TRUE(cluster_.RestartNode(index, disk));
  EXPECT_TRUE(cluster_.WaitUntilReady());
}

}  // namespace ronde::tools
