#include "server/node/maintenance_routes.h"

#include <set>

#include "cluster/membership/membership_keys.h"
#include "gateway/api/integer_parameter.h"
#include "recording/model/ledger.h"
#include "server/node/node_drain.h"

namespace ronde {
namespace {

constexpr TimeDelta kProgressTimeout = 500ms;
// Every mark of the API rewrites this empty key, so each is decided with knowledge of all earlier ones.
constexpr std::string_view kSequenceKey = "/ronde/maintenance-sequence";
// Each conflict means that another request has succeeded.
constexpr int kMaxAttemptCount = 32;

std::string_view GetStateName(bool is_registered, DrainState state) {
  if (!is_registered) return state == DrainState::kDecommissioned ? "decommissioned" : "stopped";
  if (state == DrainState::kNone) return "ready";
  return state == DrainState::kDraining ? "draining" : "decommissioning";
}

class MaintenanceRoutes {
 public:
  MaintenanceRoutes(const EdgeContext& context, MetadataStore& metadata_store)
      : context_(context), metadata_store_(metadata_store) {}

  // Raises the node's state to `state`, and responds with its status.
  void HandleRequest(DrainState state, const ApiRequest& request, const HttpResponder& responder) {
    if (const Status status = request.CheckNoArguments(); !status)
      return responder(MakeErrorResponse(status.GetError()));
    const auto number = ParseInteger<uint32_t>("node_id", request.path_parameters.at("node_id"));
    if (!number) return responder(MakeErrorResponse(number.GetError()));
    const NodeId node_id{*number};
    if (state == DrainState::kNone) return SendTransaction({}, {node_id, state, responder});
    ProbeNodes({node_id, state, responder});
  }

 private:
  struct Change {
    NodeId node_id{};
    DrainState state = DrainState::kNone;
    HttpResponder responder;
    int attempt_count = 0;
    std::set<NodeIdentity> responding_nodes;
  };

  // A failed node stays registered until it is revoked, and a failed majority is never revoked.
  void ProbeNodes(Change initial_change) {
    const std::vector<NodeRecord>& nodes = context_.membership.GetLiveNodes();
    const auto change = std::make_shared<Change>(std::move(initial_change));
    const auto pending_count = std::make_shared<size_t>(nodes.size());
    for (const NodeRecord& node : nodes) {
      context_.messenger.Call(node.identity.id, DrainProgressRequest{node.identity}, kProgressTimeout,
                              guard_.Bind([this, change, pending_count,
                                           identity = node.identity](const Result<DrainProgress>& progress) {
                                if (progress) change->responding_nodes.insert(identity);
                                if (--*pending_count == 0) ReadNodes(*change);
                              }));
    }
  }

  // The local view may lack the mark of a request that has just succeeded.
  void ReadNodes(Change change) {
    ++change.attempt_count;
    metadata_store_.ExecuteTransaction(
        {.reads = {{std::string(kSequenceKey)}, {std::string(kMembershipPrefix), true}}},
        guard_.Bind([this, change](const Result<MetadataResponse>& response) {
          Result<MetadataTransaction> transaction =
              response ? CreateTransaction(change, *response) : response.GetError();
          if (!transaction) return change.responder(MakeErrorResponse(transaction.GetError()));
          SendTransaction(*std::move(transaction), change);
        }));
  }

  static Result<MetadataTransaction> CreateTransaction(const Change& change,
                                                       const MetadataResponse& response) {
    std::map<NodeIdentity, DrainState> states;
    for (const MetadataEntry& entry : response.reads.at(1)) {
      if (!ParseNodeKey(entry.key)) continue;
      if (const Result<NodeRecord> node = DecodeNodeRecord(entry)) states[node->identity] = DrainState::kNone;
    }
    for (const MetadataEntry& entry : response.reads.at(1)) {
      const std::optional<DrainRecord> record = DecodeDrainRecord(entry);
      if (record && states.contains(record->node)) states[record->node] = record->state;
    }
    const auto node = states.lower_bound({change.node_id});
    if (node == states.end() || node->first.id != change.node_id)
      return Error{ErrorCode::kNotFound,
                   fmt::format("node_id={} is not registered", ToInteger(change.node_id))};
    if (node->second >= change.state) return MetadataTransaction();

    const size_t remaining_count = std::ranges::count_if(states, [&](const auto& other) {
      return other.second == DrainState::kNone && other.first != node->first &&
             change.responding_nodes.contains(other.first);
    });
    const size_t required_count = change.state == DrainState::kDecommissioning ? kReplicaCount : 1;
    if (remaining_count < required_count) {
      return Error{
          ErrorCode::kConflict,
          fmt::format(
              "without node_id={}, node_count={} would remain and respond, and {} needs {}: add a node first",
              ToInteger(change.node_id), remaining_count, required_count == 1 ? "a drain" : "each segment",
              required_count)};
    }
    MetadataTransaction transaction = MakeDrainTransaction(node->first, change.state);
    const std::vector<MetadataEntry>& sequence = response.reads.at(0);
    transaction.conditions.push_back(
        {std::string(kSequenceKey), sequence.empty() ? 0 : sequence[0].revision});
    transaction.writes.push_back({std::string(kSequenceKey), ""});
    return transaction;
  }

  void SendTransaction(MetadataTransaction transaction, const Change& change) {
    transaction.reads = {{GetNodeKey(change.node_id)}, {GetDrainKey(change.node_id)}};
    metadata_store_.ExecuteTransaction(
        std::move(transaction), guard_.Bind([this, change](const Result<MetadataResponse>& response) {
          if (!response || response->conditions_held)
            return SendStatus(change.node_id, change.responder, response);
          if (change.attempt_count < kMaxAttemptCount) return ReadNodes(change);
          change.responder(
              MakeErrorResponse({ErrorCode::kUnavailable,
                                 "other drains keep starting, and this one has not: repeat the request"}));
        }));
  }

  void SendStatus(NodeId node_id, const HttpResponder& responder, const Result<MetadataResponse>& response) {
    if (!response) return responder(MakeErrorResponse(response.GetError()));
    std::optional<NodeIdentity> node;
    for (const MetadataEntry& entry : response->reads.at(0)) {
      const Result<NodeRecord> record = DecodeNodeRecord(entry);
      if (!record) return responder(MakeErrorResponse(record.GetError()));
      node = record->identity;
    }
    DrainState state = DrainState::kNone;
    for (const MetadataEntry& entry : response->reads.at(1)) {
      const DrainRecord record = DecodeDrainRecord(entry).value_or(DrainRecord());
      // The node may have registered again after the backup.
      if (GetGeneration(record.node.incarnation) >=
          GetGeneration(context_.membership.GetSelf().identity.incarnation))
        state = record.state;
    }
    const auto respond = [=](const boost::json::value& remaining) {
      responder(MakeJsonResponse({{"node_id", ToInteger(node_id)},
                                  {"state", GetStateName(node.has_value(), state)},
                                  {"remaining", remaining}}));
    };
    if (!node || state == DrainState::kNone) return respond(nullptr);
    context_.messenger.Call(node_id, DrainProgressRequest{*node}, kProgressTimeout,
                            [respond](const Result<DrainProgress>& progress) {
                              if (!progress) return respond(nullptr);
                              respond({{"clients", progress->client_count},
                                       {"renditions", progress->rendition_count},
                                       {"recording_writers", progress->recording_writer_count},
                                       {"stored_recordings", progress->stored_recording_count}});
                            });
  }

  const EdgeContext& context_;
  MetadataStore& metadata_store_;
  CallbackGuard guard_;
};

}  // namespace

void AddMaintenanceRoutes(HttpRouter& router, const EdgeContext& context, MetadataStore& metadata_store) {
  const auto routes = std::make_shared<MaintenanceRoutes>(context, metadata_store);
  const auto create_handler = [&](DrainState state) {
    return std::bind_front(&MaintenanceRoutes::HandleRequest, routes, state);
  };
  router.AddRoute("GET", "/v1/nodes/{node_id}/maintenance", create_handler(DrainState::kNone));
  router.AddRoute("POST", "/v1/nodes/{node_id}/drain", create_handler(DrainState::kDraining));
  router.AddRoute("POST", "/v1/nodes/{node_id}/decommission", create_handler(DrainState::kDecommissioning));
}

}  // namespace ronde
