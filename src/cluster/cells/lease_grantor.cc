#include "cluster/cells/lease_grantor.h"

#include "base/io/await_transaction.h"
#include "cluster/cells/directory_keys.h"
#include "cluster/membership/membership_keys.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {

LeaseGrantor::LeaseGrantor(Scheduler& scheduler, Messenger& messenger, MetadataStore& cell_store)
    : scheduler_(scheduler),
      cell_store_(cell_store),
      voter_(scheduler, messenger, cell_store),
      handler_(messenger.RegisterRequestHandler<CellLeaseRenewal>(
          [this](const MessageSender&, const CellLeaseRenewal& renewal, const auto& responder) {
            HandleRenewal(renewal, responder);
          })),
      release_handler_(messenger.RegisterRequestHandler<TermReleaseRequest>(
          [this](const MessageSender&, const TermReleaseRequest& request, const auto& responder) {
            tasks_.AddTask(ReleaseTerm(request), responder);
          })),
      tasks_(scheduler) {}

Task<Status> LeaseGrantor::ReleaseTerm(TermReleaseRequest request) {
  const std::string generation_key(kClusterGenerationKey);
  const Result<MetadataResponse> read = co_await ReadKey(cell_store_, generation_key);
  if (!read) co_return read.GetError();
  const std::vector<MetadataEntry>& entries = read->reads.at(0);
  const Result<uint32_t> generation = entries.empty() ? uint32_t{0} : ParseGeneration(entries[0].value);
  if (!generation) co_return generation.GetError();
  if (*generation != request.partner_generation)
    co_return Error{ErrorCode::kUnavailable, "the partner's etcd was restored during the term"};
  const std::string verdict_key = GetVerdictKey(request.cell, request.term);
  const MetadataTransaction write{.conditions = {{verdict_key, 0}, {generation_key, GetKeyRevision(entries)}},
                                  .writes = {{verdict_key, std::string(kReleasedVerdict)}},
                                  .reads = {{verdict_key}}};
  const Result<MetadataResponse> response = co_await AwaitTransaction(cell_store_, write);
  if (!response) co_return response.GetError();
  const std::vector<MetadataEntry>& verdict = response->reads.at(0);
  if (response->conditions_held || (!verdict.empty() && verdict[0].value == kReleasedVerdict)) co_return kOk;
  co_return Error{ErrorCode::kUnavailable, "the partner has fenced the cell, or its etcd was restored"};
}

void LeaseGrantor::HandleRenewal(const CellLeaseRenewal& renewal, Responder responder) {
  // Bounds the writes while etcd does not answer.
  constexpr TimeDelta kMinAttemptInterval = 20ms;
  // A write's age shortens the leases that rest on it.
  constexpr TimeDelta kWriteInterval = 125ms;
  const Timestamp now = scheduler_.GetNow();
  Lease& lease = GetLease(renewal);
  if (renewal.term > lease.term) lease = {renewal.term};
  if (renewal.term < lease.term) return responder(Error{ErrorCode::kUnavailable, "the term has ended"});
  if (lease.write_time > now - kLeaseGrantWindow) {
    responder(CellLeaseGrant{.write_age = now - lease.write_time});
    if (lease.attempt_time <= now - kWriteInterval) WriteLeaseKey(renewal, [](const auto&) {});
  } else if (lease.attempt_time <= now - kMinAttemptInterval) {
    WriteLeaseKey(renewal, std::move(responder));
  } else {
    scheduler_.ScheduleTask(
        now + kMinAttemptInterval, guard_.Bind([this, renewal, now, responder = std::move(responder)] {
          const Lease& current = GetLease(renewal);
          if (current.term == renewal.term && current.write_time > scheduler_.GetNow() - kLeaseGrantWindow)
            return responder(CellLeaseGrant{.write_age = std::max(now - current.write_time, 0us)});
          responder(Error{ErrorCode::kUnavailable, "the lease key is not written yet"});
        }));
  }
}

void LeaseGrantor::WriteLeaseKey(const CellLeaseRenewal& renewal, Responder responder) {
  const Timestamp now = GetLease(renewal).attempt_time = scheduler_.GetNow();
  const std::string verdict_key = GetVerdictKey(renewal.cell, renewal.term);
  MetadataTransaction transaction{.conditions = {{verdict_key, 0}},
                                  .writes = {{GetCellLeaseKey(renewal.cell), std::string(kShortLeaseValue)}},
                                  .reads = {{verdict_key}}};
  if (!renewal.is_short) transaction.writes.push_back({GetLongCellLeaseKey(renewal.cell), ""});
  cell_store_.ExecuteTransaction(
      std::move(transaction), guard_.Bind([this, renewal, now, responder = std::move(responder)](
                                              const Result<MetadataResponse>& response) {
        if (!response) return responder(response.GetError());
        if (!response->conditions_held) {
          if (response->reads.at(0).at(0).value == kReleasedVerdict) return responder(CellLeaseGrant{true});
          return responder(Error{ErrorCode::kUnavailable, "the partner has fenced the cell"});
        }
        if (Lease& lease = GetLease(renewal); lease.term == renewal.term)
          lease.write_time = std::max(lease.write_time, now);
        responder(CellLeaseGrant{.write_age = 0us});
      }));
}

}  // namespace ronde
