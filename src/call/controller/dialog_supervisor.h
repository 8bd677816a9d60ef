#pragma once

#include <map>
#include <set>

#include "call/controller/controller_context.h"
#include "call/protocol/dialog_messages.h"
#include "call/state/call_store.h"

namespace ronde {

// Commits the claims and updates of one call's SIP dialogs. It asks one node after the other to claim a
// dialog whose owner is revoked, until one has.
class DialogSupervisor {
 public:
  // The references must outlive this object.
  DialogSupervisor(const ControllerContext& context, const CallId& call_id, CallStore& store)
      : context_(context), call_id_(call_id), store_(store) {}

  void HandleUpdate(const UpdateDialog& update, std::function<void(Status)> callback);
  void HandleClaim(const ClaimDialogRequest& request, std::function<void(Result<ClaimOutcome>)> callback);
  // Call a few times per second. The first call that finds an orphan leaves it to its standbys.
  void RunMaintenance(const CallRecord& record);

 private:
  struct Orphan {
    uint32_t term = 0;
    Timestamp detection_time;
    size_t request_count = 0;
  };

  const ControllerContext& context_;
  const CallId& call_id_;
  CallStore& store_;
  std::map<ParticipantId, Orphan> orphans_;
  std::multiset<ParticipantId> pending_claims_;
};

}  // namespace ronde
