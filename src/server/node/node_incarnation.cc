#include "server/node/node_incarnation.h"

#include "gateway/api/call_listing_route.h"
#include "gateway/api/moderator_requests.h"
#include "gateway/api/playback_routes.h"
#include "gateway/api/recording_routes.h"
#include "gateway/api/restore_route.h"
#include "gateway/api/usage_route.h"
#include "gateway/cell_api/cell_routes.h"
#include "gateway/sip/sip_routes.h"
#include "pipeline/encoding/software_encoder.h"
#include "pipeline/encoding/synthetic_encoder.h"
#include "pipeline/encoding/thinned_encoder.h"
#include "server/node/maintenance_routes.h"
#include "server/node/node_metrics.h"
#include "server/node/placement_route.h"

namespace ronde {
namespace {

constexpr DataRate kDefaultLinkRate = DataRate::FromKbps(10'000'000);
constexpr double kRepairLinkShare = 0.1;

// The synthetic encoder's burn, or else all work of the workers.
TimeDelta GetEncoderCpuTime(const NodeEnvironment& environment) {
  const TimeDelta burned_time = environment.cpu_burner.GetBurnedCpuTime();
  return burned_time > 0us ? burned_time : environment.worker_pool.GetCpuTime();
}

EncoderBackend CreateEncoderBackend(const NodeConfig& config, const NodeEnvironment& environment,
                                    StreamRouter& router) {
  if (config.encoder_kind == EncoderKind::kSoftware) {
    return CreateSoftwareBackend(
        {environment.scheduler, router, environment.worker_pool, environment.counters});
  }
  EncoderBackend backend =
      CreateSyntheticBackend(environment.scheduler, router, environment.cpu_burner, config.burn_ns_per_pixel);
  if (environment.has_media)
    backend.create_encoder =
        ThinEncoders(environment.scheduler, std::move(backend.create_encoder), environment.has_media);
  return backend;
}

boost::json::value DescribeProcess(const NodeEnvironment& environment) {
  if (!environment.measure_process) return nullptr;
  const ProcessUsage usage = environment.measure_process();
  return {{"uptime_us", usage.uptime.count()},
          {"cpu_us", usage.cpu_time.count()},
          {"resident_bytes", usage.resident_bytes},
          {"heap_bytes", usage.heap_bytes},
          {"file_descriptors", usage.file_descriptor_count}};
}

boost::json::value DescribeLoad(const OverloadControl& overload) {
  const OverloadControl::Loads loads = overload.GetLoads();
  const std::optional<DataRate> link_rate = overload.GetLinkRate();
  return {{"packet_path", loads.packet_path},
          {"link", loads.link},
          {"encoder", loads.encoder},
          {"network", loads.network},
          {"link_kbps", link_rate ? boost::json::value(link_rate->GetKbps()) : nullptr},
          {"shedding_depth", overload.GetSheddingDepth()}};
}

// The streams that arrive from nodes of other cells, by node.
boost::json::array DescribeInboundStreams(const StreamRouter& router, const CellTable& cells) {
  boost::json::array parents;
  for (const auto& [node_id, stream_ids] : router.ListStreamsByParent()) {
    if (!cells.IsMultiCell() || cells.FindCellOfNode(node_id) == &cells.GetSelf()) continue;
    boost::json::array ids;
    for (const StreamId stream_id : stream_ids) ids.push_back(ToInteger(stream_id));
    parents.push_back({{"node_id", ToInteger(node_id)}, {"stream_ids", std::move(ids)}});
  }
  return parents;
}

}  // namespace

NodeIncarnation::NodeIncarnation(const NodeConfig& config, const ClusterKeyRings& keys,
                                 const NodeEnvironment& environment, Messenger& messenger,
                                 MembershipAgent& membership, ClusterClock& cluster_clock,
                                 CellTable& cell_table, RoomHandoff& room_handoff,
                                 std::function<void(bool)> on_drained)
    : environment_(environment),
      membership_(membership),
      cell_table_(cell_table),
      cell_services_(cell_table.IsMultiCell()
                         ? std::make_unique<CellServices>(cluster_clock, messenger, membership,
                                                          membership.GetMetadataStore(), environment.counters,
                                                          cell_table, config.monitor_addresses)
                         : nullptr),
      call_history_(cluster_clock, messenger, membership, environment.disk,
                    std::bind_front(&NodeIncarnation::ListServedCalls, this)),
      overload_({environment.measure_resources, config.link_rate, config.enable_overload_control,
                 std::bind_front(&Messenger::IsNetworkCongested, &messenger),
                 [&count = environment.counters.GetCounter("encoding_pictures_skipped")] { return count; },
                 config.unmeasured_encoder_slots.value_or(config.encoder_slots)},
                environment.scheduler, membership, environment.counters),
      stream_router_(cluster_clock, messenger, membership, environment.counters),
      recording_service_({cluster_clock, membership.GetMetadataStore(), environment.disk, messenger,
                          membership, environment.counters, config.recording_retention,
                          &environment.worker_pool, environment.object_store, config.upload,
                          config.link_rate.value_or(kDefaultLinkRate) * kRepairLinkShare}),
      rendition_host_({cluster_clock, membership, stream_router_, environment.counters,
                       CreateEncoderBackend(config, environment, stream_router_),
                       std::bind_front(&RecordingService::CreateWriter, &recording_service_),
                       std::bind_front(&OverloadControl::HasRoomForRendition, &overload_),
                       std::bind_front(&OverloadControl::AddRendition, &overload_)},
                      messenger, membership.GetMetadataStore()),
      tenant_context_{cluster_clock,
                      messenger,
                      membership,
                      environment.counters,
                      membership.GetMetadataStore(),
                      cell_services_ ? &cell_services_->context : nullptr},
      tenant_client_(cluster_clock, messenger, membership, membership.GetMetadataStore(), keys.api_key),
      controller_service_({cluster_clock, messenger, membership, environment.counters, &call_history_,
                           /*metadata_store=*/nullptr, /*audio_feeds=*/nullptr,
                           [&membership] { return membership.IsMetadataStoreReachable(); }},
                          recording_service_, membership.GetMetadataStore(), !config.webhook_url.empty(),
                          cell_services_ ? &cell_services_->home_directory : nullptr, &tenant_client_),
      whip_service_(cluster_clock, config.public_url, std::bind_front(&EdgeService::AcceptClient, &edge_)),
      edge_({cluster_clock, messenger, membership, stream_router_, environment.counters, config.placement,
             &call_history_, config.mix_observer,
             std::bind_front(&RecordingService::CreateSpeechSink, &recording_service_),
             config.encoder_kind == EncoderKind::kSoftware ? &environment.worker_pool : nullptr,
             cell_services_ ? &cell_services_->remote_cells : nullptr,
             CreateModeratorRequestHandler(cluster_clock, keys.api_key,
                                           std::bind_front(&NodeIncarnation::HandleRequest, this)),
             std::bind_front(&RecordingService::HasUncommittedLedger, &recording_service_)},
            overload_, environment.webrtc_transport, keys.token_key, config.turn),
      pin_store_(cluster_clock, cell_services_ ? cell_services_->pin_store : membership.GetMetadataStore(),
                 keys.token_key, membership.GetRestore() ? membership.GetRestore()->revision : 0),
      scatter_gather_query_({environment.scheduler, messenger, membership, environment.counters},
                            {std::bind_front(&NodeIncarnation::GetNodeStatus, this),
                             std::bind_front(&ControllerService::ListActiveCalls, &controller_service_),
                             std::bind_front(&NodeIncarnation::ApplyNotice, this),
                             std::bind_front(&CallHistory::FindRecords, &call_history_),
                             std::bind_front(&ControllerService::AreCallsMoving, &controller_service_)}),
      cluster_routes_({cluster_clock, messenger, membership, environment.counters}, scatter_gather_query_,
                      membership.GetMetadataStore()),
      call_routes_(controller_service_.GetContext(), scatter_gather_query_, recording_service_,
                   cell_services_ ? &cell_services_->remote_cells : nullptr),
      dial_routes_(controller_service_.GetContext(), environment.room_network),
      live_streams_({controller_service_.GetContext(), stream_router_, environment.worker_pool, overload_,
                     keys.token_key, environment.live_stream_network}),
      drain_(
          edge_, rendition_host_, recording_service_, membership.GetMetadataStore(),
          [this] { return (rooms_ ? rooms_->MoveRooms() : 0) + live_streams_.CountStreams(); },
          [this] {
            if (rooms_) rooms_->HangUpRooms();
          },
          std::move(on_drained)),
      relief_(
          edge_, rendition_host_, [this] { return rooms_ ? rooms_->GetSessionCount() : 0; },
          [this](size_t count) {
            if (rooms_) rooms_->RelocateRooms(count);
          }),
      http_router_(keys.api_key),
      audio_feeds_({cluster_clock, messenger, membership, environment.counters, environment.worker_pool,
                    overload_, http_router_, keys.token_key,
                    cell_services_ ? &cell_services_->remote_cells : nullptr,
                    cell_services_ ? &cell_services_->home_directory : nullptr}) {
  if (environment.webhook_transport != nullptr) {
    webhooks_.emplace(
        recording_service_.GetContext(), membership.GetMetadataStore(),
        WebhookReceivers{
            environment.webhook_transport, {config.webhook_url, config.webhook_secret}, keys.api_key},
        cell_services_ ? &cell_services_->remote_cells : nullptr);
  }
  if (environment.room_network != nullptr)
    rooms_.emplace(edge_, membership.GetMetadataStore(), *environment.room_network, keys.token_key,
                   pin_store_, environment.worker_pool, environment.disk, room_handoff);
  if (cell_services_) {
    protected_cell_.emplace(cell_services_->context, cell_services_->home_directory,
                            recording_service_.GetContext());
    cell_router_.emplace(cell_services_->context, cell_services_->home_directory, http_router_);
    const auto update_cutoffs = [this] {
      pin_store_.SetMinRevision(cell_services_->pin_store.GetMinRevision());
      membership_.SetDeploymentCutoff(cell_table_.GetCells().front().token_cutoff);
    };
    update_cutoffs();
    cell_table_observer_ = cell_table.AddObserver(update_cutoffs);
  }
  AddCellRoutes(http_router_,
                cell_services_ ? std::optional<CellRouteContext>({cell_services_->context,
                                                                  cell_services_->directory_rebuilder,
                                                                  recording_service_, scatter_gather_query_})
                               : std::nullopt);
  call_routes_.AddRoutes(http_router_);
  dial_routes_.AddRoutes(http_router_);
  live_stream_routes_.AddRoutes(http_router_);
  cluster_routes_.AddRoutes(http_router_);
  AddCallListingRoute(http_router_, scatter_gather_query_, membership.GetMetadataStore());
  AddRecordingRoutes(http_router_, recording_service_);
  AddUsageRoute(http_router_, tenant_context_);
  AddRestoreRoute(http_router_, recording_service_,
                  cell_services_ ? std::bind_front(&RestorePublication::AwaitPublication,
                                                   &cell_services_->restore_publication)
                                 : RestorePublisher(),
                  cell_services_ ? &cell_services_->context.GetTable() : nullptr);
  whip_service_.AddRoutes(http_router_);
  AddSipRoutes(http_router_, cluster_clock, pin_store_, keys.token_key);
  AddPlacementRoute(http_router_, edge_.GetContext());
  AddMaintenanceRoutes(http_router_, edge_.GetContext(), membership.GetMetadataStore());
  AddPlaybackRoutes(http_router_, {cluster_clock, recording_service_, environment.worker_pool, keys.token_key,
                                   config.public_url});
  http_router_.AddRoute("GET", "/v1/node", [this](const ApiRequest& request, const HttpResponder& responder) {
    if (const Status status = request.CheckNoParameters({"omit_live_nodes", "list_inbound_streams"}); !status)
      return responder(MakeErrorResponse(status.GetError()));
    boost::json::value node = DescribeNode(!request.query_parameters.contains("omit_live_nodes"));
    if (request.query_parameters.contains("list_inbound_streams"))
      node.as_object()["inbound_streams"] = DescribeInboundStreams(stream_router_, cell_table_);
    responder(MakeJsonResponse(node));
  });
  http_router_.AddRoute("GET", "/metrics", [this](const ApiRequest&, const HttpResponder& responder) {
    responder(CollectMetrics(GetNodeStatus(), membership_, edge_, overload_, environment_,
                             cell_services_ ? &cell_services_->context : nullptr));
  });
  http_router_.AddRoute(
      "GET", "/readyz",
      [this](const ApiRequest&, const HttpResponder& responder) {
        if (drain_.IsStarted())
          return responder(MakeErrorResponse({ErrorCode::kUnavailable, "the node is draining"}));
        const Status status = membership_.CheckAvailability();
        responder(status ? MakeJsonResponse({{"ready", true}}) : MakeErrorResponse(status.GetError()));
      },
      HttpRouter::Access::kPublic);
}

void NodeIncarnation::HandleRequest(HttpRequest request, HttpResponder responder) {
  if (cell_router_) return cell_router_->HandleRequest(std::move(request), std::move(responder));
  http_router_.HandleRequest(std::move(request), std::move(responder));
}

std::vector<CallId> NodeIncarnation::ListServedCalls() const {
  std::vector<CallId> call_ids;
  // A node that is drained has not failed.
  if (drain_.IsStarted()) return call_ids;
  for (const auto& [call_id, call] : edge_.GetCalls()) call_ids.push_back(call_id);
  return call_ids;
}

void NodeIncarnation::ApplyNotice(const CallSettingsNotice& notice) {
  const CallSettings& settings = notice.excerpt ? *notice.excerpt : notice.settings;
  const auto is_forbidden = [&](ParticipantId participant_id, const TileOwner& owner,
                                std::optional<SourceKind> kind) {
    // What its token forbids was never published, unless an override has allowed it.
    const Participant participant{
        .id = participant_id, .identity = owner.identity, .session_number = owner.session_number};
    return settings.FindEviction(participant) || !settings.GetAccess(participant).IsListed() ||
           (kind && !settings.CanPublish(participant, *kind));
  };
  rendition_host_.RemoveTiles(notice.call_id, is_forbidden);
  if (edge_.GetCalls().contains(notice.call_id))
    edge_.GetCall(notice.call_id).GetControllerLink().ApplySettings(notice.settings);
}

NodeStatus NodeIncarnation::GetNodeStatus() const {
  NodeStatus status{.node_id = membership_.GetSelf().identity.id,
                    .has_lease = membership_.HasLease(),
                    .slots_used = static_cast<uint32_t>(rendition_host_.GetUsedSlotCount()),
                    .participant_count = static_cast<uint32_t>(edge_.CountParticipants()),
                    .recording_writer_count = static_cast<uint32_t>(recording_service_.GetWriterCount())};
  const auto limit_ids = [](std::vector<RecordingId> ids) {
    ids.resize(std::min(ids.size(), NodeStatus::kMaxRecordingIdCount));
    return ids;
  };
  const DegradedRecordings degraded = recording_service_.ListDegradedRecordings();
  const std::vector<RecordingId> unsaved_ids = controller_service_.ListUnsavedRecordings();
  status.degraded_recording_count = degraded.count;
  status.degraded_recording_ids = limit_ids(degraded.first_ids);
  status.unsaved_recording_count = static_cast<uint32_t>(unsaved_ids.size());
  status.unsaved_recording_ids = limit_ids(unsaved_ids);
  status.is_catalog_complete = recording_service_.IsCatalogComplete();
  status.pending_upload_count = static_cast<uint32_t>(recording_service_.CountPendingUploads());
  if (webhooks_) status.pending_webhook_count = static_cast<uint32_t>(webhooks_->CountPendingEvents());
  for (const CallSummary& call : controller_service_.ListActiveCalls("", SIZE_MAX)) {
    ++status.call_count;
    if (call.recording_id) ++status.recorded_call_count;
    status.refused_rendition_count += call.refused_rendition_count;
  }
  return status;
}

boost::json::value NodeIncarnation::DescribeNode(bool lists_live_nodes) const {
  boost::json::array live_nodes;
  for (const NodeRecord& node : membership_.GetLiveNodes()) {
    if (!lists_live_nodes) break;
    live_nodes.push_back(
        {{"node_id", ToInteger(node.identity.id)}, {"incarnation", ToInteger(node.identity.incarnation)}});
  }
  boost::json::array renditions;
  for (const auto& rendition : rendition_host_.ListRenditions()) {
    renditions.push_back({{"call_id", rendition.call_id},
                          {"key", rendition.key.ToString()},
                          {"epoch", ToInteger(rendition.epoch)}});
  }
  boost::json::array calls;
  for (const auto& [call_id, call] : edge_.GetCalls()) {
    calls.push_back({{"call_id", call_id},
                     {"participant_count", call.CountMembers()},
                     {"sender_count", call.CountSenders()}});
  }
  const std::vector<CallId> controlled_calls = controller_service_.ListCalls();
  const auto& counters = environment_.counters.GetValues();
  const NodeRecord& self = membership_.GetSelf();
  return {{"node_id", ToInteger(self.identity.id)},
          {"incarnation", ToInteger(self.identity.incarnation)},
          {"zone", self.zone},
          {"cell", cell_table_.GetSelf().name},
          {"region", cell_table_.GetSelf().region},
          {"unix_time_us", environment_.scheduler.GetWallTime().time_since_epoch().count()},
          {"has_lease", membership_.HasLease()},
          {"slots_total", overload_.HasRoomForRendition(rendition_host_.GetUsedSlotCount())
                              ? overload_.CountUsableSlots(rendition_host_.GetUsedSlotCount())
                              : rendition_host_.GetUsedSlotCount()},
          {"slots_used", rendition_host_.GetUsedSlotCount()},
          {"participant_count", edge_.CountParticipants()},
          {"load", DescribeLoad(overload_)},
          {"sip_dialog_count", rooms_ ? rooms_->GetSessionCount() : 0},
          {"sip_standby_count", rooms_ ? rooms_->GetStandbyRecordCount() : 0},
          {"encoder_cpu_us", GetEncoderCpuTime(environment_).count()},
          {"backbone_bytes_sent", environment_.counters.GetCounter("peer_bytes_sent")},
          {"process", DescribeProcess(environment_)},
          {"live_node_count", membership_.GetLiveNodes().size()},
          {"live_nodes", std::move(live_nodes)},
          {"renditions", std::move(renditions)},
          {"controlled_calls", boost::json::array(controlled_calls.begin(), controlled_calls.end())},
          {"calls", std::move(calls)},
          {"counters", boost::json::object(counters.begin(), counters.end())}};
}

}  // namespace ronde
