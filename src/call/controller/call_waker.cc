#include "call/controller/call_waker.h"

#include <algorithm>

#include "call/protocol/controller_link.h"
#include "call/state/call_keys.h"
#include "call/state/head_retention.h"
#include "cluster/membership/rendezvous_hash.h"

namespace ronde {
namespace {

// The second covers a stalled watch of the first, and the time until a successor has its snapshot.
constexpr size_t kWatcherCount = 2;
// Lets the edges of moved calls report first, and collects the changes of a zone's loss.
constexpr TimeDelta kMembershipDelay = 1s;
constexpr TimeDelta kRetryInterval = 1s;
// 10,000 calls a second, which take the main thread about 1 ms at a time.
constexpr int kMaxBatchSize = 100;
constexpr TimeDelta kBatchInterval = 10ms;
constexpr int kSweepPageSize = 100;
constexpr TimeDelta kSweepPageInterval = 100ms;
constexpr TimeDelta kSweepInterval = 10min;

// A head that stays for its credentials is also woken for a while after `expiry_time`, which clears its
// settings and sessions.
bool NeedsExpiry(const CallHead& head, const HomeClaimer* home_claimer, WallTime now) {
  return GetHeadDeletionTime(head, home_claimer) <= now ||
         (head.expiry_time <= now && now < head.expiry_time + 3 * kSweepInterval);
}

}  // namespace

CallWaker::CallWaker(const ControllerContext& context, const HomeClaimer* home_claimer)
    : context_(context),
      home_claimer_(home_claimer),
      membership_timer_(context.scheduler, [this] { HandleMembershipChange(); }),
      check_timer_(context.scheduler, [this] { CheckDueCalls(); }),
      membership_observer_(context.membership.AddObserver({.on_view_changed = [this] {
        membership_timer_.StartNoLaterThan(context_.scheduler.GetNow() + kMembershipDelay);
      }})) {
  membership_timer_.StartAfter({});
}

void CallWaker::HandleMembershipChange() {
  std::vector<const NodeRecord*> nodes =
      RankNodesByHash(context_.membership.GetSchedulableNodes(), kActiveCallPrefix);
  nodes.resize(std::min(nodes.size(), kWatcherCount));
  if (std::ranges::count(nodes, context_.membership.GetSelf().identity, &NodeRecord::identity) == 0) {
    watch_.reset();
    calls_.clear();
    return check_times_.clear();
  }
  if (!watch_) {
    watch_ = context_.metadata_store->WatchPrefix(std::string(kActiveCallPrefix),
                                                  std::bind_front(&CallWaker::HandleChanges, this));
  }
  // The calls of failed nodes go first.
  for (const auto& [call_id, call] : calls_)
    SetCheckTime(call_id,
                 context_.scheduler.GetNow() + (context_.membership.IsLive(call.controller) ? 1us : 0us));
}

void CallWaker::HandleChanges(const MetadataChanges& changes) {
  if (changes.is_snapshot) {
    calls_.clear();
    check_times_.clear();
  }
  for (const MetadataEntry& entry : changes.updated) {
    const CallId call_id = entry.key.substr(kActiveCallPrefix.size());
    const Result<NodeIdentity> controller = ActiveCallFormat::Decode(entry.value, entry.key);
    calls_[call_id].controller = controller ? *controller : NodeIdentity();
    SetCheckTime(call_id, context_.scheduler.GetNow());
  }
  for (const std::string& key : changes.deleted_keys) {
    const CallId call_id = key.substr(kActiveCallPrefix.size());
    SetCheckTime(call_id, std::nullopt);
    calls_.erase(call_id);
  }
}

void CallWaker::SetCheckTime(const CallId& call_id, std::optional<Timestamp> time) {
  if (const std::optional<Timestamp> previous_time = std::exchange(calls_[call_id].check_time, time))
    check_times_.erase({*previous_time, call_id});
  if (!time) return;
  check_times_.emplace(*time, call_id);
  check_timer_.StartNoLaterThan(std::max(*time, next_batch_time_));
}

void CallWaker::CheckDueCalls() {
  const Timestamp now = context_.scheduler.GetNow();
  next_batch_time_ = now + kBatchInterval;
  for (int count = 0; count < kMaxBatchSize && !check_times_.empty() && check_times_.begin()->first <= now;
       ++count) {
    const CallId call_id = check_times_.begin()->second;
    const NodeIdentity controller = SelectController(context_.membership, call_id);
    const bool is_claimed = calls_.at(call_id).controller == controller;
    SetCheckTime(call_id, is_claimed ? std::nullopt : std::optional(now + kRetryInterval));
    if (!is_claimed) context_.messenger.Send(controller.id, WakeCallMessage{call_id});
  }
  if (!check_times_.empty())
    check_timer_.StartNoLaterThan(std::max(check_times_.begin()->first, next_batch_time_));
}

Task<bool> CallWaker::SweepHeads() {
  for (std::string start_after;;) {
    const TimeDelta delay = start_after.empty() ? kSweepInterval : kSweepPageInterval;
    co_await SleepFor(context_.scheduler, delay);
    const MetadataRange range{std::string(kCallHeadPrefix), true, std::exchange(start_after, {}),
                              kSweepPageSize};
    if (!context_.membership.IsResponsibleFor(kCallHeadPrefix)) continue;
    Channel<Result<MetadataResponse>> responses;
    context_.metadata_store->ExecuteTransaction({.reads = {range}}, responses.CreateCallback());
    const Result<MetadataResponse> response = co_await responses.Receive();
    if (!response) continue;
    const std::vector<MetadataEntry>& entries = response->reads.at(0);
    for (const MetadataEntry& entry : entries) {
      const Result<CallHead> head = CallHeadFormat::Decode(entry.value, entry.key);
      if (!head || !NeedsExpiry(*head, home_claimer_, context_.scheduler.GetWallTime())) continue;
      const CallId call_id = entry.key.substr(kCallHeadPrefix.size());
      context_.messenger.Send(SelectController(context_.membership, call_id).id, WakeCallMessage{call_id});
    }
    if (std::ssize(entries) == kSweepPageSize) start_after = entries.back().key;
  }
}

}  // namespace ronde
