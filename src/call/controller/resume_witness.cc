#include "call/controller/resume_witness.h"

#include "cluster/membership/rendezvous_hash.h"

namespace ronde {
namespace {

// The controller and two successors.
constexpr size_t kRankCount = 3;
// A later takeover marks the time since the last commit without a witness.
constexpr TimeDelta kResumeLifetime = 10s;

struct ResumeNotice {
  static constexpr MessageType kType{"call.resume_notice", PriorityChannel::kControl};

  CallId call_id;
  WallTime time;  // By the clock that confirms the meeting's absence.

  RONDE_SERIALIZE(call_id, time)
};

}  // namespace

ResumeWitness::ResumeWitness(const ControllerContext& context)
    : scheduler_(context.scheduler),
      handler_(context.messenger.RegisterHandler<ResumeNotice>(
          [this](const MessageSender&, const ResumeNotice& notice) {
            resumes_[notice.call_id] = {notice.time, scheduler_.GetNow() + kResumeLifetime};
          })) {}

std::optional<WallTime> ResumeWitness::FindResumeTime(const CallId& call_id) const {
  const auto entry = resumes_.find(call_id);
  return entry != resumes_.end() ? std::optional(entry->second.time) : std::nullopt;
}

void ResumeWitness::RemoveExpiredResumes() {
  std::erase_if(resumes_,
                [now = scheduler_.GetNow()](const auto& entry) { return entry.second.expiry_time <= now; });
}

void AnnounceResume(const ControllerContext& context, const CallId& call_id) {
  const auto& nodes = context.membership.GetSchedulableNodes();
  std::vector<const NodeRecord*> ranked_nodes = RankNodesByHash(nodes, call_id);
  ranked_nodes.resize(std::min(ranked_nodes.size(), kRankCount));
  for (const NodeRecord* node : ranked_nodes) {
    if (node->identity != context.membership.GetSelf().identity)
      context.messenger.Send(node->identity.id, ResumeNotice{call_id, context.scheduler.GetWallTime()});
  }
}

}  // namespace ronde
