#include <spdlog/spdlog.h>

#include "base/failover_budget.h"
#include "base/io/await_transaction.h"
#include "call/home/cell_protection.h"
#include "call/home/run_for_each.h"
#include "cluster/cells/lease_voter.h"
#include "cluster/cells/table_update.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

constexpr std::string_view kRoleKey = "partner_cell";
constexpr TimeDelta kStepInterval = 100ms;
// Adds to each takeover.
constexpr TimeDelta kLeasePollInterval = 100ms;
constexpr TimeDelta kDirectoryPollInterval = 1s;
// A monitor that has restarted can vote again after this time.
constexpr TimeDelta kVoteEnablingInterval = 500ms;
// A fence needs an answer of the directory within this time. From half the fence's timeout on, each poll of
// the lease asks for one.
constexpr TimeDelta kMaxDirectoryAnswerAge = 500ms;
// No node can renew while this cell's etcd is down, so each gets this long after its return.
constexpr TimeDelta kRenewalGracePeriod = 1s;
// Outlasts the election of the directory's leader.
constexpr TimeDelta kDirectoryOutageTimeout = 4s;
// Each term copies all calls. This keeps that load out of the failover that has ended the previous term.
constexpr TimeDelta kTermDelay = kFailoverDeadline;
constexpr TimeDelta kProbeServiceTime = 250ms;
constexpr TimeDelta kSweepInterval = 60s;
constexpr size_t kConcurrency = 64;

Task<Status> DeleteUnchangedKey(MetadataStore& store, const MetadataEntry& entry) {
  const MetadataTransaction deletion{.conditions = {{entry.key, entry.revision}}, .writes = {{entry.key}}};
  const Result<bool> is_deleted = co_await CommitTransaction(store, deletion);
  co_return is_deleted ? Status(kOk) : is_deleted.GetError();
}

}  // namespace

PartnerCell::PartnerCell(const HomeContext& context)
    : context_(context), tasks_(context.scheduler), steps_(RunSteps()) {}

bool PartnerCell::IsResponsible() const { return context_.membership.IsResponsibleFor(kRoleKey); }

Task<bool> PartnerCell::RunSteps() {
  for (Timestamp sweep_time = context_.scheduler.GetNow() + kSweepInterval;;) {
    co_await SleepFor(context_.scheduler, kStepInterval);
    const std::vector<CellRecord>& cells = context_.GetTable().GetCells();
    const CellId self = context_.GetSelf().id;
    for (const CellRecord& cell : cells) {
      const CellProtection& protection = cell.protection;
      const bool has_work = protection.state == ProtectionState::kNone
                                ? SelectPartner(cells, cell) == self
                                : protection.partner == self && protection.state != ProtectionState::kMoved;
      if (!has_work || !IsResponsible() || !busy_cell_ids_.insert(cell.id).second) continue;
      tasks_.AddTask(RunStep(cell), [this, cell](const Status& status) {
        busy_cell_ids_.erase(cell.id);
        if (!status && cell.protection.state == ProtectionState::kLost)
          spdlog::warn("event=cell_takeover_delayed cell={} cause={:?}", cell.name,
                       status.GetError().message);
      });
    }
    if (context_.scheduler.GetNow() < sweep_time) continue;
    sweep_time = context_.scheduler.GetNow() + kSweepInterval;
    if (!IsResponsible()) continue;
    tasks_.AddTask(DeleteObsoleteCopies());
    tasks_.AddTask(DeleteObsoleteTakeovers());
  }
}

Task<Status> PartnerCell::RunStep(CellRecord cell) {
  const CellProtection& protection = cell.protection;
  if (protection.state == ProtectionState::kNone) co_return co_await BeginTerm(cell);
  if (protection.state == ProtectionState::kLost) co_return co_await TakeOverCalls(cell);
  // After a restore of this cell's etcd, the copies may lack changes.
  if (protection.partner_generation == context_.GetGeneration()) {
    const Result<std::string> verdict = co_await WatchLease(cell);
    if (!verdict || verdict->empty()) co_return verdict ? Status(kOk) : verdict.GetError();
    if (*verdict == kFencedVerdict) co_return co_await DeclareLoss(cell);
  }
  const Result<CellRecord> row = co_await EndProtection(context_.directory, cell.id, protection.term);
  co_return row ? Status(kOk) : row.GetError();
}

Task<Status> PartnerCell::BeginTerm(CellRecord cell) {
  if (cell.protection.term > 0) co_await SleepFor(context_.scheduler, kTermDelay);
  clocks_.RefreshOffset(cell.id);
  const std::string key = std::to_string(context_.scheduler.GenerateRandom());
  const TermProbe probe;
  const Status status = co_await context_.CallCell(cell.id, key, probe, kProbeServiceTime);
  if (!status) co_return status;
  // The term would end at once without this cell's etcd.
  const std::string lease_key = GetCellLeaseKey(cell.id);
  const Result<MetadataResponse> response = co_await ReadKey(context_.metadata_store, lease_key);
  if (!response) co_return response.GetError();
  const CellId self = context_.GetSelf().id;
  const TableEdit edit = [&](StoredCellTable& table) {
    CellRecord& row = table.cells[ToInteger(cell.id)];
    // A cell that is taking calls over has not copied them yet, so it must not be taken over itself.
    if (row.protection != cell.protection || SelectPartner(table.cells, row) != self ||
        IsTakingOver(table.cells, cell.id))
      return kOk;
    row.protection = {.state = ProtectionState::kCopying,
                      .partner = self,
                      .term = row.protection.term + 1,
                      .loss_count = row.protection.loss_count,
                      .partner_generation = context_.GetGeneration()};
    // A monitor of 0.3.0 drops the field from its copy of the table, which then differs from the directory.
    if (clocks_.FindOffset(cell.id) != ClockOffset())
      row.protection.clock_offset = clocks_.FindOffset(cell.id);
    return kOk;
  };
  const Result<CellRecord> row = co_await UpdateCellTable(context_.directory, cell.id, edit);
  co_return row ? Status(kOk) : row.GetError();
}

Task<Result<std::string>> PartnerCell::WatchLease(CellRecord cell) {
  Scheduler& scheduler = context_.scheduler;
  const std::string lease_key = GetCellLeaseKey(cell.id);
  const std::string long_lease_key = GetLongCellLeaseKey(cell.id);
  const std::string verdict_key = GetVerdictKey(cell.id, cell.protection.term);
  const std::string vote_key = GetLeaseVoteKey(cell.id);
  // When the directory last answered, and since when it has not.
  Timestamp directory_time = Timestamp::min();
  Timestamp outage_time = Timestamp::max();
  const auto poll_directory = [&, guard = std::make_shared<CallbackGuard>()] {
    context_.directory.ExecuteTransaction(
        {}, guard->Bind([&, send_time = scheduler.GetNow()](const Result<MetadataResponse>& response) {
          if (response) directory_time = scheduler.GetNow();
          outage_time = response ? Timestamp::max() : std::min(outage_time, send_time);
        }));
  };
  Timer directory_timer(scheduler, poll_directory);
  directory_timer.StartPeriodic(kDirectoryPollInterval);

  std::optional<Revision> revision;
  Timestamp change_time = scheduler.GetNow();
  // A node may have given itself a long lease when the term began.
  Timestamp fence_time = change_time + kLongLeaseFenceTimeout;
  Revision long_revision = 0;
  Revision vote_revision = 0;
  Timestamp vote_enabling_time = Timestamp::min();
  Timestamp read_error_time = Timestamp::min();
  WallTime read_time;
  while (context_.GetTable().FindCell(cell.id)->protection == cell.protection && IsResponsible()) {
    const Timestamp now = scheduler.GetNow();
    clocks_.RefreshOffset(cell.id);
    if (now >= fence_time - kCellFenceTimeout / 2) poll_directory();
    MetadataTransaction transaction{.reads = {{lease_key}, {verdict_key}, {long_lease_key}, {vote_key}}};
    if (revision && cell.protection.state == ProtectionState::kProtected && now >= fence_time &&
        outage_time == Timestamp::max() && directory_time > now - kMaxDirectoryAnswerAge &&
        read_error_time <= now - kRenewalGracePeriod) {
      // Without the directory no takeover follows, and the fence would only keep the cell from returning.
      const FenceConsentRequest request{cell.id};
      const bool has_consent =
          co_await CollectFenceConsents(context_.messenger, context_.GetSelf().monitor_addresses, request);
      if (has_consent) {
        transaction.conditions = {{verdict_key, 0}, {lease_key, *revision}, {vote_key, vote_revision}};
        transaction.writes = {{verdict_key, std::string(kFencedVerdict)}};
      }
    } else if (outage_time <= change_time - kDirectoryOutageTimeout) {
      // The cell is alive, and could not end the protection if this one failed.
      transaction.conditions = {{verdict_key, 0}};
      transaction.writes = {{verdict_key, std::string(kReleasedVerdict)}};
    }
    const WallTime request_time = scheduler.GetWallTime();
    const Result<MetadataResponse> response = co_await AwaitTransaction(context_.metadata_store, transaction);
    if (!response) read_error_time = scheduler.GetNow();
    if (response && !response->reads.at(1).empty()) co_return response->reads[1][0].value;
    if (response && revision != GetKeyRevision(response->reads[0])) {
      // Only a change shows that the cell is alive.
      if (!revision) outage_time = Timestamp::max();
      if (revision) renewal_times_[cell.id] = read_time;
      if (revision && vote_enabling_time <= now - kVoteEnablingInterval) {
        vote_enabling_time = now;
        for (const SocketAddress& address : context_.GetSelf().monitor_addresses) {
          context_.messenger.Call(address, EnableLeaseVotes{cell.id, cell.protection.term},
                                  kVoteEnablingInterval, [](const Status&) {});
        }
      }
      revision = GetKeyRevision(response->reads[0]);
      change_time = scheduler.GetNow();
      const Revision latest_long_revision = GetKeyRevision(response->reads.at(2));
      const bool may_be_long = std::exchange(long_revision, latest_long_revision) != latest_long_revision ||
                               response->reads[0].empty() || response->reads[0][0].value != kShortLeaseValue;
      fence_time =
          std::max(fence_time, change_time + (may_be_long ? kLongLeaseFenceTimeout : kCellFenceTimeout));
    }
    if (response) read_time = request_time;
    if (response) vote_revision = GetKeyRevision(response->reads.at(3));
    const TimeDelta remaining = fence_time - scheduler.GetNow();
    const TimeDelta delay = remaining > 0us ? std::min(remaining, kLeasePollInterval) : kLeasePollInterval;
    co_await SleepFor(scheduler, delay);
  }
  co_return std::string();
}

Task<Status> PartnerCell::DeclareLoss(CellRecord cell) {
  const CellId self = context_.GetSelf().id;
  bool has_declared = false;
  const TableEdit edit = [&](StoredCellTable& table) {
    CellProtection& protection = table.cells[ToInteger(cell.id)].protection;
    has_declared = protection == cell.protection;
    if (!has_declared) return kOk;
    protection.state = ProtectionState::kLost;
    protection.takeover_time = context_.scheduler.GetWallTime();
    if (const auto renewal = renewal_times_.find(cell.id); renewal != renewal_times_.end())
      protection.renewal_time = renewal->second;
    if (const std::optional<ClockOffset> offset = clocks_.FindOffset(cell.id))
      protection.clock_offset = offset;
    // So neither cell can be fenced before the calls have moved, and no cell has a lost partner.
    for (CellRecord& row : table.cells) {
      if (row.protection.HasPartner() && (row.id == self || row.protection.partner == cell.id))
        row.protection.state = ProtectionState::kNone;
    }
    return kOk;
  };
  const Result<CellRecord> row = co_await UpdateCellTable(context_.directory, cell.id, edit);
  if (!row) co_return row.GetError();
  if (has_declared) {
    context_.counters.Increment("cell_takeovers");
    spdlog::warn("event=cell_lost cell={} term={}", cell.name, cell.protection.term);
  }
  co_return kOk;
}

// The calls with participants have not waited for this: each controller takes its call over on demand.
Task<Status> PartnerCell::TakeOverCalls(CellRecord cell) {
  const std::string prefix(kCallCopyPrefix);
  while (true) {
    Result<std::vector<MetadataEntry>> copies = co_await ReadPrefix(context_.metadata_store, prefix);
    if (!copies) co_return copies.GetError();
    std::erase_if(*copies, [&](const MetadataEntry& entry) {
      const Result<CallCopy> copy = DecodeCallCopy({entry});
      return copy && (copy->cell != cell.id || copy->term != cell.protection.term);
    });
    if (copies->empty()) break;
    const Status status = co_await SecureCalls(context_, prefix, *copies);
    if (!status) co_return status;
    // A controller whose table lags has done nothing.
    co_await SleepFor(context_.scheduler, kStepInterval);
  }
  const TableEdit edit = [&](StoredCellTable& table) {
    CellProtection& protection = table.cells[ToInteger(cell.id)].protection;
    if (protection.term == cell.protection.term && protection.state == cell.protection.state)
      protection.state = ProtectionState::kMoved;
    return kOk;
  };
  const Result<CellRecord> row = co_await UpdateCellTable(context_.directory, cell.id, edit);
  co_return row ? Status(kOk) : row.GetError();
}

// Those of cells that have returned, or never will.
Task<Status> PartnerCell::DeleteObsoleteTakeovers() {
  const std::string prefix(kCallTakeoverPrefix);
  Result<std::vector<MetadataEntry>> takeovers = co_await ReadPrefix(context_.metadata_store, prefix);
  if (!takeovers) co_return takeovers.GetError();
  std::erase_if(*takeovers, [this](const MetadataEntry& entry) {
    const Result<CallTakeover> takeover = CallTakeoverFormat::Decode(entry.value, entry.key);
    const CellRecord* cell = takeover ? context_.GetTable().FindCell(takeover->cell) : nullptr;
    const CellProtection moved{.state = ProtectionState::kMoved, .term = takeover ? takeover->term : 0};
    return cell == nullptr || (cell->state != CellState::kRetired && !cell->protection.IsLaterThan(moved));
  });
  const std::function<Task<Status>(const MetadataEntry&)> delete_key =
      std::bind_front(&DeleteUnchangedKey, std::ref(context_.metadata_store));
  co_return co_await RunForEach(*takeovers, kConcurrency, delete_key);
}

// Those of terms that have ended. While a term begins, its cell reuses them. Those that a restore has left to
// inherit become heads.
Task<Status> PartnerCell::DeleteObsoleteCopies() {
  const std::function<bool(const CallCopy&)> is_obsolete = [this](const CallCopy& copy) {
    const CellRecord* cell = context_.GetTable().FindCell(copy.cell);
    if (cell == nullptr || IsInherited(copy, context_.GetTable(), context_.GetGeneration())) return false;
    const CellProtection& protection = cell->protection;
    if (protection.state == ProtectionState::kCopying) return false;
    const bool has_ended =
        protection.state == ProtectionState::kNone || protection.state == ProtectionState::kMoved;
    return copy.term < protection.term || (copy.term == protection.term && has_ended);
  };
  const std::string prefix(kCallCopyPrefix);
  Result<std::vector<MetadataEntry>> copies = co_await ReadPrefix(context_.metadata_store, prefix);
  if (!copies) co_return copies.GetError();
  std::vector<MetadataEntry> restored_copies;
  std::ranges::copy_if(*copies, std::back_inserter(restored_copies), [this](const MetadataEntry& entry) {
    const Result<CallCopy> copy = DecodeCallCopy({entry});
    return copy && IsInheritedFromBackup(*copy, context_.GetTable(), context_.GetGeneration());
  });
  // The next sweep repeats those that fail.
  std::ignore = co_await SecureCalls(context_, prefix, restored_copies);
  std::erase_if(*copies, [&](const MetadataEntry& entry) {
    const Result<CallCopy> copy = DecodeCallCopy({entry});
    return !copy || !is_obsolete(*copy);
  });
  const std::function<Task<Status>(const MetadataEntry&)> delete_copy = [&](const MetadataEntry& entry) {
    return DeleteCallCopy(entry.key.substr(prefix.size()), context_.CreateExecutor(), {}, is_obsolete);
  };
  co_return co_await RunForEach(*copies, kConcurrency, delete_copy);
}

}  // namespace ronde
