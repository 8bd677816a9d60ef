#include "cluster/membership/view_server.h"

#include <spdlog/spdlog.h>

#include "cluster/membership/membership_keys.h"

namespace ronde {
namespace {

// A store that is slower for the monitor is overloaded, and a node's timeouts then say nothing about the
// node.
constexpr TimeDelta kMaxHealthyReadDuration = 150ms;
// After a slow or failed read, the store counts as unhealthy for this long.
constexpr TimeDelta kRecoveryDuration = 1s;

}  // namespace

ViewServer::ViewServer(Scheduler& scheduler, Messenger& messenger, MetadataStore& metadata_store,
                       const NodeDirectory& directory, Counters& counters)
    : scheduler_(scheduler),
      metadata_store_(metadata_store),
      directory_(directory),
      counters_(counters),
      view_handler_(messenger.RegisterRequestHandler<ViewRequest>(
          [this](const MessageSender&, const ViewRequest& request, const auto& responder) {
            responder(directory_.GetChangesSince(request.known_version));
          })),
      check_handler_(messenger.RegisterRequestHandler<MetadataCheckRequest>(
          std::bind_front(&ViewServer::HandleCheckRequest, this))) {}

void ViewServer::HandleCheckRequest(const NodeIdentity& sender, const MetadataCheckRequest& request,
                                    Responder responder) {
  waiting_checks_.push_back({sender, request.should_detach, std::move(responder)});
  if (waiting_checks_.size() > 1) return;
  metadata_store_.ExecuteTransaction(
      {.reads = {{std::string(kClusterGenerationKey)}}},
      guard_.Bind(std::bind_front(&ViewServer::FinishChecks, this, scheduler_.GetNow())));
}

void ViewServer::FinishChecks(Timestamp read_time, const Result<MetadataResponse>& response) {
  const Timestamp now = scheduler_.GetNow();
  if (!response || now - read_time > kMaxHealthyReadDuration) recovery_time_ = now + kRecoveryDuration;
  const bool is_healthy = now >= recovery_time_;
  for (const Check& check : std::exchange(waiting_checks_, {})) {
    if (!is_healthy) {
      check.responder(
          Error{ErrorCode::kUnavailable, "the metadata store is slow or down for the monitor too"});
    } else if (check.should_detach) {
      DetachNode(check.node, check.responder);
    } else {
      check.responder(kOk);
    }
  }
}

void ViewServer::DetachNode(const NodeIdentity& node, const Responder& responder) {
  // Otherwise a fault of the network would concentrate the cluster's work on a few nodes.
  const std::vector<NodeRecord>& nodes = directory_.GetNodes();
  if (2 * std::ranges::count(nodes, true, &NodeRecord::is_detached) >= std::ssize(nodes))
    return responder(Error{ErrorCode::kResourceExhausted, "half of the nodes are detached already"});
  const std::string key = GetDetachmentKey(node.id);
  metadata_store_.ExecuteTransaction(
      {.conditions = {MakeRegisteredCondition(node), {key, 0}}, .writes = {{key, ""}}},
      guard_.Bind([this, node, responder](const Result<MetadataResponse>& response) {
        if (response && response->conditions_held) {
          counters_.Increment("monitor_detachments");
          spdlog::warn("detached node_id={}, which cannot reach etcd", ToInteger(node.id));
        }
        responder(response ? Status(kOk) : response.GetError());
      }));
}

}  // namespace ronde
