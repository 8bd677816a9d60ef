#include "pipeline/encoding/ownership_sweeper.h"

#include "cluster/membership/rendezvous_hash.h"
#include "pipeline/encoding/ownership_record.h"

namespace ronde {
namespace {

// At most 500 keys are read or deleted per second, which is within a proxy's rate for background writes.
constexpr int kPageSize = 100;
constexpr TimeDelta kPageInterval = 200ms;
// A new controller learns from a revoked owner's key that its rendition may use the failover reserve.
constexpr TimeDelta kFailoverTimeout = 10s;

}  // namespace

OwnershipSweeper::OwnershipSweeper(Scheduler& scheduler, MetadataStore& metadata_store,
                                   Membership& membership, Counters& counters)
    : metadata_store_(metadata_store),
      membership_(membership),
      counters_(counters),
      timer_(scheduler, [this] { ReadNextPage(); }),
      membership_observer_(membership.AddObserver(
          {.on_node_revoked = [this](const auto&) { failover_timer_.StartAfter(kFailoverTimeout); }})),
      failover_timer_(scheduler, [this] {
        if (std::exchange(is_postponed_, false)) ReadNextPage();
      }) {
  timer_.StartAfter(kSweepInterval);
}

void OwnershipSweeper::ReadNextPage() {
  const NodeRecord* sweeping_node = SelectNodeByHash(membership_.GetSchedulableNodes(), kOwnershipPrefix);
  if (sweeping_node == nullptr || sweeping_node->identity != membership_.GetSelf().identity)
    return FinishSweep();
  metadata_store_.ExecuteTransaction({.reads = {{.key = std::string(kOwnershipPrefix),
                                                 .is_prefix = true,
                                                 .start_after = last_key_,
                                                 .limit = kPageSize}}},
                                     guard_.Bind(std::bind_front(&OwnershipSweeper::HandlePage, this)));
}

void OwnershipSweeper::HandlePage(const Result<MetadataResponse>& response) {
  if (!response) return FinishSweep();
  is_postponed_ = failover_timer_.IsRunning();
  if (is_postponed_) return;
  const std::vector<MetadataEntry>& entries = response->reads.at(0);
  for (const MetadataEntry& entry : entries) {
    const Result<Ownership> ownership = DecodeOwnership(entry);
    if (!ownership || membership_.IsLive(ownership->owner)) continue;
    metadata_store_.ExecuteTransaction(
        {.conditions = {{entry.key, entry.revision}, MakeRevokedCondition(ownership->owner)},
         .writes = {{.key = entry.key}},
         .priority = MetadataPriority::kBackground},
        guard_.Bind([this](const Result<MetadataResponse>& deletion) {
          if (deletion && deletion->conditions_held) counters_.Increment("encoding_ownership_keys_swept");
        }));
  }
  if (std::ssize(entries) < kPageSize) return FinishSweep();
  last_key_ = entries.back().key;
  timer_.StartAfter(kPageInterval);
}

void OwnershipSweeper::FinishSweep() {
  last_key_.clear();
  timer_.StartAfter(kSweepInterval);
}

}  // namespace ronde
