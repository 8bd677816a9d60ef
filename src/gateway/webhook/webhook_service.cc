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

}  // namespace

WebhookService::WebhookService(RecordingContext& recording_context, MetadataStore& metadata_store,
                               std::optional<WebhookReceivers> receivers)
    : metadata_store_(metadata_store),
      context_{recording_context, {recording_context.scheduler, metadata_store}},
      tick_timer_(recording_context.scheduler, [this] { RunTick(); }),
      membership_observer_(
          recording_context.membership.AddObserver({.on_view_changed = [this] { AssignPartitions(); }})) {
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

void WebhookService::AssignPartitions() {
  is_started_ = is_started_ || !context_.sender || context_.sender->GetReceivers().HasAnyReceiver();
  if (!is_started_) return tick_timer_.StartAfter(kTickInterval);
  const std::vector<NodeRecord>& nodes = context_.recording.membership.GetSchedulableNodes();
  const Timestamp start_time = context_.recording.scheduler.GetNow() + kTakeoverDelay;
  const int shard_count = nodes.size() <= kMaxSmallClusterSize ? 16 : 1;
  std::map<std::string, Partition> partitions;
  for (int first_shard = 0; first_shard < kOutboxShardCount; first_shard += shard_count) {
    std::string prefix = GetOutboxShardPrefix(first_shard);
    // Omits the second hexadecimal digit, and the slash.
    if (shard_count > 1) prefix.resize(prefix.size() - 2);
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
