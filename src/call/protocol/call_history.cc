#include "call/protocol/call_history.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "cluster/membership/rendezvous_hash.h"

namespace ronde {
namespace {

// A crash loses the records of this long.
constexpr TimeDelta kCopyInterval = 500ms;
// Per interval and kind. A full history is copied again within 10 s.
constexpr size_t kMaxBatchSize = 1000;
// Holds about twice the capacity.
constexpr uint64_t kMaxDiskLogSize = 16 << 20;

}  // namespace

struct CallHistory::CopyMessage {
  static constexpr MessageType kType{"call.history_copy", Lane::kBulk};

  std::vector<Entry<TimelineEvent>> events;
  std::vector<Entry<ConnectionReport>> connections;
  // Present if they have changed. The backup notes the sender's failure in their timelines.
  std::optional<std::vector<CallId>> served_call_ids;
  RONDE_SERIALIZE(events, connections, served_call_ids)
};

template <typename Record>
void CallHistory::Log<Record>::Append(std::vector<Entry<Record>>& batch, const NodeIdentity& owner) {
  std::erase_if(batch, [&](const Entry<Record>& entry) {
    return !entry_hashes.insert(ComputeHash(Serialize(entry))).second;
  });
  for (const Entry<Record>& entry : batch) entries.push_back({entry.call_id, entry.record, owner});
  while (entries.size() > kCapacity) {
    entry_hashes.erase(ComputeHash(Serialize(entries.front())));
    entries.pop_front();
    if (copy_index > 0) --copy_index;
  }
}

template <typename Record>
std::vector<CallHistory::Entry<Record>> CallHistory::Log<Record>::TakeBatch(const NodeIdentity& self) {
  std::vector<Entry<Record>> batch;
  for (; copy_index < entries.size() && batch.size() < kMaxBatchSize; ++copy_index) {
    Entry<Record>& entry = entries[copy_index];
    if (entry.owner == self && !std::exchange(entry.is_copied, true)) batch.push_back(entry);
  }
  return batch;
}

template <typename Record>
void CallHistory::Log<Record>::AdoptEntries(const NodeIdentity& owner, const NodeIdentity& self) {
  copy_index = 0;
  for (Entry<Record>& entry : entries) {
    if (entry.owner != owner) continue;
    entry.owner = self;
    entry.is_copied = false;
  }
}

CallHistory::CallHistory(Scheduler& scheduler, Messenger& messenger, Membership& membership, Disk& disk,
                         std::function<std::vector<CallId>()> list_served_calls)
    : scheduler_(scheduler),
      messenger_(messenger),
      membership_(membership),
      self_(membership.GetSelf().identity),
      list_served_calls_(std::move(list_served_calls)),
      disk_log_(scheduler, disk, ".history", kMaxDiskLogSize,
                std::bind_front(&CallHistory::LoadEntries, this)),
      copy_timer_(scheduler, [this] { SendCopies(); }),
      copy_handler_(messenger.RegisterHandler<CopyMessage>(std::bind_front(&CallHistory::HandleCopy, this))),
      membership_observer_(membership.AddObserver(
          {.on_node_revoked = std::bind_front(&CallHistory::HandleNodeRevoked, this)})) {
  copy_timer_.StartPeriodic(kCopyInterval);
}

void CallHistory::AddEvent(const CallId& call_id, TimelineEvent event) {
  StoreEntries({.events = {{call_id, std::move(event)}}}, self_);
}

void CallHistory::AddConnection(const CallId& call_id, ConnectionReport report) {
  StoreEntries({.connections = {{call_id, std::move(report)}}}, self_);
}

void CallHistory::AppendEntries(CopyMessage& batch, const NodeIdentity& owner) {
  events_.Append(batch.events, owner);
  connections_.Append(batch.connections, owner);
}

void CallHistory::StoreEntries(CopyMessage batch, const NodeIdentity& owner) {
  AppendEntries(batch, owner);
  if (batch.events.empty() && batch.connections.empty()) return;
  disk_log_.AppendRecord(Serialize(batch), scheduler_.GetWallTime() + kRetention);
}

// It is unknown whether another node still has the entries, so this node copies them again.
void CallHistory::LoadEntries(ByteView record) {
  if (Result<CopyMessage> batch = Deserialize<CopyMessage>(record)) AppendEntries(*batch, self_);
}

CallRecords CallHistory::FindRecords(const CallRecordQuery& query) const {
  const WallTime min_time = scheduler_.GetWallTime() - kRetention;
  const auto is_selected = [&](const std::string& identity) {
    return query.identity.empty() || identity.empty() || identity == query.identity;
  };
  CallRecords found;
  for (const auto& [call_id, event, owner, is_copied] : events_.entries) {
    if (call_id == query.call_id && event.time > min_time && is_selected(event.identity))
      found.events.push_back(event);
  }
  for (const auto& [call_id, report, owner, is_copied] : connections_.entries) {
    if (call_id == query.call_id && report.end_time > min_time && is_selected(report.identity))
      found.connections.push_back(report);
  }
  CallRecords records;
  records.Merge(std::move(found));
  return records;
}

void CallHistory::HandleCopy(const NodeIdentity& sender, CopyMessage message) {
  const NodeIdentity owner = membership_.IsRevoked(sender) ? self_ : sender;
  StoreEntries({std::move(message.events), std::move(message.connections)}, owner);
  if (owner == self_) return;
  std::vector<CallId>& call_ids = served_calls_by_node_[sender];
  if (message.served_call_ids) call_ids = *std::move(message.served_call_ids);
}

void CallHistory::HandleNodeRevoked(const NodeIdentity& node) {
  if (backup_ == node) backup_.reset();
  const auto served_calls = served_calls_by_node_.extract(node);
  if (!served_calls) return;
  events_.AdoptEntries(node, self_);
  connections_.AdoptEntries(node, self_);
  for (const CallId& call_id : served_calls.mapped()) {
    AddEvent(call_id, {.time = scheduler_.GetWallTime(),
                       .type = TimelineEventType::kNodeFailed,
                       .node_id = node.id,
                       .detail = "edge"});
  }
}

// It stays the backup until it is revoked, so a node that joins causes no copying.
void CallHistory::SelectBackup() {
  const NodeRecord* selected = nullptr;
  for (const NodeRecord* node :
       RankNodesByHash(membership_.GetSchedulableNodes(), fmt::format("history/{}", ToInteger(self_.id)))) {
    if (node->identity == self_) continue;
    const bool is_in_other_zone = node->zone != membership_.GetSelf().zone;
    if (selected == nullptr || is_in_other_zone) selected = node;
    if (is_in_other_zone) break;
  }
  if (selected == nullptr) return;
  backup_ = selected->identity;
  copied_call_ids_.clear();
  events_.AdoptEntries(self_, self_);
  connections_.AdoptEntries(self_, self_);
}

void CallHistory::SendCopies() {
  std::vector<CallId> call_ids = list_served_calls_();
  if (!backup_ && (!call_ids.empty() || !events_.entries.empty() || !connections_.entries.empty()))
    SelectBackup();
  if (!backup_) return;
  CopyMessage message{events_.TakeBatch(self_), connections_.TakeBatch(self_)};
  if (call_ids != copied_call_ids_) message.served_call_ids = copied_call_ids_ = std::move(call_ids);
  if (message.served_call_ids || !message.events.empty() || !message.connections.empty())
    messenger_.Send(backup_->id, message);
}

}  // namespace ronde
