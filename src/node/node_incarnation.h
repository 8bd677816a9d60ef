#pragma once

#include <boost/json/value.hpp>
#include <optional>

#include "api/call_routes.h"
#include "api/cluster_survey.h"
#include "api/http_router.h"
#include "cluster/membership_agent.h"
#include "cluster/metadata_limiter.h"
#include "controller/controller_service.h"
#include "edge/edge_service.h"
#include "encoding/rendition_host.h"
#include "node/node.h"
#include "node/node_drain.h"
#include "room/room_service.h"
#include "webhook/webhook_service.h"
#include "whip/whip_service.h"

namespace ronde {

// The roles of a registered node. They start together, and end together when the incarnation is revoked.
class NodeIncarnation {
 public:
  // The arguments must outlive this object.
  NodeIncarnation(const NodeConfig& config, const ClusterKeyRings& keys, const NodeEnvironment& environment,
                  Messenger& messenger, Membership& membership, ClusterClock& cluster_clock,
                  std::function<void(bool is_decommissioned)> on_drained);

  NodeDrain& GetDrain() { return drain_; }
  const HttpRouter& GetHttpRouter() const { return http_router_; }
  EdgeService& GetEdge() { return edge_; }
  const EdgeService& GetEdge() const { return edge_; }
  const StreamRouter& GetStreamRouter() const { return stream_router_; }
  const RenditionHost& GetRenditionHost() const { return rendition_host_; }
  const ControllerService& GetControllerService() const { return controller_service_; }

 private:
  boost::json::value DescribeNode() const;
  NodeStatus GetNodeStatus() const;

  const NodeEnvironment& environment_;
  Membership& membership_;
  MetadataLimiter metadata_limiter_;
  StreamRouter stream_router_;
  RecordingService recording_service_;
  RenditionHost rendition_host_;
  const std::unique_ptr<WebhookService> webhooks_;  // Null without a webhook URL.
  ControllerService controller_service_;
  WhipService whip_service_;
  EdgeService edge_;
  std::optional<RoomService> rooms_;
  ClusterSurvey cluster_survey_;
  CallRoutes call_routes_;
  NodeDrain drain_;
  HttpRouter http_router_;
};

}  // namespace ronde
