#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/auth/cluster_keys.h"
#include "base/counters.h"
#include "base/io/cpu_burner.h"
#include "base/io/datagram_socket.h"
#include "base/io/disk.h"
#include "base/io/http.h"
#include "base/io/metadata_store.h"
#include "base/io/process_usage.h"
#include "base/io/resource_usage.h"
#include "base/io/scheduler.h"
#include "base/io/task.h"
#include "base/io/worker_pool.h"
#include "cluster/cells/cell_table_follower.h"
#include "cluster/membership/known_node.h"
#include "server/node/node_config.h"

namespace ronde {

struct LiveStreamNetwork;
class ObjectStore;
struct RoomNetwork;
class WebhookTransport;
class WebRtcTransport;

// The node's view of its machine, real or simulated. Everything in it outlives the node.
struct NodeEnvironment {
  Scheduler& scheduler;
  WebRtcTransport& webrtc_transport;
  DatagramSocket& peer_socket;
  MetadataStore& etcd;  // The node's roles reach it through the monitors' proxies.
  Disk& disk;
  WorkerPool& worker_pool;
  CpuBurner& cpu_burner;
  Counters& counters;
  // Served without authorisation, by path: the meeting page.
  std::map<std::string, HttpResponse> static_files;
  const RoomNetwork* room_network = nullptr;  // Null disables SIP.
  // For a load test with a media sample. The renditions of other calls hold a slot, and encode nothing until
  // it returns true. Null in production.
  std::function<bool(const CallId&)> has_media;
  std::function<ProcessUsage()> measure_process;           // Null in a simulation.
  WebhookTransport* webhook_transport = nullptr;           // Needed for any webhook URL.
  std::function<void(const NodeIdentity&)> on_registered;  // For each incarnation. May be null.
  // Decorates the node's access to the metadata, whichever path it takes. May be null.
  std::function<std::unique_ptr<MetadataStore>(std::unique_ptr<MetadataStore>)> wrap_metadata_store;
  // Returns the usage since its previous call. Null for a machine without limits.
  std::function<ResourceUsage()> measure_resources;
  ObjectStore* object_store = nullptr;                     // Null disables uploads.
  const LiveStreamNetwork* live_stream_network = nullptr;  // Null allows no live stream.
};

class MembershipAgent;
class Messenger;
class NodeIncarnation;
struct RoomHandoff;
class Upgrade;

// A media node. It registers with the cluster, and starts again as a new incarnation when the cluster
// has revoked the current one.
class Node : public HttpService {
 public:
  Node(NodeConfig config, ClusterKeyRings keys, NodeEnvironment environment);
  ~Node() override;

  void HandleRequest(HttpRequest request, HttpResponder responder) override;
  void AcceptWebSocket(std::string_view target, std::unique_ptr<WebSocket> web_socket) override;

  // `on_left` runs once the node has left the cluster for good, also after a drain that the API started.
  void SetLeaveCallback(std::function<void(bool is_decommissioned)> on_left) {
    on_left_ = std::move(on_left);
  }
  // Moves the node's work away, and then leaves. `on_left` may run inside this call, and inside the next.
  void Drain();
  // Revokes the incarnation, so that other nodes take over its work at once, and does not register again.
  void LeaveCluster();

  // Returns the routes of the HTTP API, as "METHOD path". The node must be registered.
  std::vector<std::string> ListRoutes() const;

  Timestamp registration_start_time_;
  // Null while the node is not registered.
  NodeIncarnation* FindIncarnation() const { return incarnation_.get(); }

 private:
  void StartRegistration();
  void StartUpgrade();
  void LoadCellTable();
  void FollowCellTable(const std::string& cell_name);
  void StartIncarnation();
  void HandleRevocation();

  const NodeConfig config_;
  const ClusterKeyRings keys_;
  const NodeEnvironment environment_;
  const std::unique_ptr<RoomHandoff> room_handoff_;
  std::unique_ptr<Messenger> messenger_;
  std::unique_ptr<MetadataStore> metadata_store_;
  std::unique_ptr<MembershipAgent> membership_agent_;
  CellTable cell_table_;
  std::unique_ptr<TaskSet> cell_lookup_;                    // Only in a cell, without `cell_name`.
  std::unique_ptr<CellTableFollower> cell_table_follower_;  // Null unless the cluster is a cell.
  // Null until the node is registered, and the data of earlier releases is migrated.
  std::unique_ptr<NodeIncarnation> incarnation_;
  // Null until the node is registered.
  std::unique_ptr<Upgrade> upgrade_;
  std::function<void(bool)> on_left_;
  bool is_leaving_ = false;
  NodeExit exit_ = NodeExit::kStopped;
};

}  // namespace ronde
