#include "cluster/membership/node_registration.h"

#include <spdlog/spdlog.h>

#include "cluster/membership/generation_fence.h"
#include "cluster/membership/known_node.h"
#include "cluster/membership/membership_keys.h"

namespace ronde {
namespace {

constexpr TimeDelta kRetryInterval = 200ms;
// Also the timeout of a probe: with slower replies, the node would keep losing its lease.
constexpr TimeDelta kMonitorProbeInterval = kLeaseDuration / 2;
// The monitors of a cluster that starts all at once answer before this many probes.
constexpr int kProbeCountBeforeReport = 8;
// Delays the restart of a node at another address, if its last incarnation is not revoked yet.
constexpr TimeDelta kIdentityTimeout = 250ms;
constexpr TimeDelta kDuplicateRetryInterval = 2s;
constexpr TimeDelta kLogInterval = 10s;

// Asks the process at a registered address for its node ID.
struct IdentityRequest {
  static constexpr MessageType kType{"membership.identity", Lane::kControl};
  using Response = NodeId;
};

Revision GetKeyRevision(const std::vector<MetadataEntry>& read) {
  return read.empty() ? 0 : read[0].revision;
}

}  // namespace

NodeRegistration::NodeRegistration(const NodeRecord& self,
                                   const std::vector<SocketAddress>& monitor_addresses,
                                   ClusterClock& scheduler, Messenger& messenger,
                                   MetadataStore& metadata_store, Counters& counters,
                                   std::function<void(Incarnation)> on_registered)
    : self_(self),
      monitor_addresses_(monitor_addresses),
      scheduler_(scheduler),
      messenger_(messenger),
      metadata_store_(metadata_store),
      counters_(counters),
      on_registered_(std::move(on_registered)),
      write_repeat_timer_(scheduler, [this] { SendWrite(); }),
      probe_timer_(scheduler, [this] { ProbeMonitors(); }) {
  ProbeMonitors();
}

void NodeRegistration::Cancel() {
  guard_.CancelCallbacks();
  probe_reply_handler_ = {};
  probe_timer_.Stop();
  write_repeat_timer_.Stop();
}

void NodeRegistration::ProbeMonitors() {
  if (++unanswered_probe_count_ > kProbeCountBeforeReport) ReportSilentMonitors();
  probe_reply_handler_ = {};
  probe_reply_handler_ =
      messenger_.RegisterHandler<HeartbeatReply>(std::bind_front(&NodeRegistration::HandleProbeReply, this));
  replying_monitors_.clear();
  probe_time_ = scheduler_.GetNow();
  messenger_.SendToMany(monitor_addresses_, Heartbeat{.send_time = probe_time_});
  probe_timer_.StartAfter(kMonitorProbeInterval);
}

// A monitor does not answer a packet that it cannot authenticate, so the causes look alike.
void NodeRegistration::ReportSilentMonitors() {
  std::vector<std::string> silent_addresses;
  for (const SocketAddress& address : monitor_addresses_) {
    if (!replying_monitors_.contains(address)) silent_addresses.push_back(address.ToString());
  }
  ReportProblem(
      fmt::format("no majority of monitor_addresses answers (silent: {}). Check that these monitors run, "
                  "that UDP reaches "
                  "them from peer_address={}, and that key_file has their cluster_key",
                  fmt::join(silent_addresses, ", "), self_.peer_address.ToString()));
}

void NodeRegistration::HandleProbeReply(const MessageSender& sender, const HeartbeatReply& reply) {
  if (reply.heartbeat_send_time != probe_time_) return;
  replying_monitors_.insert(sender.address);
  scheduler_.AddSample(sender.address, reply);
  if (2 * replying_monitors_.size() <= monitor_addresses_.size()) return;
  probe_reply_handler_ = {};
  unanswered_probe_count_ = 0;
  // Each probe round reads again, since a request during an election is not answered before its timeout.
  metadata_store_.ExecuteTransaction(
      {.reads = {{std::string(kClusterGenerationKey)}, {GetNodeKey(self_.identity.id)}}},
      guard_.Bind(std::bind_front(&NodeRegistration::HandleKeyRead, this)));
}

void NodeRegistration::HandleKeyRead(const Result<MetadataResponse>& response) {
  if (!probe_timer_.IsRunning()) return;
  if (!response) return ReportProblem("etcd does not answer: " + response.GetError().message);
  probe_reply_handler_ = {};
  probe_timer_.Stop();
  ReplaceRecord(*response);
}

void NodeRegistration::ReplaceRecord(const MetadataResponse& response) {
  const Result<uint32_t> cluster_generation =
      response.reads[0].empty() ? Result<uint32_t>(0) : ParseGeneration(response.reads[0][0].value);
  if (!cluster_generation) return RetryAfter(kRetryInterval, cluster_generation.GetError().message);
  if (response.reads[1].empty()) return StartWrite(*cluster_generation, response);
  const Result<NodeRecord> previous = DecodeNodeRecord(response.reads[1][0]);
  if (!previous || previous->peer_address == self_.peer_address)
    return StartWrite(*cluster_generation, response);
  messenger_.Call(previous->peer_address, IdentityRequest{}, kIdentityTimeout,
                  guard_.Bind([this, response, cluster_generation = *cluster_generation,
                               address = previous->peer_address](const Result<NodeId>& node_id) {
                    if (!node_id || *node_id != self_.identity.id)
                      return StartWrite(cluster_generation, response);
                    RetryAfter(
                        kDuplicateRetryInterval,
                        fmt::format("duplicate node_id: the running node at peer_address={} has it too. "
                                    "Give each node its own node_id",
                                    address.ToString()));
                  }));
}

void NodeRegistration::StartWrite(uint32_t cluster_generation, const MetadataResponse& response) {
  const NodeId node_id = self_.identity.id;
  const std::string generation_key(kClusterGenerationKey);
  KnownNode known{self_};
  known.record.identity.incarnation = Incarnation{CombineGenerationAndRevision(cluster_generation, 0)};
  cluster_generation_ = cluster_generation;
  write_ = {.conditions = {{generation_key, GetKeyRevision(response.reads[0])},
                           {GetNodeKey(node_id), GetKeyRevision(response.reads[1])}},
            .writes = {{GetNodeKey(node_id), EncodeNodeRecord(self_, cluster_generation)},
                       {GetDrainKey(node_id)},
                       {GetDetachmentKey(node_id)},
                       MakeKnownNodeWrite(known)},
            .reads = {{generation_key}, {GetNodeKey(node_id)}}};
  if (cluster_generation > 0)
    write_.writes.push_back({GenerationFence::GetMarkerKey(cluster_generation), ""});
  SendWrite();
}

void NodeRegistration::SendWrite() {
  ++unanswered_write_count_;
  write_repeat_timer_.StartAfter(kRetryInterval);
  metadata_store_.ExecuteTransaction(
      write_, guard_.Bind(std::bind_front(&NodeRegistration::HandleWriteResponse, this)));
}

void NodeRegistration::HandleWriteResponse(const Result<MetadataResponse>& response) {
  --unanswered_write_count_;
  if (response || unanswered_write_count_ == 0) write_repeat_timer_.Stop();
  if (response && response->conditions_held) {
    Cancel();
    problem_.clear();
    identity_handler_ = messenger_.RegisterRequestHandler<IdentityRequest>(
        [this](const MessageSender&, const IdentityRequest&, const auto& responder) {
          responder(self_.identity.id);
        });
    return on_registered_(Incarnation{CombineGenerationAndRevision(cluster_generation_, response->revision)});
  }
  // A copy that is still unanswered may be the one that has succeeded.
  if (unanswered_write_count_ > 0) return;
  response ? ReplaceRecord(*response) : RetryAfter(kRetryInterval, response.GetError().message);
}

void NodeRegistration::ReportProblem(std::string problem) {
  counters_.Increment("membership_registration_failures");
  problem_ = std::move(problem);
  if (scheduler_.GetNow() < next_log_time_) return;
  next_log_time_ = scheduler_.GetNow() + kLogInterval;
  spdlog::warn("registration of node_id={} failed and is retried: {}", ToInteger(self_.identity.id),
               problem_);
}

void NodeRegistration::RetryAfter(TimeDelta delay, std::string problem) {
  ReportProblem(std::move(problem));
  probe_timer_.StartAfter(delay);
}

}  // namespace ronde
