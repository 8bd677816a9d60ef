#include "cluster/membership/node_registration.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "cluster/membership/known_node.h"
#include "cluster/membership/membership_keys.h"
#include "cluster/transport/peer_session.h"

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
// Written by the first node that does not run beside release 0.2.
constexpr std::string_view kPeerProtocolKey = "/ronde/peer-protocol";
// Delays the first registration after an upgrade, if an old node has not deregistered.
constexpr TimeDelta kOldNodeTimeout = 750ms;
constexpr int kOldNodeProbeCount = 3;

// The indexes of `ListReads`.
enum ReadIndex : uint8_t { kGenerationRead, kOwnNodeRead, kPeerProtocolRead, kAnyNodeRead };

// Asks the process at a registered address for its node ID.
struct IdentityRequest {
  static constexpr MessageType kType{"membership.identity", PriorityChannel::kControl};
  using Response = NodeId;
};

Revision GetKeyRevision(const std::vector<MetadataEntry>& read) {
  return read.empty() ? 0 : read[0].revision;
}

std::string DescribeOldProcesses(std::string_view role, const std::vector<std::string>& addresses) {
  return fmt::format(
      "the {} at {} run release 0.2, beside which this release does not start: stop every node and "
      "monitor, upgrade all of them, and then start them",
      role, fmt::join(addresses, ", "));
}

}  // namespace

NodeRegistration::NodeRegistration(const NodeRecord& self,
                                   const std::vector<SocketAddress>& monitor_addresses,
                                   const FingerprintLister& list_key_fingerprints, ClusterClock& scheduler,
                                   Messenger& messenger, MetadataStore& metadata_store, Counters& counters,
                                   std::function<void(Incarnation)> on_registered)
    : self_(self),
      monitor_addresses_(monitor_addresses),
      list_key_fingerprints_(list_key_fingerprints),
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
  for (const SocketAddress& address : monitor_addresses_) {
    if (unanswered_probe_count_ >= kProbeCountBeforeReport && !replying_monitors_.contains(address))
      messenger_.ProbeOldRelease(address);
  }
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
  std::vector<std::string> old_addresses;
  for (const SocketAddress& address : monitor_addresses_) {
    if (replying_monitors_.contains(address)) continue;
    (messenger_.RunsOldRelease(address) ? old_addresses : silent_addresses).push_back(address.ToString());
  }
  if (!old_addresses.empty()) return ReportProblem(DescribeOldProcesses("monitors", old_addresses));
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
  metadata_store_.ExecuteTransaction({.reads = ListReads()},
                                     guard_.Bind(std::bind_front(&NodeRegistration::HandleKeyRead, this)));
}

void NodeRegistration::HandleKeyRead(const Result<MetadataResponse>& response) {
  if (!probe_timer_.IsRunning()) return;
  if (!response) return ReportProblem("etcd does not answer: " + response.GetError().message);
  probe_reply_handler_ = {};
  probe_timer_.Stop();
  CheckForOldNodes(*response);
}

std::vector<MetadataRange> NodeRegistration::ListReads() const {
  return {{std::string(kClusterGenerationKey)},
          {GetNodeKey(self_.identity.id)},
          {std::string(kPeerProtocolKey)},
          {.key = std::string(kNodePrefix), .is_prefix = true, .limit = 1}};
}

void NodeRegistration::CheckForOldNodes(const MetadataResponse& response) {
  if (!response.reads[kPeerProtocolRead].empty() || response.reads[kAnyNodeRead].empty())
    return ReadGenerationMarker(response);
  const auto probe_nodes = [this, response](const Result<MetadataResponse>& nodes) {
    if (!nodes) return RetryAfter(kRetryInterval, "etcd does not answer: " + nodes.GetError().message);
    std::vector<SocketAddress> addresses;
    for (const MetadataEntry& entry : nodes->reads.at(0)) {
      const Result<NodeRecord> node = DecodeNodeRecord(entry);
      if (node && node->peer_address != self_.peer_address) addresses.push_back(node->peer_address);
    }
    const Timestamp now = scheduler_.GetNow();
    for (int index = 0; index < kOldNodeProbeCount; ++index) {
      scheduler_.ScheduleTask(now + kOldNodeTimeout * index / kOldNodeProbeCount,
                              guard_.Bind([this, addresses] {
                                for (const SocketAddress& address : addresses)
                                  messenger_.ProbeOldRelease(address);
                              }));
    }
    scheduler_.ScheduleTask(now + kOldNodeTimeout, guard_.Bind([this, response, addresses] {
      std::vector<std::string> old_addresses;
      for (const SocketAddress& address : addresses) {
        if (messenger_.RunsOldRelease(address)) old_addresses.push_back(address.ToString());
      }
      if (old_addresses.empty()) return ReadGenerationMarker(response);
      RetryAfter(kRetryInterval, DescribeOldProcesses("nodes", old_addresses));
    }));
  };
  metadata_store_.ExecuteTransaction({.reads = {{std::string(kNodePrefix), true}}}, guard_.Bind(probe_nodes));
}

void NodeRegistration::ReadGenerationMarker(const MetadataResponse& response) {
  const std::vector<MetadataEntry>& entries = response.reads[kGenerationRead];
  const Result<uint32_t> cluster_generation =
      entries.empty() ? Result<uint32_t>(0) : ParseGeneration(entries[0].value);
  if (!cluster_generation) return RetryAfter(kRetryInterval, cluster_generation.GetError().message);
  cluster_generation_ = *cluster_generation;
  marker_ = {};
  if (cluster_generation_ == 0) return ReplaceRecord(response);
  const auto prepare_marker = [this, response](const Result<MetadataResponse>& reads) {
    if (!reads) return RetryAfter(kRetryInterval, "etcd does not answer: " + reads.GetError().message);
    Result<GenerationMarker> marker = PrepareGenerationMarker(
        cluster_generation_, *reads,
        {scheduler_.GetWallTime(),
         {scheduler_.GetHostTime(), list_key_fingerprints_(), /*covers_all_credentials=*/true}});
    if (!marker) return RetryAfter(kRetryInterval, marker.GetError().message);
    marker_ = *std::move(marker);
    ReplaceRecord(response);
  };
  metadata_store_.ExecuteTransaction({.reads = ListGenerationMarkerReads(cluster_generation_)},
                                     guard_.Bind(prepare_marker));
}

void NodeRegistration::ReplaceRecord(const MetadataResponse& response) {
  if (response.reads[kOwnNodeRead].empty()) return StartWrite(response);
  const Result<NodeRecord> previous = DecodeNodeRecord(response.reads[kOwnNodeRead][0]);
  if (!previous || previous->peer_address == self_.peer_address) return StartWrite(response);
  messenger_.Call(
      previous->peer_address, IdentityRequest{}, kIdentityTimeout,
      guard_.Bind([this, response, address = previous->peer_address](const Result<NodeId>& node_id) {
        if (!node_id || *node_id != self_.identity.id) return StartWrite(response);
        RetryAfter(kDuplicateRetryInterval,
                   fmt::format("duplicate node_id: the running node at peer_address={} has it too. "
                               "Give each node its own node_id",
                               address.ToString()));
      }));
}

void NodeRegistration::StartWrite(const MetadataResponse& response) {
  const NodeId node_id = self_.identity.id;
  KnownNode known{self_};
  known.record.identity.incarnation = Incarnation{CombineGenerationAndRevision(cluster_generation_, 0)};
  write_ = {
      .conditions = {{std::string(kClusterGenerationKey), GetKeyRevision(response.reads[kGenerationRead])},
                     {GetNodeKey(node_id), GetKeyRevision(response.reads[kOwnNodeRead])}},
      .writes = {{GetNodeKey(node_id), EncodeNodeRecord(self_, cluster_generation_)},
                 {GetDrainKey(node_id)},
                 {GetDetachmentKey(node_id)},
                 MakeKnownNodeWrite(known)},
      .reads = ListReads()};
  if (cluster_generation_ > 0) write_.conditions.push_back(marker_.condition);
  if (marker_.write) write_.writes.push_back(*marker_.write);
  if (response.reads[kPeerProtocolRead].empty())
    write_.writes.push_back({std::string(kPeerProtocolKey), std::to_string(kPeerProtocolVersion)});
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
    if (marker_.restore && marker_.write) marker_.restore->revision = response->revision;
    identity_handler_ = messenger_.RegisterRequestHandler<IdentityRequest>(
        [this](const MessageSender&, const IdentityRequest&, const auto& responder) {
          responder(self_.identity.id);
        });
    return on_registered_(Incarnation{CombineGenerationAndRevision(cluster_generation_, response->revision)});
  }
  // A copy that is still unanswered may be the one that has succeeded.
  if (unanswered_write_count_ > 0) return;
  response ? CheckForOldNodes(*response) : RetryAfter(kRetryInterval, response.GetError().message);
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
