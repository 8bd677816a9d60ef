#include "cluster/cells/directory_witness.h"

#include <spdlog/spdlog.h>

#include "base/io/await_transaction.h"
#include "cluster/cells/directory_keys.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

// Between two updates by one monitor, at random.
constexpr TimeDelta kMinUpdateInterval = 1s;
constexpr TimeDelta kMaxUpdateInterval = 2s;
constexpr TimeDelta kRetryDelay = 100ms;
// Followed by <cell name>/<index>. The values are empty.
constexpr std::string_view kMarkerPrefix = "/ronde/directory/markers/";
// Of each cell. The transactions of one batch must write different keys.
constexpr uint64_t kMarkerKeyCount = 2 * BatchMetadataStore::kMaxBatchSize;

// An absent or unreadable key shows no update.
uint64_t DecodeCounter(const std::vector<MetadataEntry>& entries) {
  const Result<uint64_t> counter =
      entries.empty() ? uint64_t{0} : WitnessFormat::Decode(entries[0].value, entries[0].key);
  return counter ? *counter : 0;
}

// A rebuild raises the upper half of every counter.
uint64_t GetRebuildNumber(uint64_t counter) { return counter >> 32; }

// `marker` is the result of reading the marker key of `write`, and `counter` is from the same transaction.
bool IsWriteLost(const DirectoryWrite& write, const std::vector<MetadataEntry>& marker, uint64_t counter) {
  return GetRebuildNumber(counter) <= write.rebuild_number && GetKeyRevision(marker) < write.revision;
}

// Any key serves while no write is known.
MetadataRange CreateMarkerRead(const DirectoryWrite& write) {
  return {write.revision != 0 ? write.marker_key : std::string(kDirectoryDamageKey)};
}

}  // namespace

DirectoryWitness::DirectoryWitness(std::string_view cell_name, Scheduler& scheduler, Messenger& messenger,
                                   MetadataStore& cell_store, MetadataStore& directory)
    : cell_name_(cell_name),
      key_(GetWitnessKey(cell_name)),
      scheduler_(scheduler),
      cell_store_(cell_store),
      directory_(directory),
      marker_count_(scheduler.GenerateRandom() % kMarkerKeyCount),
      last_write_(cell_name_, scheduler, messenger, cell_store),
      watch_(cell_store.WatchPrefix(std::string(kWitnessCopyKey),
                                    [this](const MetadataChanges& changes) {
                                      counter_ =
                                          std::max(counter_.value_or(0), DecodeCounter(changes.updated));
                                    })),
      updates_(RunUpdates()) {}

std::string DirectoryWitness::SelectMarkerKey() {
  std::string key = fmt::format("{}{}/{}", kMarkerPrefix, cell_name_, ++marker_count_ % kMarkerKeyCount);
  return key != last_write_.GetWrite().marker_key ? key : SelectMarkerKey();
}

MetadataStore::Callback DirectoryWitness::AddChecks(MetadataTransaction& transaction,
                                                    MetadataStore::Callback callback) {
  const std::string marker_key = transaction.writes.empty() ? "" : SelectMarkerKey();
  if (!marker_key.empty()) transaction.writes.push_back({marker_key, ""});
  transaction.conditions.push_back({std::string(kDirectoryDamageKey), 0});
  const size_t read_count = transaction.reads.size();
  transaction.reads.push_back({std::string(kDirectoryDamageKey)});
  transaction.reads.push_back({key_});
  transaction.reads.push_back(CreateMarkerRead(last_write_.GetWrite()));
  // The counter and the write that are known now are valid for a transaction that is sent afterwards.
  return [this, marker_key, read_count, min_counter = counter_, last_write = last_write_.GetWrite(),
          callback = std::move(callback)](Result<MetadataResponse> response) {
    if (!response) return callback(std::move(response));
    if (!min_counter)
      return callback(Error{ErrorCode::kUnavailable, "the monitor has not read its cell's etcd yet"});
    auto& reads = response->reads;
    const uint64_t counter = DecodeCounter(reads.at(read_count + 1));
    if (!reads.at(read_count).empty() || counter < *min_counter ||
        IsWriteLost(last_write, reads.at(read_count + 2), counter))
      return callback(
          Error{ErrorCode::kUnavailable, R"(it has lost data: run "ronde cell rebuild-directory")"});
    if (!marker_key.empty() && response->conditions_held)
      last_write_.RecordWrite({GetRebuildNumber(counter), response->revision, marker_key});
    reads.resize(read_count);
    callback(std::move(response));
  };
}

Task<bool> DirectoryWitness::RunUpdates() {
  for (TimeDelta delay{};;) {
    co_await SleepFor(scheduler_, delay);
    const bool is_ready = counter_.has_value();
    if (is_ready) {
      const Status status = co_await RaiseCounter();
      // The directory may be restored now, and a monitor may have missed the write or have restarted.
      if (!status) last_write_.SchedulePublication();
    }
    delay = !is_ready ? kRetryDelay
                      : kMinUpdateInterval + TimeDelta(scheduler_.GenerateRandom() %
                                                       (kMaxUpdateInterval - kMinUpdateInterval).count());
  }
}

Task<Status> DirectoryWitness::RaiseCounter() {
  const std::string damage_key(kDirectoryDamageKey);
  const uint64_t min_counter = *counter_;
  const DirectoryWrite last_write = last_write_.GetWrite();
  const MetadataTransaction reads{.reads = {{key_}, CreateMarkerRead(last_write), {GetWitnessKey(""), true}}};
  const Result<MetadataResponse> read = co_await AwaitTransaction(directory_, reads);
  if (!read) co_return read.GetError();
  const uint64_t counter = DecodeCounter(read->reads.at(0));
  // The counter of a cell that has registered after a rebuild lacks that rebuild's number.
  uint64_t next_counter = counter + 1;
  for (const MetadataEntry& entry : read->reads.at(2))
    next_counter = std::max(next_counter, GetRebuildNumber(DecodeCounter({entry})) << 32);
  const bool has_loss = counter < min_counter || IsWriteLost(last_write, read->reads.at(1), next_counter);
  MetadataTransaction write{.conditions = {{key_, GetKeyRevision(read->reads[0])}, {damage_key, 0}}};
  write.writes.push_back({has_loss ? damage_key : key_, has_loss ? "" : WitnessFormat::Encode(next_counter)});
  const Result<bool> is_written = co_await CommitTransaction(directory_, write);
  if (!is_written || !*is_written) co_return is_written ? Status(kOk) : is_written.GetError();
  if (has_loss) {
    spdlog::error("event=directory_lost_data counter={} expected_counter={} last_write_revision={}", counter,
                  min_counter, last_write.revision);
    co_return kOk;
  }
  counter_ = std::max(*counter_, next_counter);
  const MetadataTransaction record{
      .writes = {{std::string(kWitnessCopyKey), WitnessFormat::Encode(*counter_)}}};
  const Result<bool> is_recorded = co_await CommitTransaction(cell_store_, record);
  co_return is_recorded ? Status(kOk) : is_recorded.GetError();
}

}  // namespace ronde
