#include "gateway/webhook/webhook_service.h"

#include <fmt/format.h>

#include "call/state/call_keys.h"
#include "cluster/membership/rendezvous_hash.h"

namespace ronde {
namespace {

// Each watch polls a proxy once a second, so a cluster up to this size watches 16 shards at a time.
constexpr size_t kMaxSmallClusterSize = 16;
// In this time, a predecessor that is still running deletes what was acknowledged.
constexpr TimeDelta kTakeoverDelay = 300ms;
constexpr TimeDelta kTickInterval = 1s;
constexpr TimeDelta kProbeTimeout = 500ms;

int CountShardsPerPartition(const std::vector<NodeRecord>& nodes) {
  return nodes.size() <= kMaxSmallClusterSize ? 16 : 1;
}

std::string GetPartitionPrefix(std::string shard_prefix, const std::vector<NodeRecord>& nodes) {
  // Omits the second hexadecimal digit, and the slash.
  if (CountShardsPerPartition(nodes) > 1) shard_prefix.resize(shard_prefix.size() - 2);
  return shard_prefix;
}

}  // namespace

// To any node of a call's former home. It succeeds if that cell has no undelivered entry before `key`.
struct WebhookService::OutboxProbe {
  static constexpr MessageType kType{"webhook.outbox_probe", PriorityChannel::kControl};
  using Response = std::monostate;

  CallId call_id;
  std::string key;
  bool is_forwarded = false;

  RONDE_SERIALIZE(call_id, key, is_forwarded)
};

WebhookService::WebhookService(RecordingContext& recording_context, MetadataStore& metadata_store,
                               std::optional<WebhookReceivers> receivers, RemoteCells* cells)
    : metadata_store_(metadata_store),
      context_{recording_context, {recording_context.scheduler, metadata_store}},
      tick_timer_(recording_context.scheduler, [this] { RunTick(); }),
      membership_observer_(
          recording_context.membership.AddObserver({.on_view_changed = [this] { AssignPartitions(); }})),
      probe_handler_(recording_context.messenger.RegisterRequestHandler<OutboxProbe>(
          [this](const MessageSender&, const OutboxProbe& probe, const auto& responder) {
            AnswerProbe(probe, responder);
          })) {
  if (cells != nullptr) {
    context_.check_former_home = [cells](uint16_t cell_id, const CallId& call_id, const std::string& key,
                                         std::function<void(Status)> callback) {
      const CellRecord* cell = cells->GetTable().FindCell(CellId{cell_id});
      if (cell != nullptr && cell->state == CellState::kRetired) return callback(kOk);
      cells->CallCell(CellId{cell_id}, call_id, OutboxProbe{call_id, key}, 2 * kProbeTimeout,
                      std::move(callback));
    };
  }
  if (receivers)
    context_.sender.emplace(recording_context.scheduler, recording_context.counters, *std::move(receivers));
  AssignPartitions();
}

uint64_t WebhookService::CountPendingEvents() const {
  uint64_t event_count = 0;
  for (const auto& [prefix, partition] : partitions_) {
    for (const OutboxShard& shard : partition.shards) event_count += shard.CountEvents();
  }
  return event_count;
}

// Only the node that serves the call's shard knows the entries of its pages.
void WebhookService::AnswerProbe(const OutboxProbe& probe, std::function<void(Status)> callback) {
  RecordingContext& recording = context_.recording;
  const std::string shard_prefix = GetOutboxPrefix(probe.call_id).substr(0, GetOutboxShardPrefix(0).size());
  const std::vector<NodeRecord>& nodes = recording.membership.GetSchedulableNodes();
  const std::string prefix = GetPartitionPrefix(shard_prefix, nodes);
  if (const auto partition = partitions_.find(prefix); partition != partitions_.end()) {
    const OutboxShard& shard =
        *std::ranges::find(partition->second.shards, shard_prefix, &OutboxShard::GetPrefix);
    if (!shard.MayHaveEntryBefore(probe.call_id, probe.key)) return callback(kOk);
  } else if (const NodeRecord* owner = SelectNodeByHash(nodes, prefix);
             owner != nullptr && !probe.is_forwarded) {
    return recording.messenger.Call(owner->identity.id, OutboxProbe{probe.call_id, probe.key, true},
                                    kProbeTimeout, std::move(callback));
  }
  callback(Error{ErrorCode::kUnavailable, fmt::format("call_id={} may have undelivered events before key={}",
                                                      probe.call_id, probe.key)});
}

void WebhookService::AssignPartitions() {
  is_started_ = is_started_ || !context_.sender || context_.sender->GetReceivers().HasAnyReceiver();
  if (!is_started_) return tick_timer_.StartAfter(kTickInterval);
  const std::vector<NodeRecord>& nodes = context_.recording.membership.GetSchedulableNodes();
  const Timestamp start_time = context_.recording.scheduler.GetNow() + kTakeoverDelay;
  const int shard_count = CountShardsPerPartition(nodes);
  std::map<std::string, Partition> partitions;
  for (int first_shard = 0; first_shard < kOutboxShardCount; first_shard += shard_count) {
    const std::string prefix = GetPartitionPrefix(GetOutboxShardPrefix(first_shard), nodes);
    const NodeRecord* owner = SelectNodeByHash(nodes, prefix);
    if (owner == nullptr || owner->identity != context_.recording.membership.GetSelf().identity) continue;
    if (partitions.insert(partitions_.extract(prefix)).inserted) continue;
    Partition& partition = partitions[prefix] = {start_time};
    for (int shard = first_shard; shard < first_shard + shard_count; ++shard)
      partition.shards.emplace_back(context_, GetOutboxShardPrefix(shard));
  }
  partitions_ = std::move(partitions);
  tick_timer_.StartNoLaterThan(start_time);
}

void WebhookService::RunTick() {
  if (!is_started_) return AssignPartitions();
  const Timestamp now = context_.recording.scheduler.GetNow();
  tick_timer_.StartAt(now + kTickInterval);
  context_.event_count = CountPendingEvents();
  context_.call_count = context_.shard_count = context_.unpaged_size = 0;
  context_.event_counts_by_tenant.clear();
  for (auto& [prefix, partition] : partitions_) {
    for (const OutboxShard& shard : partition.shards) {
      context_.call_count += shard.GetCallCount();
      ++context_.shard_count;
      context_.unpaged_size += shard.GetUnpagedSize();
      shard.AddEventCounts(context_.event_counts_by_tenant);
    }
    if (partition.start_time > now) {
      tick_timer_.StartNoLaterThan(partition.start_time);
    } else if (!partition.watch) {
      partition.watch =
          metadata_store_.WatchPrefix(prefix, [&shards = partition.shards](const auto& changes) {
            for (OutboxShard& shard : shards) shard.ApplyChanges(changes);
          });
    }
  }
}

}  // namespace ronde
