#include "call/state/usage_heartbeat.h"

#include <fmt/format.h>

#include "base/io/await_transaction.h"
#include "base/record_format.h"
#include "call/state/meter_confirmation.h"
#include "cluster/membership/membership_keys.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

// The most that an outage removes from the time before it.
constexpr TimeDelta kHeartbeatInterval = 5s;
// An ordinary failover has claimed the calls within this time after the last heartbeat.
constexpr TimeDelta kMaxFailoverDuration = 15s;
// Per node ID. A call's head can name an older incarnation than the last after a series of crashes.
constexpr size_t kMaxOldHeartbeatCount = 8;
constexpr size_t kMaxSampledNodeCount = 5;
constexpr TimeDelta kLeaseCheckInterval = 1s;
// Each lasts over kMaxFailoverDuration, so more do not fit between two confirmations of a meter.
constexpr size_t kMaxOutageCount = 32;
constexpr TimeDelta kRequestTimeout = 500ms;
// Requests can be lost right after a pause or a partition.
constexpr int kQueryAttemptCount = 4;
constexpr TimeDelta kQueryRetryDelay = 250ms;
// Exceeds the duration of a query, so that a node without a lease can still commit.
constexpr TimeDelta kMaxUnqueriedDuration = 5s;

struct HeartbeatRecord {
  WallTime time;

  RONDE_SERIALIZE(time)
};
using HeartbeatFormat = RecordFormat<HeartbeatRecord, 1>;

struct IncarnationRequest {
  static constexpr MessageType kType{"usage.incarnation", PriorityChannel::kControl};
  using Response = NodeIdentity;
};

std::string GetHeartbeatPrefix(NodeId node_id) {
  return fmt::format("/ronde/usage-heartbeats/{}/", ToInteger(node_id));
}

std::string GetHeartbeatKey(const NodeIdentity& node) {
  return fmt::format("{}{:016x}", GetHeartbeatPrefix(node.id), ToInteger(node.incarnation));
}

// Returns the later of `confirmation_time` and the last heartbeat, or nothing if `node` has stored none.
Task<Result<std::optional<std::pair<WallTime, Revision>>>> ReadHeartbeat(MetadataStore& store,
                                                                         NodeIdentity node,
                                                                         WallTime confirmation_time) {
  std::optional<std::pair<WallTime, Revision>> result;
  const std::string key = GetHeartbeatKey(node);
  const Result<MetadataResponse> response = co_await ReadKey(store, key);
  if (!response) co_return response.GetError();
  if (response->reads.at(0).empty()) co_return result;
  const MetadataEntry& entry = response->reads[0].front();
  // An unreadable heartbeat confirms no time, and must not block the call.
  const Result<HeartbeatRecord> heartbeat = HeartbeatFormat::Decode(entry.value, key);
  result.emplace(heartbeat ? std::max(confirmation_time, heartbeat->time) : confirmation_time,
                 entry.revision);
  co_return result;
}

Task<bool> IsRunning(Messenger& messenger, NodeIdentity node) {
  Channel<Result<NodeIdentity>> responses;
  messenger.Call(node.id, IncarnationRequest(), kRequestTimeout, responses.CreateCallback());
  const Result<NodeIdentity> response = co_await responses.Receive();
  co_return response && *response == node;
}

// Whether half of `node_count` nodes run, if `running_count` do in a sample of `candidate_count` of them.
bool IsQuorum(size_t running_count, size_t sample_count, size_t candidate_count, size_t node_count) {
  return running_count > 0 && running_count * candidate_count * 2 >= node_count * sample_count;
}

std::vector<NodeIdentity> SampleNodes(const std::vector<NodeIdentity>& nodes) {
  std::vector<NodeIdentity> sample(std::min(nodes.size(), kMaxSampledNodeCount));
  for (size_t index = 0; index < sample.size(); ++index)
    sample[index] = nodes[index * nodes.size() / sample.size()];
  return sample;
}

}  // namespace

struct UsageHeartbeat::LeaseHistoryRequest {
  static constexpr MessageType kType{"usage.lease_history", PriorityChannel::kControl};
  using Response = std::vector<Interval>;
};

UsageHeartbeat::UsageHeartbeat(Scheduler& scheduler, Messenger& messenger, const Membership& membership,
                               MetadataStore& store)
    : scheduler_(scheduler),
      messenger_(messenger),
      membership_(membership),
      store_(store),
      lease_timer_(scheduler, [this] { CheckLease(); }),
      incarnation_handler_(messenger.RegisterRequestHandler<IncarnationRequest>(
          [this](const MessageSender&, const IncarnationRequest&, const auto& responder) {
            responder(membership_.GetSelf().identity);
          })),
      history_handler_(messenger.RegisterRequestHandler<LeaseHistoryRequest>(
          [this](const MessageSender&, const LeaseHistoryRequest&, const auto& responder) {
            responder(ListLeaseIntervals());
          })),
      tasks_(scheduler) {
  lease_timer_.StartPeriodic(kLeaseCheckInterval);
}

void UsageHeartbeat::CheckLease() {
  const Timestamp now = scheduler_.GetNow();
  if (now - lease_time_ > kMaxFailoverDuration) {
    const WallTime end_time = scheduler_.GetWallTime();
    if (!std::exchange(is_in_outage_, true)) {
      const WallTime start_time = end_time - (now - lease_time_);
      outages_.push_back({start_time, start_time});
    }
    const WallTime previous_end_time = std::exchange(outages_.back().end_time, end_time);
    if (unconfirmed_outages_.empty() || unconfirmed_outages_.back().end_time != previous_end_time)
      unconfirmed_outages_.push_back({previous_end_time, end_time});
    unconfirmed_outages_.back().end_time = end_time;
    unqueried_duration_ += std::max(end_time - previous_end_time, TimeDelta());
    if (outages_.size() > kMaxOutageCount) {
      history_start_time_ = outages_.front().end_time;
      outages_.pop_front();
    }
    while (unconfirmed_outages_.size() > kMaxOutageCount) unconfirmed_outages_.pop_front();
  }
  if (!membership_.HasLease()) return;
  lease_time_ = now;
  is_in_outage_ = false;
}

std::vector<UsageHeartbeat::Interval> UsageHeartbeat::ListLeaseIntervals() {
  CheckLease();
  std::vector<Interval> intervals;
  intervals.reserve(outages_.size() + 1);
  WallTime start_time = history_start_time_;
  for (const Interval& outage : outages_)
    intervals.push_back({std::exchange(start_time, outage.end_time), outage.start_time});
  if (!is_in_outage_) intervals.push_back({start_time, scheduler_.GetWallTime()});
  return intervals;
}

void UsageHeartbeat::StartOutageQuery() {
  if (unqueried_duration_ > 0us && !std::exchange(is_querying_, true))
    tasks_.AddTask(QueryOutages(), [this](bool) { is_querying_ = false; });
}

// This node's own outage says nothing about the others, since none is revoked while etcd or the monitors are
// down.
Task<bool> UsageHeartbeat::QueryOutages() {
  const NodeIdentity self = membership_.GetSelf().identity;
  // The silence of the others means nothing while this node is still cut off.
  const std::string key = GetHeartbeatKey(self);
  const Result<MetadataResponse> response = co_await ReadKey(store_, key);
  if (!response) co_return false;
  CheckLease();
  const TimeDelta queried_duration = unqueried_duration_;
  std::vector<NodeIdentity> peers;
  for (const NodeRecord& node : membership_.GetLiveNodes()) {
    if (node.identity != self) peers.push_back(node.identity);
  }
  std::vector<NodeIdentity> pending_peers = SampleNodes(peers);
  const size_t sample_count = pending_peers.size();
  std::vector<Interval> lease_intervals;
  for (int attempt = 0; attempt < kQueryAttemptCount && !pending_peers.empty(); ++attempt) {
    if (attempt > 0) co_await SleepFor(scheduler_, kQueryRetryDelay);
    const std::vector<NodeIdentity> callees = std::exchange(pending_peers, {});
    std::vector<Channel<Result<std::vector<Interval>>>> responses(callees.size());
    for (size_t index = 0; index < callees.size(); ++index)
      messenger_.Call(callees[index].id, LeaseHistoryRequest(), kRequestTimeout,
                      responses[index].CreateCallback());
    for (size_t index = 0; index < callees.size(); ++index) {
      const Result<std::vector<Interval>> history = co_await responses[index].Receive();
      if (history) {
        lease_intervals.insert(lease_intervals.end(), history->begin(), history->end());
      } else {
        pending_peers.push_back(callees[index]);
      }
    }
    ConfirmOutages(lease_intervals, sample_count, peers.size());
  }
  unqueried_duration_ -= queried_duration;
  co_return true;
}

void UsageHeartbeat::ConfirmOutages(const std::vector<Interval>& lease_intervals, size_t sample_count,
                                    size_t peer_count) {
  for (const Interval& outage : std::exchange(unconfirmed_outages_, {})) {
    for (WallTime time = outage.start_time; time < outage.end_time;) {
      // Until the next change of the number of leases.
      Interval part{time, outage.end_time};
      size_t lease_count = 0;
      for (const Interval& lease : lease_intervals) {
        if (lease.end_time <= time) continue;
        if (lease.start_time <= time) ++lease_count;
        part.end_time = std::min(part.end_time, lease.start_time <= time ? lease.end_time : lease.start_time);
      }
      time = part.end_time;
      if (IsQuorum(lease_count, sample_count, peer_count, peer_count + 1)) continue;
      if (unconfirmed_outages_.empty() || unconfirmed_outages_.back().end_time != part.start_time)
        unconfirmed_outages_.push_back(part);
      unconfirmed_outages_.back().end_time = part.end_time;
    }
  }
}

Status UsageHeartbeat::CheckLocalOutages(const UsageMeter& meter) {
  CheckLease();
  if (unqueried_duration_ <= kMaxUnqueriedDuration || unconfirmed_outages_.empty() ||
      unconfirmed_outages_.back().end_time <= GetConfirmationTime(meter))
    return kOk;
  StartOutageQuery();
  return Error{ErrorCode::kUnavailable,
               fmt::format("node_id={} had no lease, and has yet to learn whether the other nodes have run",
                           ToInteger(membership_.GetSelf().identity.id))};
}

bool UsageHeartbeat::SkipLocalOutages(UsageMeter& meter) {
  CheckLease();
  bool has_changed = false;
  for (const Interval& outage : unconfirmed_outages_) {
    // An end in the future is from before a step of the clock.
    if (outage.end_time <= GetConfirmationTime(meter) || outage.end_time > scheduler_.GetWallTime()) continue;
    // Unlike after a failover, the recording and the encoders continue without another command.
    const UsageMeter previous = meter;
    SkipUsage(meter, outage.start_time, outage.end_time);
    meter.encoders.count = previous.encoders.count;
    meter.recordings.count = previous.recordings.count;
    meter.held_slot_count = previous.held_slot_count;
    has_changed = true;
  }
  return has_changed;
}

std::shared_ptr<const void> UsageHeartbeat::AcquireHandle() {
  std::shared_ptr<const void> handle = handle_.lock();
  if (!handle) handle_ = handle = std::make_shared<std::monostate>();
  if (!std::exchange(is_writing_, true)) tasks_.AddTask(WriteHeartbeats());
  return handle;
}

Task<bool> UsageHeartbeat::WriteHeartbeats() {
  const NodeIdentity self = membership_.GetSelf().identity;
  while (!handle_.expired()) {
    if (membership_.HasLease()) {
      // A node that restarts before the next commit would forget its leases.
      StartOutageQuery();
      MetadataTransaction write;
      write.conditions = {MakeRegisteredCondition(self)};
      write.writes = {{GetHeartbeatKey(self), HeartbeatFormat::Encode({scheduler_.GetWallTime()})}};
      const Result<bool> is_committed = co_await CommitTransaction(store_, write);
      if (is_committed && !has_deleted_old_heartbeats_) {
        const Status status = co_await DeleteOldHeartbeats();
        has_deleted_old_heartbeats_ = status.IsOk();
      }
    }
    co_await SleepFor(scheduler_, kHeartbeatInterval);
  }
  is_writing_ = false;
  co_return true;
}

Task<Status> UsageHeartbeat::DeleteOldHeartbeats() {
  const std::string prefix = GetHeartbeatPrefix(membership_.GetSelf().identity.id);
  const Result<std::vector<MetadataEntry>> entries = co_await ReadPrefix(store_, prefix);
  if (!entries) co_return entries.GetError();
  MetadataTransaction deletion;
  for (size_t index = 0; index + kMaxOldHeartbeatCount + 1 < entries->size() && index < kMaxOldHeartbeatCount;
       ++index)
    deletion.writes.push_back({(*entries)[index].key});
  if (deletion.writes.empty()) co_return kOk;
  const Result<bool> is_committed = co_await CommitTransaction(store_, deletion);
  if (!is_committed) co_return is_committed.GetError();
  co_return kOk;
}

Task<Result<std::optional<WallTime>>> UsageHeartbeat::FindOutageStart(NodeIdentity controller,
                                                                      WallTime confirmation_time) {
  const std::optional<WallTime> no_outage;
  if (scheduler_.GetWallTime() - confirmation_time <= kMaxFailoverDuration) co_return no_outage;
  const auto heartbeat = co_await ReadHeartbeat(store_, controller, confirmation_time);
  if (!heartbeat) co_return heartbeat.GetError();
  if (!*heartbeat) co_return no_outage;
  const auto [start_time, revision] = **heartbeat;
  const TimeDelta duration = scheduler_.GetWallTime() - start_time;
  if (duration <= kMaxFailoverDuration) co_return no_outage;
  if (duration <= kMaxUnconfirmedMeterAge) {
    // Then only etcd or the failover was slow, and the edges have served their participants.
    const bool has_quorum = co_await HasSurvivingQuorum(membership_.MakeEpoch(revision));
    if (has_quorum) co_return no_outage;
  }
  co_return std::optional(start_time);
}

// The view is no proof: while most nodes are down, none of them is revoked.
Task<bool> UsageHeartbeat::HasSurvivingQuorum(Epoch epoch) {
  const size_t node_count = membership_.GetLiveNodes().size();
  std::vector<NodeIdentity> old_nodes;
  for (const NodeRecord& node : membership_.GetLiveNodes()) {
    if (ToInteger(node.identity.incarnation) < ToInteger(epoch)) old_nodes.push_back(node.identity);
  }
  const std::vector<NodeIdentity> sample = SampleNodes(old_nodes);
  std::vector<Task<bool>> requests;
  requests.reserve(sample.size());
  for (const NodeIdentity& node : sample) requests.push_back(IsRunning(messenger_, node));
  size_t running_count = 0;
  for (const Task<bool>& request : requests) {
    const bool is_running = co_await request;
    if (is_running) ++running_count;
  }
  co_return IsQuorum(running_count, sample.size(), old_nodes.size(), node_count);
}

Task<Result<WallTime>> FindUsageEnd(MetadataStore& store, NodeIdentity controller, WallTime confirmation_time,
                                    WallTime takeover_time, std::optional<TimeDelta> renewal_age) {
  const auto heartbeat = co_await ReadHeartbeat(store, controller, confirmation_time);
  if (!heartbeat) co_return heartbeat.GetError();
  // A controller of release 0.3.0 stores no heartbeat.
  if (!*heartbeat && !renewal_age) co_return takeover_time;
  WallTime end_time = *heartbeat ? (*heartbeat)->first : confirmation_time;
  // Heartbeats also stop while only the cell's etcd is down.
  if (renewal_age) end_time = std::max(end_time, takeover_time - *renewal_age);
  co_return takeover_time - end_time > kMaxFailoverDuration ? end_time : takeover_time;
}

}  // namespace ronde
