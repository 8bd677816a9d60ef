#include "call/controller/dialog_supervisor.h"

#include <fmt/format.h>

#include "cluster/membership/rendezvous_hash.h"

namespace ronde {
namespace {

// The standbys of a room in another cell are in its own region, and get this long to claim it first.
constexpr TimeDelta kRemoteStandbyDelay = 2s;

}  // namespace

void DialogSupervisor::HandleUpdate(const UpdateDialog& update, std::function<void(Status)> callback) {
  store_.AddRequest({[update](const CallRecord&) { return CallCommand{update}; },
                     context_.scheduler.GetNow() + kDialogCommitTimeout,
                     [callback = std::move(callback)](const Result<CommandResult>& result) {
                       callback(result ? kOk : Status(result.GetError()));
                     }});
}

void DialogSupervisor::HandleClaim(const ClaimDialogRequest& request,
                                   std::function<void(Result<ClaimOutcome>)> callback) {
  const ClaimDialog& claim = request.claim;
  const auto respond = [this, participant = request.participant,
                        pending_claim = pending_claims_.insert(claim.participant_id),
                        callback = std::move(callback)](const Result<CommandResult>& result) {
    const ParticipantId participant_id = pending_claims_.extract(pending_claim).value();
    if (!result) return callback(result.GetError());
    const SessionRecord* session = store_.FindRecord()->FindSession(participant_id);
    const CallSettings& settings = store_.FindRecord()->settings;
    if (session == nullptr)
      return callback(
          ClaimOutcome{.forwarding = participant ? settings.FindForwarding(*participant) : std::nullopt});
    callback(ClaimOutcome{session->number, session->dialog, session->has_joined_waiting,
                          settings.FindForwarding(session->ToParticipant()), session->credentials});
  };
  store_.AddRequest({[claim](const CallRecord&) { return CallCommand{claim}; },
                     context_.scheduler.GetNow() + kDialogCommitTimeout, respond, MetadataPriority::kUrgent});
}

void DialogSupervisor::RunMaintenance(const CallRecord& record) {
  const Timestamp now = context_.scheduler.GetNow();
  const std::map<ParticipantId, Orphan> previous_orphans = std::exchange(orphans_, {});
  for (const auto& [participant_id, session] : record.GetSessions()) {
    if (!session.dialog || !context_.membership.IsRevoked(session.dialog->owner)) continue;
    const StoredDialog& dialog = *session.dialog;
    const auto previous = previous_orphans.find(participant_id);
    const bool is_new = previous == previous_orphans.end() || previous->second.term != dialog.term;
    Orphan& orphan = orphans_[participant_id] = is_new ? Orphan{dialog.term, now} : previous->second;
    if (is_new || pending_claims_.contains(participant_id)) continue;
    if (context_.membership.IsRemote(dialog.owner.id) && now < orphan.detection_time + kRemoteStandbyDelay)
      continue;
    const std::vector<const NodeRecord*> nodes =
        RankNodesByHash(context_.membership.GetSchedulableNodes(), fmt::to_string(ToInteger(participant_id)));
    if (nodes.empty()) continue;
    context_.messenger.Send(nodes[orphan.request_count++ % nodes.size()]->identity.id,
                            OrphanedDialogMessage{call_id_, participant_id, dialog.owner, dialog.term,
                                                  now - orphan.detection_time});
  }
}

}  // namespace ronde
