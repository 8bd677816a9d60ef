#include "cluster/cells/remote_view.h"

namespace ronde {
namespace {

// Everything that depends on a remote node sends to it, or asks about it, at least every few seconds.
constexpr TimeDelta kUnusedTimeout = 30s;
// The monitor is in the same cell.
constexpr TimeDelta kQueryTimeout = 100ms;
constexpr TimeDelta kRetryDelay = 20ms;

}  // namespace

RemoteView::RemoteView(CellId cell_id, Scheduler& scheduler, Messenger& messenger,
                       const std::vector<SocketAddress>& monitor_addresses, const Callbacks& callbacks)
    : cell_id_(cell_id),
      scheduler_(scheduler),
      messenger_(messenger),
      monitor_addresses_(monitor_addresses),
      callbacks_(callbacks),
      monitor_index_(scheduler.GenerateRandom() % monitor_addresses.size()),
      query_timer_(scheduler, [this] { SendQuery(); }) {}

bool RemoteView::Node::IsRevoked(Incarnation incarnation) const {
  return (newest && incarnation < newest->incarnation) ||
         (ToInteger(incarnation) <= ToInteger(version) && (!newest || incarnation != newest->incarnation));
}

RemoteView::Node& RemoteView::UseNode(NodeId node_id) {
  const auto [entry, is_new] = nodes_.try_emplace(node_id);
  entry->second.use_time = scheduler_.GetNow();
  if (is_new) query_timer_.StartNoLaterThan(entry->second.use_time);
  return entry->second;
}

bool RemoteView::IsLive(const NodeIdentity& node) {
  return !IsRevoked(node) && ToInteger(node.incarnation) <= ToInteger(nodes_.at(node.id).version);
}

bool RemoteView::IsRevoked(const NodeIdentity& node) {
  Node& entry = UseNode(node.id);
  if (entry.IsRevoked(node.incarnation)) return true;
  entry.observed_incarnations.insert(node.incarnation);
  return false;
}

std::optional<MessageSender> RemoteView::ResolveNode(NodeId node_id, bool& is_pending) {
  const Node& entry = UseNode(node_id);
  is_pending = entry.version < version_ || !entry.observed_incarnations.empty();
  return entry.newest;
}

void RemoteView::HandleSender(const MessageSender& sender) {
  if (!IsRevoked(sender)) nodes_.at(sender.id).newest = sender;
}

std::optional<NodeIdentity> RemoteView::SelectNode(const std::string& key) {
  const auto [entry, is_new] = selections_.try_emplace(key);
  entry->second.use_time = scheduler_.GetNow();
  if (is_new) query_timer_.StartNoLaterThan(entry->second.use_time);
  return entry->second.node;
}

void RemoteView::HandleNotice(const SocketAddress& monitor_address, ViewVersion version,
                              std::optional<TimeDelta> round_trip) {
  round_trip_ = round_trip.value_or(round_trip_);
  if (version <= version_) return;
  version_ = version;
  const auto monitor = std::ranges::find(monitor_addresses_, monitor_address);
  if (monitor != monitor_addresses_.end()) monitor_index_ = monitor - monitor_addresses_.begin();
  query_timer_.StartNoLaterThan(scheduler_.GetNow());
}

void RemoteView::RemoveUnusedEntries() {
  const auto is_unused = [this](const auto& entry) {
    return entry.second.use_time < scheduler_.GetNow() - kUnusedTimeout;
  };
  std::erase_if(nodes_, is_unused);
  std::erase_if(selections_, is_unused);
}

void RemoteView::SendQuery() {
  if (is_query_in_flight_) return;
  RemoteNodeQuery query{cell_id_};
  for (const auto& [node_id, node] : nodes_) {
    if (node.version < version_) query.node_ids.push_back(node_id);
  }
  for (const auto& [key, selection] : selections_) {
    if (selection.version < version_) query.keys.push_back(key);
  }
  if (query.node_ids.empty() && query.keys.empty()) return;
  is_query_in_flight_ = true;
  messenger_.Call(monitor_addresses_[monitor_index_], query, kQueryTimeout + messenger_.GetCongestionDelay(),
                  guard_.Bind([this, query](const Result<RemoteNodeAnswer>& answer) {
                    is_query_in_flight_ = false;
                    const bool is_current = answer && answer->version >= version_;
                    if (!is_current) monitor_index_ = (monitor_index_ + 1) % monitor_addresses_.size();
                    query_timer_.StartAfter(is_current ? 0us : kRetryDelay);
                    if (answer) ApplyAnswer(query, *answer);
                  }));
}

void RemoteView::ApplyAnswer(const RemoteNodeQuery& query, const RemoteNodeAnswer& answer) {
  version_ = std::max(version_, answer.version);
  round_trip_ = answer.round_trip;
  std::vector<NodeId> node_ids = query.node_ids;
  for (const NodeId node_id : answer.selected_node_ids) node_ids.push_back(node_id);
  std::vector<NodeIdentity> revoked_nodes;
  for (const NodeId node_id : node_ids) {
    Node& node = nodes_.try_emplace(node_id, Node{.use_time = scheduler_.GetNow()}).first->second;
    if (node.version >= answer.version) continue;
    node.version = answer.version;
    if (!node.newest || ToInteger(node.newest->incarnation) <= ToInteger(answer.version)) {
      node.newest.reset();
      if (const NodeRecord* record = FindNodeById(answer.nodes, node_id)) {
        node.newest = {record->identity, record->peer_address};
        node.observed_incarnations.insert(record->identity.incarnation);
      }
    }
    std::erase_if(node.observed_incarnations, [&](Incarnation incarnation) {
      if (node.IsRevoked(incarnation)) revoked_nodes.push_back({node_id, incarnation});
      return node.IsRevoked(incarnation);
    });
  }
  std::vector<std::string> changed_keys;
  for (size_t index = 0; index < query.keys.size(); ++index) {
    const auto entry = selections_.find(query.keys[index]);
    if (entry == selections_.end() || entry->second.version >= answer.version) continue;
    const NodeRecord* record = index < answer.selected_node_ids.size()
                                   ? FindNodeById(answer.nodes, answer.selected_node_ids[index])
                                   : nullptr;
    const std::optional<NodeIdentity> node = record ? std::optional(record->identity) : std::nullopt;
    entry->second.version = answer.version;
    if (std::exchange(entry->second.node, node) != node) changed_keys.push_back(entry->first);
  }
  callbacks_.on_answered();
  for (const NodeIdentity& node : revoked_nodes) callbacks_.on_node_revoked(node);
  for (const std::string& key : changed_keys) callbacks_.on_selection_changed(key);
}

}  // namespace ronde
