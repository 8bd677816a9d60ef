#include "call/protocol/meeting_note.h"

#include <algorithm>

#include "call/protocol/meeting_note_store.h"
#include "call/protocol/pin_identity.h"
#include "cluster/membership/rendezvous_hash.h"

namespace ronde {
namespace {

// Longer than a healthy metadata store takes to read and write a record.
constexpr TimeDelta kFirstSendDelay = 100ms;
// During an outage, a node that has failed stays in the view.
constexpr size_t kOtherHolderCount = 4;
// Like a saved segment, a note outlasts two failures.
constexpr size_t kDurableCopyCount = 3;
// A holder that takes longer counts as failed.
constexpr TimeDelta kSyncTimeout = 1s;

}  // namespace

bool MeetingNote::IsRefused(const CallSettings& settings, WallTime now) const {
  return !unadmitted_identities.empty() &&
         std::ranges::all_of(unadmitted_identities, [&](const std::string& identity) {
           const Participant participant{.id = ParsePinIdentity(identity).value_or(ParticipantId{}),
                                         .identity = identity,
                                         .join_time = last_occupied_time};
           return settings.FindEviction(participant, now).has_value();
         });
}

MeetingNoteAuthor::MeetingNoteAuthor(CallId call_id, Scheduler& scheduler, Messenger& messenger,
                                     const Membership& membership, MeetingNoteStore* store)
    : scheduler_(scheduler),
      messenger_(messenger),
      membership_(membership),
      store_(store),
      note_{.call_id = std::move(call_id)},
      send_timer_(scheduler, [this] { SendNote(); }) {}

void MeetingNoteAuthor::UpdateNote(WallTime first_join_time, WallTime last_occupied_time,
                                   std::optional<WallTime> video_start_time,
                                   const std::set<std::string>& unadmitted_identities,
                                   std::optional<UnsavedMeeting> unsaved_meeting,
                                   std::optional<MeetingLoss> loss) {
  if (store_ == nullptr) return;
  // A note's file has its first version, so other identities need another note.
  const bool replaces_sent_note = send_count_ > 0 && note_.unadmitted_identities != unadmitted_identities;
  if (replaces_sent_note) {
    MeetingNote successor = note_;
    WithdrawNote();
    note_ = std::move(successor);
    note_.id = scheduler_.GenerateRandom() | 1;
  }
  if (note_.id == 0) {
    note_ = {scheduler_.GenerateRandom() | 1, note_.call_id};
    send_timer_.StartAfter(kFirstSendDelay);
  }
  note_.first_join_time = std::min(first_join_time, note_.first_join_time.value_or(WallTime::max()));
  note_.last_occupied_time = last_occupied_time;
  if (video_start_time)
    note_.video_start_time = std::min(*video_start_time, note_.video_start_time.value_or(WallTime::max()));
  note_.unadmitted_identities = unadmitted_identities;
  note_.unsaved_meeting = std::move(unsaved_meeting);
  note_.loss = std::move(loss);
  store_->StoreNote(note_, scheduler_.GetNow());
  if (replaces_sent_note) SendNote();
}

void MeetingNoteAuthor::FlushNote() {
  if (note_.id != 0 && send_count_ == 0) SendNote();
}

void MeetingNoteAuthor::SyncNote(std::function<void()> on_durable) {
  on_durable_ = std::move(on_durable);
  if (send_count_ > 0) RequestSyncs();
}

void MeetingNoteAuthor::RequestSyncs() {
  if (!on_durable_ || pending_sync_count_ > 0) return;
  std::vector<NodeId> node_ids = holder_ids_;
  node_ids.push_back(membership_.GetSelf().identity.id);
  pending_sync_count_ = node_ids.size();
  sync_count_ = 0;
  for (const NodeId node_id : node_ids) {
    messenger_.Call(node_id, MeetingNoteSyncRequest{note_.id}, kSyncTimeout,
                    sync_guard_.Bind([this](const Status& status) { HandleSyncResponse(status); }));
  }
}

void MeetingNoteAuthor::HandleSyncResponse(const Status& status) {
  --pending_sync_count_;
  if (status) ++sync_count_;
  // Without a lease, the holders' silence may mean that this node is cut off.
  is_durable_ |= sync_count_ >= kDurableCopyCount || (pending_sync_count_ == 0 && membership_.HasLease());
  if (is_durable_ && on_durable_) std::exchange(on_durable_, nullptr)();
}

void MeetingNoteAuthor::SendNote() {
  send_timer_.StartAfter(MeetingNote::kSendInterval);
  store_->PersistNote(note_.id);
  ++send_count_;
  std::erase_if(holder_ids_, [this](NodeId node_id) { return membership_.FindNode(node_id) == nullptr; });
  if (holder_ids_.size() < kOtherHolderCount) {
    for (const NodeRecord* node : RankNodesByHash(membership_.GetSchedulableNodes(), note_.call_id)) {
      const NodeId node_id = node->identity.id;
      if (holder_ids_.size() < kOtherHolderCount && node_id != membership_.GetSelf().identity.id &&
          std::ranges::count(holder_ids_, node_id) == 0)
        holder_ids_.push_back(node_id);
    }
  }
  messenger_.SendToMany(holder_ids_, note_);
  RequestSyncs();
}

void MeetingNoteAuthor::WithdrawNote() {
  if (note_.id == 0) return;
  store_->RemoveNote(note_.id);
  note_.is_withdrawn = true;
  if (!holder_ids_.empty()) messenger_.SendToMany(holder_ids_, note_);
  AbandonNote();
}

void MeetingNoteAuthor::AbandonNote() {
  send_timer_.Stop();
  note_.id = 0;
  send_count_ = 0;
  holder_ids_.clear();
  on_durable_ = nullptr;
  pending_sync_count_ = 0;
  is_durable_ = false;
  sync_guard_.CancelCallbacks();
}

}  // namespace ronde
