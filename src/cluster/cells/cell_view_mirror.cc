#include "cluster/cells/cell_view_mirror.h"

#include <fmt/format.h>

#include <ranges>
#include <set>

#include "cluster/cells/monitor_probe.h"
#include "cluster/membership/rendezvous_hash.h"

namespace ronde {
namespace {

// Bounds the updates while a cell starts. The first change is published at once.
constexpr TimeDelta kMinPublicationInterval = 50ms;
// Repairs what a partition or a restart has lost. It adds to the resume after a partition in which a
// controller has moved.
constexpr TimeDelta kPollInterval = 500ms;
// Covers a handshake on the longest route.
constexpr TimeDelta kProbeTimeout = 3 * kMaxRemoteRoundTrip;
// The nodes are told of a larger change. Each timeout that depends on the round trip has more slack.
constexpr TimeDelta kRoundTripTolerance = 20ms;

// The nodes of a lost cell count as revoked, in a view that follows the last real one. They all register
// again when the cell returns, which gives a later version still.
bool IsLost(const CellTable& table, CellId cell_id) {
  const CellRecord* cell = table.FindCell(cell_id);
  return cell != nullptr && cell->protection.IsLost();
}

ViewVersion GetServedVersion(const CellTable& table, CellId cell_id, ViewVersion version) {
  return ViewVersion{ToInteger(version) + (IsLost(table, cell_id) ? 1 : 0)};
}

}  // namespace

CellViewMirror::CellViewMirror(const CellRecord& cell, Scheduler& scheduler, Messenger& messenger,
                               MetadataStore& cell_store)
    : scheduler_(scheduler),
      messenger_(messenger),
      poll_count_(scheduler.GenerateRandom() >> 1),
      publication_timer_(scheduler, [this] { PublishView(); }),
      poll_timer_(scheduler, [this] { PollMonitors(); }),
      directory_(
          cell_store,
          {.on_node_added = [](const NodeRecord&) {},
           .on_node_revoked = [](const NodeIdentity&) {},
           .on_updated =
               [this] { publication_timer_.StartNoLaterThan(publication_time_ + kMinPublicationInterval); }}),
      table_follower_(cell.name, cell.first_node_id, cell_store, table_, [this] {
        poll_timer_.StartPeriodic(kPollInterval);
        PollMonitors();
      }) {
  handlers_.push_back(
      messenger.RegisterHandler<CellViewUpdate>(std::bind_front(&CellViewMirror::HandleUpdate, this)));
  handlers_.push_back(
      messenger.RegisterHandler<CellViewPoll>([this](const MessageSender& sender, const CellViewPoll& poll) {
        messenger_.MarkAsRemote(sender.address);
        if (!table_.IsMultiCell() || directory_.GetVersion() <= poll.known_version) return;
        SendToMonitor(sender.address, CellViewUpdate{table_.GetSelf().id, poll.known_version,
                                                     directory_.GetChangesSince(poll.known_version)});
      }));
  handlers_.push_back(messenger.RegisterHandler<CellViewSubscription>(
      std::bind_front(&CellViewMirror::HandleSubscription, this)));
  handlers_.push_back(messenger.RegisterRequestHandler<MonitorProbe>(
      [](const MessageSender&, const MonitorProbe&, const auto& responder) { responder(kOk); }));
  handlers_.push_back(messenger.RegisterRequestHandler<RemoteNodeQuery>(
      [this](const MessageSender&, const RemoteNodeQuery& query, const auto& responder) {
        responder(AnswerQuery(query));
      }));
}

template <typename Message>
void CellViewMirror::SendToMonitor(const SocketAddress& address, const Message& message) {
  messenger_.MarkAsRemote(address);
  messenger_.Send(address, message);
}

void CellViewMirror::PublishView() {
  if (!table_.IsMultiCell() || directory_.GetVersion() == published_version_) return;
  const CellViewUpdate update{table_.GetSelf().id, published_version_,
                              directory_.GetChangesSince(published_version_)};
  published_version_ = update.changes.version;
  publication_time_ = scheduler_.GetNow();
  for (const CellId cell_id : table_.ListOtherCells()) {
    for (const SocketAddress& address : table_.FindCell(cell_id)->monitor_addresses)
      SendToMonitor(address, update);
  }
}

void CellViewMirror::PollMonitors() {
  ++poll_count_;
  for (const CellId cell_id : table_.ListOtherCells()) {
    const std::vector<SocketAddress>& addresses = table_.FindCell(cell_id)->monitor_addresses;
    if (addresses.empty()) continue;
    View& view = views_[cell_id];
    const SocketAddress& address = addresses[poll_count_ % addresses.size()];
    SendToMonitor(address, CellViewPoll{view.version});
    messenger_.Call(address, MonitorProbe(), kProbeTimeout,
                    guard_.Bind([this, cell_id, send_time = scheduler_.GetNow()](const Status& status) {
                      if (HasMonitorAnswered(status)) AddRoundTrip(cell_id, scheduler_.GetNow() - send_time);
                    }));
    std::erase_if(view.subscribers, [this](const auto& entry) { return entry.second < scheduler_.GetNow(); });
  }
}

void CellViewMirror::AddRoundTrip(CellId cell_id, TimeDelta round_trip) {
  View& view = views_[cell_id];
  view.round_trips[view.sample_count++ % view.round_trips.size()] = std::min(round_trip, kMaxRemoteRoundTrip);
  if (std::chrono::abs(view.GetRoundTrip() - view.announced_round_trip) <= kRoundTripTolerance) return;
  view.announced_round_trip = view.GetRoundTrip();
  messenger_.SendToMany(
      view.subscribers | std::views::keys,
      CellViewNotice{cell_id, GetServedVersion(table_, cell_id, view.version), view.announced_round_trip});
}

void CellViewMirror::HandleUpdate(const MessageSender& sender, const CellViewUpdate& update) {
  messenger_.MarkAsRemote(sender.address);
  View& view = views_[update.cell];
  const ViewChanges& changes = update.changes;
  // Otherwise the version that is served for a lost cell could pass the one with which it returns.
  if (changes.version <= view.version || IsLost(table_, update.cell)) return;
  if (update.base_version > view.version) return SendToMonitor(sender.address, CellViewPoll{view.version});

  std::vector<NodeRecord> nodes;
  for (const NodeId node_id : changes.live_node_ids) {
    const NodeRecord* known = FindNodeById(changes.added_nodes, node_id);
    if (known == nullptr) known = FindNodeById(view.nodes, node_id);
    if (known == nullptr) continue;
    const auto marks = std::ranges::lower_bound(changes.marks, node_id, {}, &NodeMarks::node_id);
    const bool is_marked = marks != changes.marks.end() && marks->node_id == node_id;
    NodeRecord& node = nodes.emplace_back(*known);
    node.drain_state = is_marked ? marks->drain_state : DrainState::kNone;
    node.is_detached = is_marked && marks->is_detached;
  }
  view.version = changes.version;
  view.nodes = std::move(nodes);
  view.schedulable_nodes.clear();
  if (!changes.marks.empty())
    std::ranges::copy_if(view.nodes, std::back_inserter(view.schedulable_nodes), &NodeRecord::IsSchedulable);
  messenger_.SendToMany(view.subscribers | std::views::keys, CellViewNotice{update.cell, view.version});
}

void CellViewMirror::HandleSubscription(const MessageSender& sender,
                                        const CellViewSubscription& subscription) {
  for (const auto& [cell_id, known_version] : subscription.known_versions) {
    View& view = views_[cell_id];
    view.subscribers[sender.address] = scheduler_.GetNow() + CellViewSubscription::kLifetime;
    const ViewVersion version = GetServedVersion(table_, cell_id, view.version);
    if (version > known_version) messenger_.Send(sender.address, CellViewNotice{cell_id, version});
  }
}

Result<RemoteNodeAnswer> CellViewMirror::AnswerQuery(const RemoteNodeQuery& query) const {
  const auto entry = views_.find(query.cell);
  if (entry == views_.end() || entry->second.version == ViewVersion{}) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("the monitor has no view of cell_id={} yet", ToInteger(query.cell))};
  }
  const View& view = entry->second;
  RemoteNodeAnswer answer{.version = GetServedVersion(table_, query.cell, view.version),
                          .round_trip = view.GetRoundTrip()};
  if (IsLost(table_, query.cell)) return answer;
  const std::vector<NodeRecord>& candidates =
      view.schedulable_nodes.empty() ? view.nodes : view.schedulable_nodes;
  for (const std::string& key : query.keys) {
    if (const NodeRecord* node = SelectNodeByHash(candidates, key))
      answer.selected_node_ids.push_back(node->identity.id);
  }
  std::set<NodeId> node_ids(query.node_ids.begin(), query.node_ids.end());
  node_ids.insert(answer.selected_node_ids.begin(), answer.selected_node_ids.end());
  for (const NodeId node_id : node_ids) {
    if (const NodeRecord* node = FindNodeById(view.nodes, node_id)) answer.nodes.push_back(*node);
  }
  return answer;
}

}  // namespace ronde
