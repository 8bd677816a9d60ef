#pragma once

#include <gmock/gmock.h>

#include <list>

#include "base/io/webhook_transport.h"
#include "rtc/webrtc/client_offer.h"
#include "tests/integration/api/openapi_test_support.h"
#include "tools/signalling_client/signalling_connection.h"
#include "tools/simulator/simulated_cluster.h"

namespace ronde::tools {

// A WebRTC client that declares a microphone and a camera and sends no frames. A test moves it between nodes.
class ScriptedParticipant {
 public:
  ScriptedParticipant(simulation::SimulatedHost& host, const ClusterEndpoints& endpoints,
                      const CallId& call_id, const std::string& identity);

  // Resumes if it has joined before, unless `uses_join_token`.
  void Connect(int node_index, bool uses_join_token = false);
  // The next `Connect` resumes with the token of `other`, and with `generation`.
  void CopyResumeToken(const ScriptedParticipant& other, uint32_t generation) {
    resume_token_ = other.resume_token_;
    generation_ = generation - 1;
  }
  const std::string& GetResumeToken() const { return resume_token_; }
  void SetResumeToken(std::string token) { resume_token_ = std::move(token); }
  void CloseConnection();
  void SendMessage(std::string text) { signalling_->SendMessage(std::move(text)); }
  // Sends 20 ms of audio that is marked as speech.
  void SendAudioPacket();
  // Returns false without a media connection.
  bool SendAudioPacket(Bytes payload, uint8_t audio_level, TimeDelta capture_time);
  // Null if the current connection has had no such message.
  boost::json::value FindLastMessage(std::string_view type) const;
  bool IsInCall() const { return is_open && !FindLastMessage("call").is_null(); }

  std::string join_token;
  boost::json::object other_join_fields;
  bool has_sources = true;
  bool are_sources_enabled = true;
  bool is_handover = false;
  bool is_standby = false;
  int node_index = 0;
  bool is_open = false;  // Also while it connects.
  // Sent right after `join`.
  std::string pipelined_message;
  std::vector<std::string> data_payloads;  // In order of arrival.
  int data_message_count = 0;              // With the repetitions of earlier connections' messages.

 private:
  void SendJoin(std::unique_ptr<WebSocket> web_socket, bool uses_join_token);
  void HandleData(const boost::json::value& message);
  void AcceptAnswer(const SignallingConnection::Joined& joined);

  simulation::SimulatedHost& host_;
  const ClusterEndpoints& endpoints_;
  Counters counters_;
  std::string resume_token_;
  uint32_t generation_ = 1;
  // The last numbers by sequencer: so far, and before the current connection.
  std::map<std::string, uint64_t> data_numbers_;
  std::map<std::string, uint64_t> previous_data_numbers_;
  std::map<std::string, boost::json::value, std::less<>> last_messages_;
  std::optional<SignallingConnection> signalling_;
  std::optional<ClientOffer> offer_;
  std::unique_ptr<DatagramSocket> socket_;
  std::unique_ptr<PeerConnection> connection_;
  CallbackGuard guard_;
};

// Returns an offer with one sending section for audio and one for video.
std::string CreatePublisherSdp(Scheduler& scheduler);

// Five simulated nodes, and a receiver of their webhooks. Every response is checked against the OpenAPI
// document.
class ApiTest : public testing::Test {
 protected:
  static constexpr int kNodeCount = 5;

  explicit ApiTest(uint64_t seed = 1, int encoder_slots = 24,
                   double burn_ns_per_pixel = WorkloadCluster().burn_ns_per_pixel,
                   int node_count = kNodeCount);
  // `client_host_` is in no region. See CreateRegionalCluster.
  explicit ApiTest(const WorkloadCluster& config, uint64_t seed = 1, bool has_cell_settings = true);

  HttpResponse SendRequest(const HttpRequest& request);
  boost::json::value RequestJson(const std::string& method, const std::string& target,
                                 const std::string& body = "", int expected_status = 200);
  ScriptedParticipant& Join(const std::string& identity, int node_index, const CallId& call_id = "call");
  // Runs until the participant's connection is closed, and returns the reason of its error.
  std::string WaitForEviction(ScriptedParticipant& participant);
  int FindController(const CallId& call_id = "call");
  // Returns once the nodes have registered in the new generation.
  void RestoreBackup(const simulation::SimulatedMetadataService::Snapshot& backup);
  // `lost_nodes` is a JSON array.
  void CompleteCatalog(std::string_view lost_nodes = "[]");
  void RestartAllNodes(EventDisk disk = EventDisk::kEmpty);

  // Returns the HTTP status with which the receiver answers. Zero loses the answer to a request that it
  // received.
  std::function<int()> get_receiver_status_ = [] { return 200; };
  // Gets the requests to tenants' URLs. A result of kTimeout takes 10 s.
  std::function<Status(const WebhookRequest&)> receive_tenant_webhook_;
  // In order of first arrival, without repetitions.
  std::vector<boost::json::value> events_;
  size_t repeated_event_count_ = 0;

  OpenApiChecker checker_;
  simulation::SimulatedWorld world_;
  std::list<std::unique_ptr<WebhookTransport>> transports_;
  SimulatedCluster cluster_;
  simulation::SimulatedHost& client_host_;
  std::list<ScriptedParticipant> participants_;
  int api_node_index_ = 0;
  // Of the tokens of `Join`. The default is long enough to keep a finished call in its home.
  std::optional<TimeDelta> token_lifetime_;

 private:
  Status ReceiveWebhook(const WebhookRequest& webhook);

  std::set<std::string> event_ids_;
};

}  // namespace ronde::tools
