#include "cluster/cells/cell_lease.h"

#include <spdlog/spdlog.h>

#include "base/io/await_transaction.h"
#include "cluster/cells/lease_voter.h"
#include "cluster/cells/monitor_probe.h"
#include "cluster/cells/table_update.h"
#include "cluster/cells/term_release_request.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

constexpr TimeDelta kRenewalInterval = 200ms;
// After this time without a recent grant, the next monitor is asked. A later grant still counts.
constexpr TimeDelta kAttemptInterval = 100ms;
constexpr TimeDelta kRenewalTimeout = 500ms;
// A grant is recent up to this age of its write.
constexpr TimeDelta kMaxRecentWriteAge = 250ms;
constexpr TimeDelta kRetryInterval = 50ms;
// The release begins once the lease has this long to run. The time before it outlasts the election of an etcd
// leader in the partner, since a release makes the cell copy all its calls again.
constexpr TimeDelta kReleaseAllowance = 1s;
// One attempt for each monitor. Attempts are counted so that a pause of this node ends no protection.
constexpr int kMinFailureCount = 5;
// A renewal delays the fence although its grant is lost. So after this many without an answer, one for each
// monitor, a node renews only at a monitor that it hears.
constexpr int kMaxUnansweredCount = 5;

// In the cell's etcd: the latest term that is known to end without a takeover.
constexpr std::string_view kReleasedTermKey = "/ronde/cells/released-term";
using ReleasedTermFormat = RecordFormat<uint32_t, 1>;

}  // namespace

CellLease::CellLease(Scheduler& scheduler, Messenger& messenger, MembershipAgent& membership,
                     CellTable& table, DirectoryClient& directory, Counters& counters)
    : scheduler_(scheduler),
      messenger_(messenger),
      membership_(membership),
      table_(table),
      directory_(directory),
      counters_(counters),
      table_observer_(table.AddObserver([this] { HandleTableChange(); })),
      release_watch_(membership.GetMetadataStore().WatchPrefix(
          std::string(kReleasedTermKey), std::bind_front(&CellLease::HandleStoredRelease, this))),
      tasks_(scheduler) {
  UpdateLimit();
  tasks_.AddTask(ReadFirstTerm(), [this](bool) { tasks_.AddTask(RenewLease()); });
}

Timestamp CellLease::GetExpiryTime() const {
  // The other cells no longer answer a retired one, so its clients must leave too.
  if (!protection_ || protection_->IsLost() || table_.GetSelf().state == CellState::kRetired)
    return Timestamp::min();
  return FindProtection() != nullptr ? std::max(expiry_time_, vote_expiry_time_) : Timestamp::max();
}

Status CellLease::CheckHeld() const {
  if (IsHeld()) return kOk;
  return Error{ErrorCode::kUnavailable,
               fmt::format("cell={} has no lease, so its partner may have its calls", table_.GetSelf().name)};
}

const CellProtection* CellLease::FindProtection() const {
  return protection_ && protection_->HasPartner() && protection_->term > released_term_ ? &*protection_
                                                                                        : nullptr;
}

bool CellLease::HasTerm(uint32_t term) const {
  return IsHeld() && FindProtection() != nullptr && protection_->term == term;
}

void CellLease::UpdateLimit() { membership_.LimitLease(GetExpiryTime()); }

// A term that begins after this read awaits this node's confirmation, since the node is registered by now.
Task<bool> CellLease::ReadFirstTerm() {
  const std::string key(kCellTableCopyKey);
  while (true) {
    const Result<MetadataResponse> response = co_await ReadKey(membership_.GetMetadataStore(), key);
    const Result<StoredCellTable> copy =
        response ? DecodeCellTable(response->reads.at(0)) : response.GetError();
    if (const size_t index = ToInteger(table_.GetSelf().id); copy && index < copy->cells.size()) {
      protection_ = copy->cells[index].protection;
      HandleTableChange();
      co_return true;
    }
    co_await SleepFor(scheduler_, kRetryInterval);
  }
}

void CellLease::HandleTableChange() {
  if (!protection_) return;
  const CellProtection& latest = table_.GetSelf().protection;
  if (latest.loss_count > protection_->loss_count) {
    if (std::exchange(protection_, std::nullopt)) tasks_.AddTask(RevokeSelf());
  } else if (latest.IsLaterThan(*protection_)) {
    // The partner counts the cell's silence only from this node's confirmation of the term.
    if (latest.term > protection_->term) expiry_time_ = scheduler_.GetNow() + kCellLeaseDuration;
    protection_ = latest;
    table_entries_.clear();
  }
  UpdateLimit();
}

Task<bool> CellLease::RevokeSelf() {
  const MetadataTransaction revocation = CreateRevocation(membership_.GetSelf().identity);
  while (true) {
    const Result<bool> is_revoked = co_await CommitTransaction(membership_.GetMetadataStore(), revocation);
    if (is_revoked) co_return true;
    co_await SleepFor(scheduler_, kRetryInterval);
  }
}

Task<bool> CellLease::RenewLease() {
  // All nodes begin with the same monitor, whose writes then serve them all.
  size_t monitor_index = 0;
  int failure_count = 0;
  while (true) {
    StoreRelease();
    // After the verdict `released`, the partner may have failed before it has ended the term in the
    // directory.
    if (protection_ && protection_->HasPartner() && protection_->term <= released_term_ &&
        membership_.HasNodeLease() && membership_.IsResponsibleFor(kReleasedTermKey) &&
        !std::exchange(is_releasing_, true)) {
      tasks_.AddTask(EndProtection(directory_, table_.GetSelf().id, protection_->term),
                     [this](const Result<CellRecord>&) { is_releasing_ = false; });
    }
    // The remains of a cell that can serve nobody must not keep its calls from moving.
    if (FindProtection() == nullptr || !membership_.HasNodeLease()) {
      failure_count = 0;
      const TimeDelta delay = FindProtection() == nullptr ? kRenewalInterval : kRetryInterval / 5;
      co_await SleepFor(scheduler_, delay);
      continue;
    }
    const Timestamp send_time = scheduler_.GetNow();
    unanswered_count_ < kMaxUnansweredCount ? SendRenewal(monitor_index) : ProbeMonitor(monitor_index);
    co_await SleepFor(scheduler_, kAttemptInterval);
    if (expiry_time_ >= send_time + kCellLeaseDuration - kMaxRecentWriteAge) {
      failure_count = 0;
      table_entries_.clear();
      const TimeDelta delay = kRenewalInterval - kAttemptInterval;
      co_await SleepFor(scheduler_, delay);
      continue;
    }
    ++monitor_index;
    if (++failure_count == 1) PrepareRelease();
    RequestVotes();
    if (failure_count >= kMinFailureCount && expiry_time_ <= scheduler_.GetNow() + kReleaseAllowance &&
        !is_preparing_release_)
      RequestRelease(renewal_error_.empty() ? "no monitor of the partner has granted the lease"
                                            : renewal_error_);
  }
}

const SocketAddress* CellLease::FindMonitorAddress(size_t monitor_index) {
  const CellRecord* partner = table_.FindCell(protection_->partner);
  if (partner == nullptr) {
    renewal_error_ = "the cell table lacks the partner";
    return nullptr;
  }
  return &partner->monitor_addresses[monitor_index % partner->monitor_addresses.size()];
}

void CellLease::ProbeMonitor(size_t monitor_index) {
  const SocketAddress* address = FindMonitorAddress(monitor_index);
  if (address == nullptr) return;
  messenger_.Call(*address, MonitorProbe(), kRenewalTimeout,
                  guard_.Bind([this, monitor_index](const Status& status) {
                    if (!HasMonitorAnswered(status)) return;
                    unanswered_count_ = 0;
                    if (FindProtection() != nullptr && membership_.HasNodeLease()) SendRenewal(monitor_index);
                  }));
}

void CellLease::SendRenewal(size_t monitor_index) {
  const SocketAddress* address = FindMonitorAddress(monitor_index);
  if (address == nullptr) return;
  ++unanswered_count_;
  const CellLeaseRenewal renewal{table_.GetSelf().id, protection_->term, /*is_short=*/true};
  messenger_.Call(*address, renewal, kRenewalTimeout,
                  guard_.Bind(std::bind_front(&CellLease::HandleGrant, this, renewal, scheduler_.GetNow())));
}

void CellLease::RequestVotes() {
  const Timestamp send_time = scheduler_.GetNow();
  if (FindProtection() == nullptr || !membership_.HasNodeLease() ||
      unanswered_count_ >= kMaxUnansweredCount || GetExpiryTime() > send_time + kReleaseAllowance)
    return;
  const CellRecord* partner = table_.FindCell(protection_->partner);
  if (partner == nullptr) return;
  const LeaseVoteRequest request{table_.GetSelf().id, protection_->term};
  tasks_.AddTask(CollectLeaseVotes(messenger_, partner->monitor_addresses, request),
                 [this, request, send_time](bool has_majority) {
                   if (!has_majority || !protection_ || protection_->term != request.term) return;
                   vote_expiry_time_ = std::max(vote_expiry_time_, send_time + kCellLeaseDuration);
                   UpdateLimit();
                 });
}

void CellLease::HandleGrant(const CellLeaseRenewal& renewal, Timestamp send_time,
                            const Result<CellLeaseGrant>& grant) {
  renewal_error_ = grant ? "" : grant.GetError().message;
  if (HasMonitorAnswered(grant)) unanswered_count_ = 0;
  if (!grant) return;
  if (grant->is_released) released_term_ = std::max(released_term_, renewal.term);
  if (protection_ && protection_->term == renewal.term) {
    const Timestamp write_time = send_time - grant->write_age.value_or(kLeaseGrantWindow);
    expiry_time_ = std::max(expiry_time_, write_time + kCellLeaseDuration);
  }
  UpdateLimit();
}

void CellLease::HandleStoredRelease(const MetadataChanges& changes) {
  if (changes.IsEmpty()) return;
  stored_release_revision_ = GetKeyRevision(changes.updated);
  const Result<uint32_t> term =
      changes.updated.empty() ? uint32_t{0}
                              : ReleasedTermFormat::Decode(changes.updated[0].value, changes.updated[0].key);
  stored_released_term_ = term ? *term : 0;
  released_term_ = std::max(released_term_, stored_released_term_);
  UpdateLimit();
}

void CellLease::StoreRelease() {
  if (released_term_ <= stored_released_term_ || std::exchange(is_storing_release_, true)) return;
  const std::string key(kReleasedTermKey);
  membership_.GetMetadataStore().ExecuteTransaction(
      {.conditions = {{key, stored_release_revision_}},
       .writes = {{key, ReleasedTermFormat::Encode(released_term_)}}},
      guard_.Bind([this](const Result<MetadataResponse>&) { is_storing_release_ = false; }));
}

void CellLease::PrepareRelease() {
  if (std::exchange(is_preparing_release_, true)) return;
  directory_.ExecuteTransaction(
      {.reads = {{std::string(kDirectoryTableKey)}}, .priority = MetadataPriority::kUrgent},
      guard_.Bind([this](Result<MetadataResponse> response) {
        is_preparing_release_ = false;
        if (response) table_entries_ = std::move(response->reads.at(0));
      }));
}

void CellLease::RequestRelease(std::string_view cause) {
  if (FindProtection() == nullptr || std::exchange(is_releasing_, true)) return;
  tasks_.AddTask(
      EndProtection(directory_, table_.GetSelf().id, protection_->term, std::exchange(table_entries_, {})),
      [this, own = *protection_, cause = std::string(cause)](const Result<CellRecord>& cell) {
        is_releasing_ = false;
        // Recent grants show that the partner's etcd works, and that this node receives its monitors'
        // answers.
        if (!cell && HasTerm(own.term) && expiry_time_ > scheduler_.GetNow() + kReleaseAllowance) {
          const SocketAddress* address = FindMonitorAddress(scheduler_.GenerateRandom());
          if (address == nullptr) return;
          is_releasing_ = true;
          const TermReleaseRequest request{table_.GetSelf().id, own.term, own.partner_generation};
          messenger_.Call(*address, request, kRenewalTimeout,
                          guard_.Bind([this, request](const Status& status) {
                            is_releasing_ = false;
                            if (status) released_term_ = std::max(released_term_, request.term);
                            UpdateLimit();
                          }));
        }
        // The node need not wait for the table's copy, since the cell's etcd may be down too.
        if (!cell || cell->protection.IsLost() || cell->protection.loss_count != own.loss_count ||
            !cell->protection.IsLaterThan(own) || released_term_ >= own.term)
          return;
        released_term_ = own.term;
        counters_.Increment("cell_protections_ended");
        spdlog::warn("event=cell_protection_ended term={} cause={:?}", own.term, cause);
        UpdateLimit();
      });
}

}  // namespace ronde
