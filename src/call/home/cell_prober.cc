#include "call/home/cell_prober.h"

#include "base/io/await_transaction.h"
#include "call/state/call_copy.h"
#include "call/state/call_keys.h"
#include "cluster/cells/directory_keys.h"
#include "cluster/overload/cluster_capacity.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

// Covers the election of an etcd leader.
constexpr TimeDelta kSearchServiceTime = 1s;
constexpr TimeDelta kRetryInterval = 500ms;
// Lets the second attempt reach another node than a failed one that is not revoked yet.
constexpr TimeDelta kFirstAttemptTime = 100ms;

}  // namespace

bool MayClaimCalls(const CellRecord& cell) {
  return cell.state == CellState::kActive || (cell.state == CellState::kJoining && cell.id == CellId{0});
}

bool IsOwnJoiningCell(const CellTable& table, CellId cell_id) {
  return cell_id == table.GetSelf().id && table.GetSelf().state == CellState::kJoining;
}

std::map<CellId, uint32_t> ListLostTerms(const CellTable& table) {
  std::map<CellId, uint32_t> terms;
  for (const CellRecord& cell : table.GetCells()) {
    if (cell.protection.state == ProtectionState::kLost) terms[cell.id] = cell.protection.term;
  }
  return terms;
}

CellProber::CellProber(const HomeContext& context)
    : context_(context),
      handler_(context.messenger.RegisterRequestHandler<HomeProbe>(
          [this](const MessageSender&, HomeProbe request, const auto& responder) {
            tasks_.AddTask(AnswerProbe(std::move(request)), responder);
          })),
      tasks_(context.scheduler) {}

CellAdmission CellProber::GetAdmission() const {
  if (!MayClaimCalls(context_.GetSelf())) return CellAdmission::kRefuses;
  const std::vector<NodeRecord>& nodes = context_.membership.GetSchedulableNodes();
  double total_share = 0;
  for (const NodeRecord& node : nodes) {
    const NodeLoad load = context_.membership.GetLoad(node.identity.id);
    total_share += std::max(load.GetShare(), load.is_refusing_clients ? 1.0 : 0.0);
  }
  const double limit =
      MeasureClusterCapacity(context_.membership).GetAdmissionLimit(ClientPriority::kNewCall) *
      static_cast<double>(nodes.size());
  return total_share < limit && nodes.front().IsSchedulable() ? CellAdmission::kAccepts
                                                              : CellAdmission::kFull;
}

Task<Result<HomeProbeResponse>> CellProber::AnswerProbe(HomeProbe request) {
  MetadataTransaction transaction{.reads = {{GetCallKey(kCallHeadPrefix, request.call_id)},
                                            {GetCallKey(kCallCopyPrefix, request.call_id)}}};
  if (request.claimant) {
    // Otherwise a later claim of this cell might not probe the claimant.
    const CellRecord* claimant = context_.GetTable().FindCell(*request.claimant);
    if (claimant == nullptr || claimant->protection.loss_count < request.claimant_loss_count) {
      co_return Error{
          ErrorCode::kUnavailable,
          fmt::format("its cell table lacks the present state of cell_id={}", ToInteger(*request.claimant))};
    }
    const std::string key = GetIntentKey(request.call_id);
    transaction.conditions.push_back({key, 0, MetadataCondition::Comparison::kNotEqual});
    transaction.writes.push_back({key});
  }
  const Result<MetadataResponse> response = co_await AwaitTransaction(context_.metadata_store, transaction);
  if (!response) co_return response.GetError();
  if (const Status status = context_.lease.CheckHeld(); !status) co_return status.GetError();
  const Result<CallCopy> copy = DecodeCallCopy(response->reads.at(1));
  if (!copy) co_return copy.GetError();
  const auto lost_term = request.lost_terms.find(copy->cell);
  const bool is_inherited = IsInherited(*copy, context_.GetTable(), context_.GetGeneration()) ||
                            (lost_term != request.lost_terms.end() && lost_term->second == copy->term);
  co_return HomeProbeResponse{!response->reads.at(0).empty() || is_inherited, GetAdmission()};
}

Task<Result<HomeProbeResponse>> CellProber::ProbeCell(CellId cell_id, HomeProbe request,
                                                      TimeDelta service_time) {
  if (!request.claimant) request.lost_terms = ListLostTerms(context_.GetTable());
  Channel<Result<HomeProbeResponse>> responses;
  const auto send_probe = [&](const std::string& key, TimeDelta time) {
    if (IsOwnJoiningCell(context_.GetTable(), cell_id)) {
      return context_.messenger.Call(context_.membership.GetSelf().identity.id, request, time,
                                     responses.CreateCallback());
    }
    context_.cells.CallCell(cell_id, key, request, context_.GetTimeout(cell_id, time),
                            responses.CreateCallback());
  };
  int pending_count = 1;
  send_probe(request.call_id, service_time);
  Timer second_attempt(context_.scheduler, [&] {
    ++pending_count;
    send_probe(std::to_string(context_.scheduler.GenerateRandom()), service_time - kFirstAttemptTime);
  });
  second_attempt.StartAfter(context_.GetTimeout(cell_id, kFirstAttemptTime));
  Result<HomeProbeResponse> response = co_await responses.Receive();
  while (!response && (--pending_count > 0 || second_attempt.IsRunning()))
    response = co_await responses.Receive();
  if (response) {
    retry_times_.erase(cell_id);
    co_return response;
  }
  retry_times_[cell_id] = context_.scheduler.GetNow() + kRetryInterval;
  co_return MakeCellError(context_.GetTable(), cell_id, response.GetError());
}

Task<Result<std::optional<CellProbeResult>>> CellProber::SearchCells(
    std::vector<CellId> cell_ids, HomeProbe request, std::function<bool(const HomeProbeResponse&)> is_match) {
  Channel<CellProbeResult> results;
  for (const CellId cell_id : cell_ids) {
    tasks_.AddTask(
        ProbeCell(cell_id, request, kSearchServiceTime),
        [cell_id, callback = results.CreateCallback()](Result<HomeProbeResponse> response) mutable {
          callback(CellProbeResult{cell_id, std::move(response)});
        });
  }
  std::optional<Error> error;
  for (size_t index = 0; index < cell_ids.size(); ++index) {
    const CellProbeResult result = co_await results.Receive();
    if (result.response && is_match(*result.response)) co_return std::optional(result);
    if (!result.response) error = result.response.GetError();
  }
  if (error) co_return *error;
  co_return std::optional<CellProbeResult>();
}

Task<Result<std::optional<CellId>>> CellProber::FindHead(std::vector<CellId> cell_ids, HomeProbe request) {
  const std::function<bool(const HomeProbeResponse&)> has_head = &HomeProbeResponse::has_head;
  const Result<std::optional<CellProbeResult>> match = co_await SearchCells(cell_ids, request, has_head);
  if (!match) co_return match.GetError();
  co_return *match ? std::optional((*match)->cell_id) : std::nullopt;
}

bool CellProber::IsSuspected(CellId cell_id, const CallId& call_id) {
  const auto retry_time = retry_times_.find(cell_id);
  if (retry_time == retry_times_.end()) return false;
  if (context_.scheduler.GetNow() >= retry_time->second) {
    retry_time->second = Timestamp::max();
    tasks_.AddTask(ProbeCell(cell_id, {call_id}, kSearchServiceTime));
  }
  return true;
}

}  // namespace ronde
