#include "server/node/maintenance_routes.h"

#include "cluster/membership/membership_keys.h"
#include "gateway/api/integer_parameter.h"
#include "recording/model/ledger.h"
#include "server/node/node_drain.h"

namespace ronde {
namespace {

constexpr TimeDelta kProgressTimeout = 500ms;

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
    const auto number = ParseInteger<uint32_t>("node_id", request.path_parameters.at("node_id"));
    if (!number) return responder(MakeErrorResponse(number.GetError()));
    const NodeId node_id{*number};
    Result<MetadataTransaction> transaction =
        state == DrainState::kNone ? MetadataTransaction() : CreateTransaction(node_id, state);
    if (!transaction) return responder(MakeErrorResponse(transaction.GetError()));
    transaction->reads = {{GetNodeKey(node_id)}, {GetDrainKey(node_id)}};
    metadata_store_.ExecuteTransaction(
        *std::move(transaction),
        guard_.Bind(std::bind_front(&MaintenanceRoutes::SendStatus, this, node_id, responder)));
  }

 private:
  Result<MetadataTransaction> CreateTransaction(NodeId node_id, DrainState state) const {
    const NodeRecord* node = context_.membership.FindNode(node_id);
    if (node == nullptr)
      return Error{ErrorCode::kNotFound, fmt::format("node_id={} is not registered", ToInteger(node_id))};
    const size_t remaining_count =
        std::ranges::count_if(context_.membership.GetLiveNodes(),
                              [&](const NodeRecord& other) { return !other.IsDraining() && &other != node; });
    const size_t required_count = state == DrainState::kDecommissioning ? kReplicaCount : 1;
    if (node->drain_state < state && remaining_count < required_count) {
      return Error{
          ErrorCode::kConflict,
          fmt::format("without node_id={}, node_count={} would remain, and {} needs {}: add a node first",
                      ToInteger(node_id), remaining_count, required_count == 1 ? "a drain" : "each segment",
                      required_count)};
    }
    return MakeDrainTransaction(node->identity, state);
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
    for (const MetadataEntry& entry : response->reads.at(1))
      state = DecodeDrainRecord(entry).value_or(DrainRecord()).state;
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
