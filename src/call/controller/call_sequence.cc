#include "call/controller/call_sequence.h"

#include <fmt/format.h>

#include "base/io/backoff.h"
#include "call/protocol/control_plane_error.h"
#include "call/state/call_keys.h"
#include "cluster/cells/remote_cells.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

constexpr BackoffPolicy kRetryPolicy{.initial_delay = 30ms, .max_delay = 250ms};
// Outlasts the election of an etcd leader, and the revocation of the node that answers for another cell.
constexpr TimeDelta kRetryTimeout = 2s;
constexpr TimeDelta kRemoteTimeout = 1s;

Task<Result<uint64_t>> ReadSequenceAtHome(const ControllerContext& context, RemoteCells& remote_cells,
                                          CallId call_id) {
  Channel<Result<std::optional<CallHome>>> homes;
  remote_cells.ResolveHome(call_id, {}, homes.CreateCallback());
  const Result<std::optional<CallHome>> home = co_await homes.Receive();
  // The ID names an unknown region, so the call refuses every join.
  if (!home && home.GetError().code == ErrorCode::kInvalidArgument) co_return uint64_t{0};
  if (!home) co_return home.GetError();
  if (!*home) co_return uint64_t{0};
  const CellId cell_id = remote_cells.GetTable().FindSuccessor((*home)->cell);
  if (cell_id == remote_cells.GetTable().GetSelf().id) co_return co_await ReadLocalSequence(context, call_id);
  Channel<Result<uint64_t>> responses;
  remote_cells.CallCell(cell_id, CallSequenceRequest{call_id},
                        kRemoteTimeout + 2 * remote_cells.GetRoundTrip(cell_id), responses.CreateCallback());
  co_return co_await responses.Receive();
}

// A call in a region that has never had a cell refuses its joins itself.
bool CanGetHome(const CellTable& table, const CallId& call_id) {
  const std::string_view region = GetRegionOfCall(call_id);
  bool has_cell = false;
  for (const CellRecord& cell : table.GetCells()) {
    if (!region.empty() && cell.region != region) continue;
    if (cell.state == CellState::kActive || cell.state == CellState::kJoining) return true;
    has_cell = true;
  }
  return !has_cell;
}

Task<Result<uint64_t>> ReadSequenceOnce(const ControllerContext& context, RemoteCells* remote_cells,
                                        CallId call_id) {
  if (remote_cells == nullptr) co_return co_await ReadLocalSequence(context, call_id);
  const Result<uint64_t> sequence = co_await ReadSequenceAtHome(context, *remote_cells, call_id);
  if (!sequence || *sequence != 0) co_return sequence;
  // A cached home may have released the call, which can have another home by now.
  if (!remote_cells->FindHome(call_id)) co_return sequence;
  remote_cells->InvalidateCachedHome(call_id);
  co_return co_await ReadSequenceAtHome(context, *remote_cells, call_id);
}

}  // namespace

Task<Result<uint64_t>> ReadLocalSequence(const ControllerContext& context, CallId call_id) {
  Channel<Result<MetadataResponse>> responses;
  context.metadata_store->ExecuteTransaction({.reads = CreateCallReads(call_id)}, responses.CreateCallback());
  const Result<MetadataResponse> response = co_await responses.Receive();
  if (!response) co_return response.GetError();
  const Result<CallRecord> record = DecodeCallReads(*response);
  if (!record) co_return record.GetError();
  // The copy of a lost cell's call has settings and no head, until its first command here.
  co_return std::max<uint64_t>(record->head.sequence, ToInteger(record->settings.version));
}

Task<Result<uint64_t>> ReadCallSequence(const ControllerContext& context, RemoteCells* remote_cells,
                                        CallId call_id) {
  const Timestamp deadline = context.scheduler.GetNow() + kRetryTimeout;
  for (Backoff backoff(kRetryPolicy);;) {
    const Result<uint64_t> sequence = co_await ReadSequenceOnce(context, remote_cells, call_id);
    if (sequence && *sequence == 0 && remote_cells != nullptr &&
        !CanGetHome(remote_cells->GetTable(), call_id)) {
      co_return Error{
          ErrorCode::kUnavailable,
          fmt::format("call_id={} is new, and each cell that could be its home is drained", call_id), 1s,
          "no_cell_available"};
    }
    if (sequence) co_return sequence;
    if (context.scheduler.GetNow() >= deadline) {
      co_return MakeControlPlaneError(
          fmt::format("the state of call_id={} could not be read: {}", call_id, sequence.GetError().message));
    }
    const TimeDelta delay = backoff.TakeDelay(context.scheduler);
    co_await SleepFor(context.scheduler, delay);
  }
}

}  // namespace ronde
