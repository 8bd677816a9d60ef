#include "server/node/node.h"

#include <spdlog/spdlog.h>

#include "base/auth/tokens.h"
#include "call/protocol/control_plane_error.h"
#include "call/signalling/node_messages.h"
#include "call/signalling/web_socket_client.h"
#include "cluster/cells/cell_name_lookup.h"
#include "cluster/metadata/node_metadata_store.h"
#include "gateway/api/restore_route.h"
#include "server/node/node_incarnation.h"
#include "server/upgrade/upgrade.h"

namespace ronde {
namespace {

// With a working control plane. Until then, a refusal has no retry time, which would delay a failover.
constexpr TimeDelta kMaxRegistrationDuration = 1s;

std::string_view GetPath(std::string_view target) { return target.substr(0, target.find('?')); }

// `problem` names internal addresses, so it is only for requests with the API key.
Error MakeUnregisteredError(std::string_view problem = "") {
  return {ErrorCode::kUnavailable, fmt::format("the node is not registered with the cluster: {}",
                                               problem.empty() ? "try another node" : problem)};
}

}  // namespace

Node::Node(NodeConfig config, ClusterKeyRings keys, NodeEnvironment environment)
    : config_(std::move(config)),
      keys_(std::move(keys)),
      environment_(std::move(environment)),
      room_handoff_(std::make_unique<RoomHandoff>()) {
  StartRegistration();
}

Node::~Node() = default;

void Node::StartRegistration() {
  registration_start_time_ = environment_.scheduler.GetNow();
  messenger_ = std::make_unique<Messenger>(environment_.scheduler, environment_.peer_socket,
                                           keys_.cluster_key, environment_.counters);
  metadata_store_ = std::make_unique<NodeMetadataStore>(
      environment_.scheduler, *messenger_, config_.monitor_addresses, environment_.etcd,
      environment_.counters,
      [this] { return membership_agent_ ? membership_agent_->GetLiveNodes().size() : 0; });
  if (environment_.wrap_metadata_store)
    metadata_store_ = environment_.wrap_metadata_store(std::move(metadata_store_));
  const NodeRecord self{.identity = {config_.node_id},
                        .zone = config_.zone,
                        .peer_address = config_.peer_address,
                        .public_url = config_.public_url,
                        .encoder_slots = config_.encoder_slots,
                        .can_play_all_speech = true};
  membership_agent_ = std::make_unique<MembershipAgent>(
      MembershipAgent::Config{self, config_.monitor_addresses,
                              [this] { return ListKeyFingerprints(keys_.token_key); }},
      environment_.scheduler, *messenger_, *metadata_store_, environment_.counters,
      MembershipAgent::Callbacks{.on_registered = [this] { StartUpgrade(); },
                                 .on_revoked = [this] { HandleRevocation(); }});
}

void Node::StartUpgrade() {
  if (environment_.on_registered) environment_.on_registered(membership_agent_->GetSelf().identity);
  upgrade_ = std::make_unique<Upgrade>(
      RecordingEnvironment{membership_agent_->GetClusterClock(), membership_agent_->GetMetadataStore(),
                           environment_.disk, *messenger_, *membership_agent_, environment_.counters},
      !config_.webhook_url.empty(), [this] { LoadCellTable(); });
}

void Node::LoadCellTable() {
  if (!config_.cell_name.empty()) return FollowCellTable(config_.cell_name);
  if (!upgrade_->HasCellTable()) return StartIncarnation();
  cell_lookup_ = std::make_unique<TaskSet>(environment_.scheduler);
  cell_lookup_->AddTask(LookUpCellName(environment_.scheduler, membership_agent_->GetMetadataStore(),
                                       config_.monitor_addresses),
                        [this](const Result<std::string>& cell_name) {
                          if (!cell_name) {
                            spdlog::error("event=cell_unknown cause={:?}", cell_name.GetError().message);
                            // A registered node would be chosen as a controller.
                            return LeaveCluster();
                          }
                          if (cell_name->empty()) return StartIncarnation();
                          spdlog::warn("event=cell_setting_missing cell={}", *cell_name);
                          FollowCellTable(*cell_name);
                        });
}

void Node::FollowCellTable(const std::string& cell_name) {
  cell_table_follower_ =
      std::make_unique<CellTableFollower>(cell_name, config_.node_id, membership_agent_->GetMetadataStore(),
                                          cell_table_, [this] { StartIncarnation(); });
}

void Node::StartIncarnation() {
  incarnation_ = std::make_unique<NodeIncarnation>(
      config_, keys_, environment_, *messenger_, *membership_agent_, membership_agent_->GetClusterClock(),
      cell_table_, *room_handoff_, [this](bool is_decommissioned) {
        exit_ = is_decommissioned ? NodeExit::kDecommissioned : NodeExit::kDrained;
        LeaveCluster();
      });
  upgrade_->MigrateRemainingFiles(incarnation_->GetRecordingService());
}

void Node::HandleRevocation() {
  is_leaving_ |= incarnation_ && incarnation_->GetDrain().IsStarted();
  upgrade_.reset();
  incarnation_.reset();
  cell_table_follower_.reset();
  cell_lookup_.reset();
  membership_agent_.reset();
  metadata_store_.reset();
  messenger_.reset();
  if (is_leaving_) {
    if (on_left_) std::exchange(on_left_, nullptr)(exit_ == NodeExit::kDecommissioned);
    return;
  }
  spdlog::warn("node_id={} was revoked, and registers as a new incarnation", ToInteger(config_.node_id));
  StartRegistration();
}

void Node::Drain() { incarnation_ ? incarnation_->GetDrain().RequestDrain() : LeaveCluster(); }

void Node::LeaveCluster() {
  is_leaving_ = true;
  if (upgrade_) return membership_agent_->Deregister(exit_);
  HandleRevocation();
}

void Node::HandleRequest(HttpRequest request, HttpResponder responder) {
  const std::string path(GetPath(request.target));
  const auto file = environment_.static_files.find(path);
  if (path == "/healthz" || file != environment_.static_files.end()) {
    if (request.method != "GET") return responder(MakeAllowResponse(request.method, path, {"GET"}));
    return responder(path == "/healthz" ? HttpResponse{.content_type = "text/plain", .body = "ok\n"}
                                        : file->second);
  }
  if (!incarnation_ && upgrade_ && upgrade_->IsInProgress()) {
    // The migration of a restored backup waits for the recording catalog.
    RecordingService& recording_service = upgrade_->GetRecordingService();
    if (path == "/v1/cluster/restore") {
      HttpRouter router(keys_.api_key);
      AddRestoreRoute(router, recording_service);
      return router.HandleRequest(std::move(request), std::move(responder));
    }
    return responder(MakeErrorResponse(
        {ErrorCode::kUnavailable,
         fmt::format(
             "the cluster is migrating the data of its previous release{}",
             recording_service.IsCatalogComplete() ? "" : R"(, and waits for "ronde cluster restore")")}));
  }
  if (!incarnation_) {
    const bool shows_problem = membership_agent_ && HasApiKey(request, keys_.api_key);
    if (!shows_problem) return responder(MakeErrorResponse(MakeUnregisteredError()));
    return responder(MakeErrorResponse(
        MakeUnregisteredError(cell_table_follower_ ? cell_table_follower_->GetProblem()
                                                   : membership_agent_->GetRegistrationProblem())));
  }
  incarnation_->HandleRequest(std::move(request), std::move(responder));
}

std::vector<std::string> Node::ListRoutes() const {
  std::vector<std::string> routes = incarnation_->GetHttpRouter().ListRoutes();
  routes.emplace_back("GET /healthz");
  return routes;
}

void Node::AcceptWebSocket(std::string_view target, std::unique_ptr<WebSocket> web_socket) {
  const bool is_signalling = GetPath(target) == "/v1/signal";
  if (is_signalling && incarnation_)
    return AcceptSignallingClient(incarnation_->GetEdge(), std::move(web_socket));
  const bool is_audio_feed = AudioFeedService::MatchTarget(target).has_value();
  if (is_audio_feed && incarnation_)
    return incarnation_->GetAudioFeeds().AcceptReader(target, std::move(web_socket));
  web_socket->SetCallbacks({[](std::string_view) {}, [] {}});
  Error error = MakeUnregisteredError();
  if (environment_.scheduler.GetNow() - registration_start_time_ >= kMaxRegistrationDuration)
    error = MakeControlPlaneError(error.message);
  if (!is_signalling && !is_audio_feed)
    error = {ErrorCode::kNotFound,
             "the signalling path is /v1/signal, and that of audio is /v1/calls/{id}/audio"};
  web_socket->SendMessage(FormatError(error));
}

}  // namespace ronde
