#include "testing/metadata_checker/metadata_checker.h"

#include <fmt/format.h>

#include <algorithm>

namespace ronde::simulation {
namespace {

constexpr std::string_view kPrefix = "checked/";
constexpr int kKeyCount = 12;
constexpr TimeDelta kMaxPause = 10ms;

Revision GetKeyRevision(const std::map<std::string, MetadataEntry>& state, const std::string& key) {
  const auto entry = state.find(key);
  return entry == state.end() ? 0 : entry->second.revision;
}

bool AreEntriesEqual(const MetadataEntry& left, const MetadataEntry& right) {
  return left.key == right.key && left.value == right.value && left.revision == right.revision;
}

}  // namespace

MetadataChecker::MetadataChecker(Scheduler& scheduler, MetadataStore& store)
    : scheduler_(scheduler),
      watch_(store.WatchPrefix("", std::bind_front(&MetadataChecker::RecordChanges, this))) {}

void MetadataChecker::RecordChanges(const MetadataChanges& changes) {
  RONDE_CHECK(changes.is_snapshot == states_.empty());
  State state = states_.empty() ? State() : states_.rbegin()->second;
  for (const std::string& key : changes.deleted_keys) state.erase(key);
  for (const MetadataEntry& entry : changes.updated) {
    if (!entry.key.starts_with(kPrefix)) continue;
    state[entry.key] = entry;
    ++write_counts_by_value_[entry.value];
  }
  states_[changes.revision] = std::move(state);
}

void MetadataChecker::StartClient(MetadataStore& store) {
  ++running_client_count_;
  SendTransaction(store);
}

bool MetadataChecker::IsComplete() const {
  return running_client_count_ == 0 && states_.rbegin()->first >= highest_revision_;
}

MetadataTransaction MetadataChecker::GenerateTransaction() {
  const auto draw = [this](int count) { return static_cast<int>(scheduler_.GenerateRandom() % count); };
  const auto draw_key = [&] { return fmt::format("{}{:02}", kPrefix, draw(kKeyCount)); };
  MetadataTransaction transaction{.priority = static_cast<MetadataPriority>(draw(3))};
  if (draw(3) > 0) {
    // Conditions on other keys than the written one expose write skew.
    for (int count = draw(3); count > 0; --count) {
      const std::string key = draw_key();
      transaction.conditions.push_back({key, GetKeyRevision(states_.rbegin()->second, key),
                                        static_cast<MetadataCondition::Comparison>(draw(8) == 0)});
    }
    transaction.writes.push_back({draw_key()});
    if (draw(5) > 0) transaction.writes[0].value = std::to_string(next_value_++);
  }
  if (transaction.writes.empty() || draw(2) == 0) transaction.reads.push_back({draw_key()});
  if (draw(10) == 0) transaction.reads.push_back({std::string(kPrefix), true, draw_key(), draw(3)});
  return transaction;
}

void MetadataChecker::SendTransaction(MetadataStore& store) {
  if (is_stopped_) {
    --running_client_count_;
    return;
  }
  const Operation operation{GenerateTransaction(), highest_revision_};
  store.ExecuteTransaction(
      operation.transaction, guard_.Bind([this, &store, operation](const Result<MetadataResponse>& response) {
        if (response) {
          operations_.push_back({operation.transaction, operation.start_revision, *response});
          highest_revision_ = std::max(highest_revision_, response->revision);
          if (response->conditions_held) write_count_ += operation.transaction.writes.size();
        }
        scheduler_.ScheduleTask(
            scheduler_.GetNow() + TimeDelta(scheduler_.GenerateRandom() % kMaxPause.count()),
            guard_.Bind([this, &store] { SendTransaction(store); }));
      }));
}

const MetadataChecker::State& MetadataChecker::GetState(Revision revision) const {
  return std::prev(states_.upper_bound(std::max(revision, states_.begin()->first)))->second;
}

std::string MetadataChecker::FindViolation(const Operation& operation) const {
  const auto& [transaction, start_revision, response] = operation;
  if (response.revision < start_revision) return fmt::format("is older than revision={}", start_revision);
  const State& state = GetState(response.revision);
  const MetadataWrite* write = transaction.writes.empty() ? nullptr : transaction.writes.data();
  if (write != nullptr && !response.conditions_held) {
    if (write->value && write_counts_by_value_.contains(*write->value)) return "failed, but was applied";
    write = nullptr;
  }
  if (write != nullptr) {
    const auto entry = state.find(write->key);
    const bool is_applied =
        write->value ? entry != state.end() && response.revision > start_revision &&
                           AreEntriesEqual(entry->second, {write->key, *write->value, response.revision})
                     : entry == state.end();
    if (!is_applied) return "succeeded, but was not applied at its revision";
  }
  // All other writes of the same revision count as earlier ones. A deletion of an absent key has no revision.
  const auto check_conditions = [&](const State& previous_state) {
    return std::ranges::all_of(operation.transaction.conditions, [&](const MetadataCondition& condition) {
      const bool is_own_key = write != nullptr && write->key == condition.key;
      return (GetKeyRevision(is_own_key ? previous_state : state, condition.key) == condition.revision) ==
             (condition.comparison == MetadataCondition::Comparison::kEqual);
    });
  };
  if (check_conditions(GetState(response.revision - 1)) != response.conditions_held &&
      !(write != nullptr && !write->value && check_conditions(state)))
    return fmt::format("has conditions_held={}", response.conditions_held);
  for (size_t index = 0; index < transaction.reads.size(); ++index) {
    const MetadataRange& range = transaction.reads[index];
    std::vector<MetadataEntry> expected_entries;
    for (const auto& [key, entry] : state) {
      const bool has_space = range.limit == 0 || std::ssize(expected_entries) < range.limit;
      if (has_space && (range.is_prefix ? key > range.start_after : key == range.key))
        expected_entries.push_back(entry);
    }
    if (!std::ranges::equal(response.reads.at(index), expected_entries, AreEntriesEqual))
      return fmt::format("has a wrong read of key={}", range.key);
  }
  return "";
}

std::vector<std::string> MetadataChecker::ListViolations() const {
  std::vector<std::string> violations;
  for (const Operation& operation : operations_) {
    if (const std::string violation = FindViolation(operation); !violation.empty())
      violations.push_back(
          fmt::format("a response with revision={} {}", operation.response.revision, violation));
  }
  for (const auto& [value, count] : write_counts_by_value_) {
    if (count > 1) violations.push_back(fmt::format("value={} was written count={} times", value, count));
  }
  return violations;
}

}  // namespace ronde::simulation
