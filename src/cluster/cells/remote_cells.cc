#include "cluster/cells/remote_cells.h"

#include <fmt/format.h>

#include "cluster/membership/rendezvous_hash.h"

namespace ronde {
namespace {

// An edge uses its call's home with each report, and a room's standby with each copy.
constexpr TimeDelta kUnusedHomeTimeout = 30s;
// Between two resolutions of one call's home.
constexpr TimeDelta kMinResolutionInterval = 250ms;
// Covers a client's handshake on a slow link.
constexpr TimeDelta kAnnouncementLifetime = 2s;

struct HomeAnnouncement {
  static constexpr MessageType kType{"cells.home_announcement", PriorityChannel::kControl};

  CallId call_id;  // Empty in a message that only opens a link.
  CellId cell{};

  RONDE_SERIALIZE(call_id, cell)
};

}  // namespace

RemoteCells::RemoteCells(Scheduler& scheduler, Messenger& messenger, Membership& membership,
                         const CellTable& table, std::vector<SocketAddress> monitor_addresses)
    : scheduler_(scheduler),
      messenger_(messenger),
      membership_(membership),
      table_(table),
      monitor_addresses_(std::move(monitor_addresses)),
      view_callbacks_{.on_node_revoked = std::bind_front(&Membership::NotifyRemoteNodeRevoked, &membership),
                      .on_selection_changed =
                          [this](const std::string& key) {
                            if (homes_.contains(key)) membership_.NotifyRemoteControllerChanged(key);
                          },
                      .on_answered =
                          [this] {
                            messenger_.SendUnresolvedMessages();
                            ServeWaitingRequests();
                          }},
      subscription_count_(scheduler.GenerateRandom() >> 1),
      request_timer_(scheduler, [this] { ServeWaitingRequests(); }),
      maintenance_timer_(scheduler, [this] { RunMaintenance(); }),
      notice_handler_(messenger.RegisterHandler<CellViewNotice>(
          [this](const MessageSender& sender, const CellViewNotice& notice) {
            GetCell(notice.cell).view->HandleNotice(sender.address, notice.version, notice.round_trip);
          })),
      announcement_handler_(messenger.RegisterHandler<HomeAnnouncement>(
          [this](const MessageSender&, const HomeAnnouncement& message) {
            HandleAnnouncement(message.call_id, message.cell);
          })) {
  membership.SetRemoteNodes(this);
  maintenance_timer_.StartPeriodic(CellViewSubscription::kInterval);
}

RemoteCells::~RemoteCells() { membership_.SetRemoteNodes(nullptr); }

RemoteCells::Cell& RemoteCells::GetCell(CellId cell_id) {
  Cell& cell = cells_[cell_id];
  if (!cell.view) {
    cell = {
        std::make_unique<RemoteView>(cell_id, scheduler_, messenger_, monitor_addresses_, view_callbacks_),
        scheduler_.GenerateRandom()};
  }
  return cell;
}

RemoteView* RemoteCells::FindView(NodeId node_id) {
  const CellRecord* cell = table_.FindCellOfNode(node_id);
  return cell != nullptr ? GetCell(cell->id).view.get() : nullptr;
}

void RemoteCells::SelectNode(CellId cell_id, const std::string& key, Timestamp deadline,
                             NodeCallback callback) {
  if (cell_id == table_.GetSelf().id)
    return callback(SelectNodeByHash(membership_.GetSchedulableNodes(), key)->identity.id);
  if (const std::optional<NodeIdentity> node = GetCell(cell_id).view->SelectNode(key))
    return callback(node->id);
  waiting_requests_.push_back({cell_id, key, deadline, std::move(callback)});
  request_timer_.StartNoLaterThan(deadline);
}

void RemoteCells::ServeWaitingRequests() {
  for (WaitingRequest& request : std::exchange(waiting_requests_, {})) {
    if (scheduler_.GetNow() < request.deadline) {
      SelectNode(request.cell_id, request.key, request.deadline, std::move(request.callback));
    } else {
      request.callback(Error{ErrorCode::kUnavailable,
                             fmt::format("no live node of cell_id={} is known", ToInteger(request.cell_id))});
    }
  }
}

void RemoteCells::HandleContactError(CellId cell_id, uint64_t contact, const Error& error) {
  Cell& cell = GetCell(cell_id);
  if (cell.contact == contact && (error.code == ErrorCode::kTimeout || error.code == ErrorCode::kUnavailable))
    ++cell.contact;
}

TimeDelta RemoteCells::GetRoundTrip(CellId cell_id) const {
  if (cell_id == table_.GetSelf().id) return {};
  const auto cell = cells_.find(cell_id);
  return cell != cells_.end() ? cell->second.view->GetRoundTrip() : kMaxRemoteRoundTrip;
}

TimeDelta RemoteCells::GetRoundTrip(NodeId node_id) const {
  const CellRecord* cell = table_.FindCellOfNode(node_id);
  return cell != nullptr ? GetRoundTrip(cell->id) : kMaxRemoteRoundTrip;
}

std::string_view RemoteCells::GetRegion(NodeId node_id) const {
  const CellRecord* cell = table_.FindCellOfNode(node_id);
  return cell != nullptr ? std::string_view(cell->region) : std::string_view();
}

bool RemoteCells::IsLive(const NodeIdentity& node) {
  RemoteView* view = FindView(node.id);
  return view != nullptr && view->IsLive(node);
}

bool RemoteCells::IsRevoked(const NodeIdentity& node) {
  RemoteView* view = FindView(node.id);
  return view != nullptr && view->IsRevoked(node);
}

std::optional<MessageSender> RemoteCells::ResolveNode(NodeId node_id, bool& is_pending) {
  RemoteView* view = FindView(node_id);
  return view != nullptr ? view->ResolveNode(node_id, is_pending) : std::nullopt;
}

void RemoteCells::HandleSender(const MessageSender& sender) {
  if (RemoteView* view = FindView(sender.id)) view->HandleSender(sender);
}

void RemoteCells::ResolveHome(const CallId& call_id, HomeRequest request, CallDirectory::Callback callback) {
  directory_->ResolveHome(call_id, std::move(request),
                          guard_.Bind([this, call_id, callback = std::move(callback)](
                                          const Result<std::optional<CallHome>>& home) {
                            if (home && *home) SetHome(call_id, (*home)->cell);
                            callback(home);
                          }));
}

void RemoteCells::SetHome(const CallId& call_id, CellId cell_id) {
  cell_id = table_.FindSuccessor(cell_id);
  Home& home = homes_[call_id];
  home.use_time = scheduler_.GetNow();
  if (std::exchange(home.cell_id, cell_id) != cell_id) membership_.NotifyRemoteControllerChanged(call_id);
}

void RemoteCells::HandleTableChange() {
  std::vector<CallId> moved_call_ids;
  for (const auto& [call_id, home] : homes_) {
    if (home.cell_id && table_.FindSuccessor(*home.cell_id) != home.cell_id)
      moved_call_ids.push_back(call_id);
  }
  for (const CallId& call_id : moved_call_ids) SetHome(call_id, *homes_.at(call_id).cell_id);
}

void RemoteCells::PresumeHome(const CallId& call_id, CellId cell_id) {
  if (!FindHome(call_id) && table_.FindCell(cell_id) != nullptr) SetHome(call_id, cell_id);
}

std::optional<CellId> RemoteCells::FindHome(const CallId& call_id) const {
  const auto home = homes_.find(call_id);
  return home != homes_.end() ? home->second.cell_id : std::nullopt;
}

void RemoteCells::AnnounceHome(const CallId& call_id, NodeId node_id) {
  if (const std::optional<CellId> cell_id = FindHome(call_id))
    messenger_.Send(node_id, HomeAnnouncement{call_id, *cell_id});
}

void RemoteCells::HandleAnnouncement(const CallId& call_id, CellId cell_id) {
  if (call_id.empty() || table_.FindCell(cell_id) == nullptr) return;
  PresumeHome(call_id, cell_id);
  if (FindHome(call_id) != cell_id) return;
  homes_.at(call_id).announcement_time = scheduler_.GetNow();
  if (cell_id == table_.GetSelf().id) return;
  SelectNode(cell_id, call_id, scheduler_.GetNow() + kAnnouncementLifetime,
             [this](const Result<NodeId>& node_id) {
               if (node_id) messenger_.Send(*node_id, HomeAnnouncement());
             });
}

std::optional<CellId> RemoteCells::FindAnnouncedHome(const CallId& call_id) const {
  const auto home = homes_.find(call_id);
  const bool is_recent =
      home != homes_.end() && home->second.announcement_time > scheduler_.GetNow() - kAnnouncementLifetime;
  return is_recent ? home->second.cell_id : std::nullopt;
}

void RemoteCells::StartResolution(const CallId& call_id, Home& home) {
  if (home.is_resolving || scheduler_.GetNow() < home.next_resolution_time) return;
  home.is_resolving = true;
  home.next_resolution_time = scheduler_.GetNow() + kMinResolutionInterval;
  if (home.cell_id) directory_->InvalidateHome(call_id);
  ResolveHome(call_id, {.may_create = true}, [this, call_id](const auto&) {
    if (const auto entry = homes_.find(call_id); entry != homes_.end()) entry->second.is_resolving = false;
  });
}

std::optional<NodeIdentity> RemoteCells::FindRemoteController(const CallId& call_id) {
  Home& home = homes_[call_id];
  home.use_time = scheduler_.GetNow();
  if (!home.cell_id) {
    StartResolution(call_id, home);
    return kUnknownController;
  }
  if (home.cell_id == table_.GetSelf().id) return std::nullopt;
  return GetCell(*home.cell_id).view->SelectNode(call_id).value_or(kUnknownController);
}

void RemoteCells::RefreshHome(const CallId& call_id) {
  if (const auto home = homes_.find(call_id); home != homes_.end()) StartResolution(call_id, home->second);
}

size_t RemoteCells::CountEntries() const {
  size_t count = homes_.size();
  for (const auto& [cell_id, cell] : cells_) count += cell.view->GetEntryCount();
  return count;
}

void RemoteCells::RunMaintenance() {
  std::erase_if(homes_, [this](const auto& entry) {
    return entry.second.use_time < scheduler_.GetNow() - kUnusedHomeTimeout;
  });
  const SocketAddress& monitor_address =
      monitor_addresses_[++subscription_count_ % monitor_addresses_.size()];
  CellViewSubscription subscription;
  for (const auto& [cell_id, cell] : cells_) {
    cell.view->RemoveUnusedEntries();
    if (cell.view->GetEntryCount() > 0) subscription.known_versions[cell_id] = cell.view->GetVersion();
    if (subscription.known_versions.size() == CellViewSubscription::kMaxCellCount)
      messenger_.Send(monitor_address, std::exchange(subscription, {}));
  }
  if (!subscription.known_versions.empty()) messenger_.Send(monitor_address, subscription);
  messenger_.SendUnresolvedMessages();
}

}  // namespace ronde
