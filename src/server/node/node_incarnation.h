#pragma once

#include <boost/json/value.hpp>
#include <optional>

#include "call/controller/controller_service.h"
#include "call/edge/edge_service.h"
#include "call/protocol/call_history.h"
#include "call/tenants/tenant_service.h"
#include "cluster/membership/membership_agent.h"
#include "gateway/api/call_routes.h"
#include "gateway/api/cluster_routes.h"
#include "gateway/api/http_router.h"
#include "gateway/audio_feed/audio_feed_service.h"
#include "gateway/cell_api/cell_router.h"
#include "gateway/live_stream/live_stream_routes.h"
#include "gateway/live_stream/live_stream_service.h"
#include "gateway/sip/dial_routes.h"
#include "gateway/sip/room_service.h"
#include "gateway/webhook/webhook_service.h"
#include "gateway/whip/whip_service.h"
#include "pipeline/encoding/rendition_host.h"
#include "server/node/cell_services.h"
#include "server/node/node.h"
#include "server/node/node_drain.h"
#include "server/node/node_relief.h"

namespace ronde {

// The roles of a registered node. They start together, and end together when the incarnation is revoked.
class NodeIncarnation {
 public:
  // The arguments must outlive this object.
  NodeIncarnation(const NodeConfig& config, const ClusterKeyRings& keys, const NodeEnvironment& environment,
                  Messenger& messenger, MembershipAgent& membership, ClusterClock& cluster_clock,
                  CellTable& cell_table, RoomHandoff& room_handoff,
                  std::function<void(bool is_decommissioned)> on_drained);

  void HandleRequest(HttpRequest request, HttpResponder responder);

  NodeDrain& GetDrain() { return drain_; }
  HttpRouter& GetHttpRouter() { return http_router_; }
  ShortPinStore& GetPinStore() { return pin_store_; }
  RecordingService& GetRecordingService() { return recording_service_; }
  AudioFeedService& GetAudioFeeds() { return audio_feeds_; }
  EdgeService& GetEdge() { return edge_; }
  const EdgeService& GetEdge() const { return edge_; }
  const OverloadControl& GetOverloadControl() const { return overload_; }
  const CellTable& GetCellTable() const { return cell_table_; }
  const StreamRouter& GetStreamRouter() const { return stream_router_; }
  const RenditionHost& GetRenditionHost() const { return rendition_host_; }
  const ControllerService& GetControllerService() const { return controller_service_; }

 private:
  boost::json::value DescribeNode(bool lists_live_nodes) const;
  std::vector<CallId> ListServedCalls() const;
  void ApplyNotice(const CallSettingsNotice& notice);
  NodeStatus GetNodeStatus() const;

  const NodeEnvironment& environment_;
  MembershipAgent& membership_;
  CellTable& cell_table_;
  const std::unique_ptr<CellServices> cell_services_;  // Null unless the cell is part of a deployment.
  CallHistory call_history_;
  OverloadControl overload_;
  StreamRouter stream_router_;
  RecordingService recording_service_;
  RenditionHost rendition_host_;
  std::optional<WebhookService> webhooks_;  // Absent without a transport.
  const TenantContext tenant_context_;
  TenantService tenant_service_{tenant_context_};
  const TenantClient tenant_client_;
  ControllerService controller_service_;
  WhipService whip_service_;
  EdgeService edge_;
  ShortPinStore pin_store_;
  std::optional<RoomService> rooms_;
  ScatterGatherQuery scatter_gather_query_;
  ClusterRoutes cluster_routes_;
  CallRoutes call_routes_;
  DialRoutes dial_routes_;
  LiveStreamService live_streams_;
  LiveStreamRoutes live_stream_routes_{live_streams_.GetContext()};
  NodeDrain drain_;
  NodeRelief relief_;
  HttpRouter http_router_;
  AudioFeedService audio_feeds_;
  std::optional<CellRouter> cell_router_;
  std::optional<ProtectedCell> protected_cell_;
  Registration cell_table_observer_;
};

}  // namespace ronde
