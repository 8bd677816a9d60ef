#include "call/protocol/meeting_note.h"

#include <algorithm>

#include "cluster/membership/rendezvous_hash.h"

namespace ronde {
namespace {

// Longer than a healthy metadata store takes to read and write a record.
constexpr TimeDelta kFirstSendDelay = 200ms;
constexpr TimeDelta kSendInterval = 1s;
constexpr TimeDelta kAbandonTimeout = 5 * kSendInterval / 2;
// Notes are not acknowledged, and during an outage a node that has failed stays in the view.
constexpr size_t kOtherHolderCount = 4;
// At the design peak, a node collects this many in a day without the metadata store.
constexpr size_t kCapacity = 10'000;

}  // namespace

void MeetingNoteStore::StoreNote(const MeetingNote& note, Timestamp now) {
  if (note.is_withdrawn) return RemoveNote(note.id);
  if (entries_.size() < kCapacity || entries_.contains(note.id))
    entries_[note.id] = {note, now + kAbandonTimeout};
}

std::optional<MeetingNote> MeetingNoteStore::FindAbandonedNote(Timestamp now) const {
  for (const auto& [note_id, entry] : entries_) {
    if (entry.abandon_time <= now) return entry.note;
  }
  return std::nullopt;
}

MeetingNoteAuthor::MeetingNoteAuthor(CallId call_id, Scheduler& scheduler, Messenger& messenger,
                                     const Membership& membership, MeetingNoteStore* store)
    : scheduler_(scheduler),
      messenger_(messenger),
      membership_(membership),
      store_(store),
      note_{.call_id = std::move(call_id)} {}

void MeetingNoteAuthor::UpdateNote(WallTime last_occupied_time, std::optional<WallTime> video_start_time) {
  if (store_ == nullptr) return;
  const Timestamp now = scheduler_.GetNow();
  if (note_.id == 0) {
    note_ = {scheduler_.GenerateRandom() | 1, note_.call_id};
    next_send_time_ = now + kFirstSendDelay;
  }
  note_.last_occupied_time = last_occupied_time;
  if (video_start_time)
    note_.video_start_time = std::min(*video_start_time, note_.video_start_time.value_or(WallTime::max()));
  store_->StoreNote(note_, now);
  if (now < next_send_time_) return;
  next_send_time_ = now + kSendInterval;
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
}

void MeetingNoteAuthor::WithdrawNote() {
  if (note_.id == 0) return;
  store_->RemoveNote(note_.id);
  note_.is_withdrawn = true;
  if (!holder_ids_.empty()) messenger_.SendToMany(holder_ids_, note_);
  AbandonNote();
}

void MeetingNoteAuthor::AbandonNote() {
  note_.id = 0;
  send_count_ = 0;
  holder_ids_.clear();
}

}  // namespace ronde
