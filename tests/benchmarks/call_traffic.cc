#include "tests/benchmarks/call_traffic.h"

#include <fmt/format.h>

#include <set>

namespace ronde::tools {
namespace {

// The peak has 40,000 calls, 260,000 participants and 14,400 renditions on 600 nodes.
constexpr size_t kCallsPerNode = 67;
constexpr int64_t kInitialSessionCount = 6;
constexpr size_t kRenditionsPerNode = 24;
// The busiest of 13,400 calls then gets 3.5% of the commands.
constexpr double kZipfExponent = 0.8;
constexpr size_t kMaxCommandsPerTransaction = 30;
constexpr size_t kHeadSize = 150;
constexpr size_t kValueSize = 200;
constexpr TimeDelta kDeletionInterval = 1s;
constexpr TimeDelta kRetryDelay = 50ms;
constexpr TimeDelta kRevocationDelay = 600ms;
constexpr TimeDelta kTakeoverSpread = 200ms;
// Not the real prefix, whose nodes the monitors would revoke for their missing heartbeats.
constexpr std::string_view kBenchmarkNodePrefix = "/ronde/benchmark_nodes/";

std::string FormatCallId(size_t index) { return fmt::format("meeting-{:016x}", index * 0x9e3779b97f4a7c15); }
std::string FormatNodeKey(size_t index) { return fmt::format("{}{}", kBenchmarkNodePrefix, index); }
std::string FormatCallPrefix(std::string_view id) { return fmt::format("/ronde/calls/{}/", id); }
std::string FormatHeadKey(std::string_view id) { return FormatCallPrefix(id) + "head"; }
std::string FormatHead(int64_t committed_count) { return fmt::format("{:<{}}", committed_count, kHeadSize); }

std::string FormatSessionKey(std::string_view id, int64_t number) {
  return fmt::format("{}sessions/participant-{:08}", FormatCallPrefix(id), number);
}

// Even commands are joins, and odd ones are leaves of the oldest session.
MetadataWrite MakeSessionWrite(std::string_view id, int64_t command_number) {
  if (command_number % 2 == 1) return {FormatSessionKey(id, command_number / 2)};
  return {FormatSessionKey(id, kInitialSessionCount + command_number / 2), std::string(kValueSize, 's')};
}

// A transaction writes each key once, so a leave replaces the join of the same session.
std::vector<MetadataWrite> ListSessionWrites(std::string_view id, int64_t first_number, int64_t end_number) {
  std::vector<MetadataWrite> writes;
  for (int64_t number = first_number; number < end_number; ++number) {
    const MetadataWrite write = MakeSessionWrite(id, number);
    std::erase_if(writes, [&](const MetadataWrite& earlier) { return earlier.key == write.key; });
    writes.push_back(write);
  }
  return writes;
}

}  // namespace

CallTraffic::CallTraffic(Scheduler& scheduler, const std::vector<MetadataStore*>& stores, uint64_t seed)
    : scheduler_(scheduler), random_engine_(seed), arrival_timer_(scheduler, [this] { AddDueCommands(); }) {
  for (MetadataStore* store : stores) {
    nodes_.push_back({store});
    watches_.push_back(store->WatchPrefix(std::string(kBenchmarkNodePrefix), [](const MetadataChanges&) {}));
  }
  std::vector<double> weights;
  for (size_t index = 0; index < kCallsPerNode * nodes_.size(); ++index) {
    calls_.push_back({FormatCallId(index), DrawLiveNode()});
    weights.push_back(std::pow(static_cast<double>(index + 1), -kZipfExponent));
  }
  call_distribution_ = {weights.begin(), weights.end()};
}

std::vector<MetadataWrite> CallTraffic::ListInitialEntries(size_t node_count) {
  std::vector<MetadataWrite> entries;
  entries.reserve(node_count * (1 + kCallsPerNode * (1 + kInitialSessionCount)));
  for (size_t index = 0; index < node_count; ++index)
    entries.push_back({FormatNodeKey(index), std::string(kValueSize, 'n')});
  for (size_t index = 0; index < kCallsPerNode * node_count; ++index) {
    const std::string id = FormatCallId(index);
    entries.push_back({FormatHeadKey(id), FormatHead(0)});
    for (int64_t number = 0; number < kInitialSessionCount; ++number)
      entries.push_back({FormatSessionKey(id, number), std::string(kValueSize, 's')});
  }
  return entries;
}

void CallTraffic::LoadCalls() {
  for (Call& call : calls_) LoadCall(call);
}

void CallTraffic::StartCommands(double commands_per_second) {
  interval_distribution_ = std::exponential_distribution(commands_per_second);
  next_arrival_time_ = scheduler_.GetNow();
  arrival_timer_.StartPeriodic(1ms);
}

void CallTraffic::FailZone() {
  for (size_t index = 0; index < nodes_.size(); index += 3) {
    nodes_[index].is_failed = true;
    watches_[index] = {};
  }
  const auto draw_takeover_time = [this] {
    return scheduler_.GetNow() + kRevocationDelay + TimeDelta(random_engine_() % kTakeoverSpread.count());
  };
  for (Call& call : calls_) {
    if (!nodes_[call.node_index].is_failed) continue;
    call.node_index = DrawLiveNode();
    call.is_busy = true;
    scheduler_.ScheduleTask(draw_takeover_time(), [this, &call] { LoadCall(call); });
  }
  for (size_t index = 0; index < kRenditionsPerNode * nodes_.size() / 3; ++index) {
    ++pending_takeover_count_;
    const Timestamp time = draw_takeover_time();
    scheduler_.ScheduleTask(time, [this, index, time] {
      TakeOverRendition(DrawLiveNode(), fmt::format("/ronde/benchmark_owners/{}", FormatCallId(index)), time);
    });
  }
}

bool CallTraffic::IsIdle() const {
  return pending_takeover_count_ == 0 && std::ranges::none_of(calls_, &Call::is_busy);
}

void CallTraffic::VerifyCalls() {
  for (Call& call : calls_) {
    call.is_busy = true;
    const auto verify = [this, &call](const MetadataResponse& response) {
      std::vector<std::string> expected_keys{FormatHeadKey(call.id)};
      for (int64_t number = call.committed_count / 2;
           number < kInitialSessionCount + (call.committed_count + 1) / 2; ++number)
        expected_keys.push_back(FormatSessionKey(call.id, number));
      const std::vector<MetadataEntry>& entries = response.reads.at(0);
      const bool is_right = std::ranges::equal(entries, expected_keys, {}, &MetadataEntry::key) &&
                            entries.front().value == FormatHead(call.committed_count);
      counters_.Increment(is_right ? "verified_calls" : "wrong_calls");
      call.is_busy = false;
    };
    ExecuteTransaction(call.node_index, {.reads = {{FormatCallPrefix(call.id), true}}}, verify, nullptr);
  }
}

void CallTraffic::AddDueCommands() {
  while (next_arrival_time_ <= scheduler_.GetNow()) {
    Call& call = calls_[call_distribution_(random_engine_)];
    call.arrival_times.push_back(next_arrival_time_);
    if (!call.is_busy) CommitCommands(call);
    next_arrival_time_ +=
        std::chrono::round<TimeDelta>(std::chrono::duration<double>(interval_distribution_(random_engine_)));
  }
}

void CallTraffic::LoadCall(Call& call) {
  call.is_busy = true;
  const auto adopt = [this, &call](const MetadataResponse& response) {
    const MetadataEntry& head = response.reads.at(0).at(0);
    ConfirmCommands(call, std::stoll(head.value), head.revision);
  };
  ExecuteTransaction(call.node_index, {.reads = {{FormatCallPrefix(call.id), true}}}, adopt, nullptr);
}

void CallTraffic::CommitCommands(Call& call, bool is_retry) {
  call.is_busy = true;
  const int64_t end_number =
      call.committed_count +
      static_cast<int64_t>(std::min(call.arrival_times.size(), kMaxCommandsPerTransaction));
  const std::string head_key = FormatHeadKey(call.id);
  const std::string outbox_key = fmt::format("/ronde/outbox/{}/{:012}", call.id, call.committed_count);
  MetadataTransaction transaction{
      .conditions = {{head_key, call.head_revision},
                     {FormatNodeKey(call.node_index), 0, MetadataCondition::Comparison::kNotEqual}},
      .writes = ListSessionWrites(call.id, call.committed_count, end_number)};
  transaction.writes.push_back({head_key, FormatHead(end_number)});
  transaction.writes.push_back(
      {outbox_key, std::string(kValueSize * (end_number - call.committed_count), 'e')});
  counters_.Increment(is_retry ? "repeated_transactions" : "transactions");
  const auto confirm = [this, &call, end_number, outbox_key](const MetadataResponse& response) {
    // An earlier transaction with an unknown outcome was applied.
    if (!response.conditions_held) return LoadCall(call);
    std::vector<MetadataWrite>& deletions = nodes_[call.node_index].outbox_deletions;
    if (deletions.empty()) {
      scheduler_.ScheduleTask(scheduler_.GetNow() + kDeletionInterval,
                              std::bind_front(&CallTraffic::DeleteOutboxEntries, this, call.node_index));
    }
    deletions.push_back({outbox_key});
    ConfirmCommands(call, end_number, response.revision);
  };
  ExecuteTransaction(call.node_index, std::move(transaction), confirm,
                     [this, &call] { CommitCommands(call, true); });
}

void CallTraffic::ConfirmCommands(Call& call, int64_t committed_count, Revision head_revision) {
  RONDE_CHECK(committed_count >= call.committed_count &&
              committed_count <= call.committed_count + std::ssize(call.arrival_times));
  for (; call.committed_count < committed_count; ++call.committed_count, call.arrival_times.pop_front())
    command_samples_.push_back(
        {call.arrival_times.front(), scheduler_.GetNow() - call.arrival_times.front()});
  call.head_revision = head_revision;
  call.is_busy = false;
  if (!call.arrival_times.empty()) CommitCommands(call);
}

void CallTraffic::DeleteOutboxEntries(size_t node_index) {
  std::vector<MetadataWrite>& deletions = nodes_[node_index].outbox_deletions;
  while (!deletions.empty()) {
    const auto begin =
        deletions.end() - std::min<ptrdiff_t>(std::ssize(deletions), BatchMetadataStore::kMaxBatchSize);
    const auto count_deletions = [this, count = deletions.end() - begin](const MetadataResponse&) {
      counters_.GetCounter("deleted_outbox_entries") += count;
    };
    ExecuteTransaction(node_index, {.writes = {begin, deletions.end()}}, count_deletions, nullptr);
    deletions.erase(begin, deletions.end());
  }
}

void CallTraffic::TakeOverRendition(size_t node_index, const std::string& key, Timestamp start_time) {
  const auto finish = [this, start_time](const MetadataResponse&) {
    takeover_samples_.push_back({start_time, scheduler_.GetNow() - start_time});
    --pending_takeover_count_;
  };
  const auto claim = [this, node_index, key, finish](const MetadataResponse&) {
    ExecuteTransaction(
        node_index,
        {.conditions = {{key, 0}, {FormatNodeKey(node_index), 0, MetadataCondition::Comparison::kNotEqual}},
         .writes = {{key, std::string(kHeadSize, 'o')}},
         .priority = MetadataPriority::kUrgent},
        finish, nullptr);
  };
  ExecuteTransaction(node_index, {.reads = {{key}}}, claim, nullptr);
}

void CallTraffic::ExecuteTransaction(size_t node_index, MetadataTransaction transaction,
                                     std::function<void(const MetadataResponse&)> on_response,
                                     std::function<void()> retry) {
  if (nodes_[node_index].is_failed) return;
  if (!retry) retry = [=, this] { ExecuteTransaction(node_index, transaction, on_response, nullptr); };
  nodes_[node_index].store->ExecuteTransaction(
      std::move(transaction), [this, node_index, on_response = std::move(on_response),
                               retry = std::move(retry)](const Result<MetadataResponse>& response) {
        if (nodes_[node_index].is_failed) return;
        if (response) return on_response(*response);
        counters_.Increment("errors");
        scheduler_.ScheduleTask(scheduler_.GetNow() + kRetryDelay, [this, node_index, retry] {
          if (!nodes_[node_index].is_failed) retry();
        });
      });
}

size_t CallTraffic::DrawLiveNode() {
  for (;;) {
    if (const size_t index = random_engine_() % nodes_.size(); !nodes_[index].is_failed) return index;
  }
}

}  // namespace ronde::tools
