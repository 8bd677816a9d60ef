#include "call/controller/home_check.h"

#include "base/io/await_transaction.h"
#include "call/controller/command_client.h"
#include "call/state/call_copy.h"
#include "call/state/call_keys.h"
#include "cluster/cells/call_directory.h"
#include "cluster/membership/membership_keys.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {

Task<Status> CheckHome(ControllerContext context, const CellTable& table, const CellLease& lease,
                       CallId call_id, bool needs_head) {
  const MetadataTransaction read{
      .reads = {{GetCallKey(kCallHeadPrefix, call_id)}, {GetCallKey(kCallCopyPrefix, call_id)}}};
  const Result<MetadataResponse> response = co_await AwaitTransaction(*context.metadata_store, read);
  if (const Status status = lease.CheckHeld(); !status)
    co_return MakeCellError(table, table.GetSelf().id, status.GetError());
  // Without etcd no head is deleted, and the caller decides what it can still answer.
  if (!response) co_return kOk;
  const uint32_t generation = GetGeneration(context.membership.GetSelf().identity.incarnation);
  if (!response->reads.at(0).empty()) {
    if (!IsHeadFromBackup(response->reads[0].front(), generation)) co_return kOk;
  } else {
    if (response->reads.at(1).empty()) co_return needs_head ? Status(MakeWrongHomeError(call_id)) : kOk;
    const Result<CallCopy> copy = DecodeCallCopy(response->reads[1]);
    if (!copy) co_return copy.GetError();
    if (needs_head && !IsInherited(*copy, table, generation)) co_return MakeWrongHomeError(call_id);
  }
  // The caller would take the keys of a copy, or of a backup's call that has another home, for the call's.
  const CommandRequest::Action claim = Barrier();
  const Result<CommandResponse> claimed = co_await ExecuteCommand(context, call_id, claim);
  co_return claimed ? Status(kOk) : claimed.GetError();
}

}  // namespace ronde
