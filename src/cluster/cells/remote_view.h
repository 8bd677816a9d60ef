#pragma once

#include <set>

#include "base/io/timer.h"
#include "cluster/cells/cell_view_messages.h"
#include "cluster/membership/messenger.h"
#include "cluster/transport/round_trip_estimator.h"

namespace ronde {

// The part of one other cell's view that this node uses: single nodes, and the nodes that keys select. It
// asks the monitors of the local cell, and forgets what has not been used for a while.
class RemoteView {
 public:
  struct Callbacks {
    std::function<void(const NodeIdentity&)> on_node_revoked;
    std::function<void(const std::string& key)> on_selection_changed;
    // Precedes the other two.
    std::function<void()> on_answered;
  };

  // The references must outlive this object. `monitor_addresses` is not empty.
  RemoteView(CellId cell_id, Scheduler& scheduler, Messenger& messenger,
             const std::vector<SocketAddress>& monitor_addresses, const Callbacks& callbacks);

  // See RemoteNodes.
  bool IsLive(const NodeIdentity& node);
  bool IsRevoked(const NodeIdentity& node);
  std::optional<MessageSender> ResolveNode(NodeId node_id, bool& is_pending);
  void HandleSender(const MessageSender& sender);
  // Returns no value during the first lookup, and while the cell has no node.
  std::optional<NodeIdentity> SelectNode(const std::string& key);

  void HandleNotice(const SocketAddress& monitor_address, ViewVersion version,
                    std::optional<TimeDelta> round_trip);
  void RemoveUnusedEntries();

  ViewVersion GetVersion() const { return version_; }
  TimeDelta GetRoundTrip() const { return round_trip_; }
  size_t GetEntryCount() const { return nodes_.size() + selections_.size(); }

 private:
  struct Node {
    // Each incarnation up to this version is `newest`, or is revoked.
    ViewVersion version{};
    // From an answer, or above `version` from a message that the node sent.
    std::optional<MessageSender> newest;
    // Those that were asked about or known, and are not revoked yet.
    std::set<Incarnation> observed_incarnations;
    Timestamp use_time;

    bool IsRevoked(Incarnation incarnation) const;
  };
  struct Selection {
    ViewVersion version{};
    std::optional<NodeIdentity> node;
    Timestamp use_time;
  };

  Node& UseNode(NodeId node_id);
  void SendQuery();
  void ApplyAnswer(const RemoteNodeQuery& query, const RemoteNodeAnswer& answer);

  const CellId cell_id_;
  Scheduler& scheduler_;
  Messenger& messenger_;
  const std::vector<SocketAddress>& monitor_addresses_;
  const Callbacks& callbacks_;
  size_t monitor_index_;
  // The newest that a monitor has. An entry with a lower one is queried.
  ViewVersion version_{1};
  TimeDelta round_trip_ = kMaxRemoteRoundTrip;
  std::map<NodeId, Node> nodes_;
  std::map<std::string, Selection> selections_;
  bool is_query_in_flight_ = false;
  Timer query_timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
