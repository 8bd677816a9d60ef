#include "call/controller/recording_announcer.h"

#include <algorithm>

#include "call/protocol/controller_link.h"
#include "call/protocol/recording_messages.h"
#include "cluster/membership/rendezvous_hash.h"

namespace ronde {
namespace {

// The second covers a stalled watch of the first, and the time until a successor has its snapshot.
constexpr size_t kAnnouncerCount = 2;
// Lets the edges of moved calls report first, and collects the changes of a zone's loss.
constexpr TimeDelta kMembershipDelay = 1s;
constexpr TimeDelta kNoticeTimeout = 2s;
constexpr BackoffPolicy kRetryPolicy = {.initial_delay = 100ms, .max_delay = 2s};
// 5,000 notices a second, which take the main thread about 0.5 ms at a time.
constexpr int kMaxBatchSize = 50;
constexpr TimeDelta kBatchInterval = 10ms;

}  // namespace

RecordingAnnouncer::RecordingAnnouncer(const ControllerContext& context, RecordingService& recording_service)
    : context_(context),
      recording_service_(recording_service),
      membership_timer_(context.scheduler, [this] { HandleMembershipChange(); }),
      send_timer_(context.scheduler, [this] { SendDueNotices(); }) {
  const auto schedule_update = [this](const auto&) {
    membership_timer_.StartNoLaterThan(context_.scheduler.GetNow() + kMembershipDelay);
  };
  membership_observer_ = context.membership.AddObserver({.on_node_added = schedule_update,
                                                         .on_node_revoked = schedule_update,
                                                         .on_schedulability_changed = schedule_update});
  membership_timer_.StartAfter({});
}

void RecordingAnnouncer::HandleMembershipChange() {
  std::vector<const NodeRecord*> nodes =
      RankNodesByHash(context_.membership.GetSchedulableNodes(), kActivePrefix);
  nodes.resize(std::min(nodes.size(), kAnnouncerCount));
  if (std::ranges::count(nodes, context_.membership.GetSelf().identity, &NodeRecord::identity) == 0) {
    watch_.reset();
    // A successor's snapshot lacks the stops, so they are still delivered.
    for (auto entry = announcements_.begin(); entry != announcements_.end();) {
      const bool is_active = entry->second.change.recording_id.has_value();
      if (is_active) due_times_.erase({entry->second.due_time, entry->first});
      entry = is_active ? announcements_.erase(entry) : std::next(entry);
    }
  } else if (!watch_) {
    watch_ =
        recording_service_.WatchActiveRecordings(std::bind_front(&RecordingAnnouncer::HandleChange, this));
  }
  for (auto& [call_id, announcement] : announcements_) SetDueTime(announcement, context_.scheduler.GetNow());
}

void RecordingAnnouncer::HandleChange(const RecordingChange& change) {
  Announcement& announcement = announcements_[change.call_id];
  announcement.change = change;
  announcement.failure_count = 0;
  SetDueTime(announcement, context_.scheduler.GetNow());
}

void RecordingAnnouncer::SetDueTime(Announcement& announcement, Timestamp due_time) {
  due_times_.erase({announcement.due_time, announcement.change.call_id});
  announcement.due_time = due_time;
  due_times_.emplace(due_time, announcement.change.call_id);
  send_timer_.StartNoLaterThan(std::max(due_time, next_batch_time_));
}

void RecordingAnnouncer::SendDueNotices() {
  const Timestamp now = context_.scheduler.GetNow();
  next_batch_time_ = now + kBatchInterval;
  for (int count = 0; count < kMaxBatchSize && !due_times_.empty() && due_times_.begin()->first <= now;
       ++count) {
    Announcement& announcement = announcements_.at(due_times_.begin()->second);
    SetDueTime(announcement, now + kRefreshInterval);
    context_.messenger.Call(
        SelectController(context_.membership, announcement.change.call_id).id,
        RecordingChangeNotice{announcement.change}, kNoticeTimeout,
        guard_.Bind(std::bind_front(&RecordingAnnouncer::HandleResponse, this, announcement.change)));
  }
  if (!due_times_.empty())
    send_timer_.StartNoLaterThan(std::max(due_times_.begin()->first, next_batch_time_));
}

void RecordingAnnouncer::HandleResponse(const RecordingChange& change, const Result<MeetingStatus>& status) {
  const auto entry = announcements_.find(change.call_id);
  if (entry == announcements_.end() || entry->second.change.revision != change.revision) return;
  Announcement& announcement = entry->second;
  if (!status) {
    const TimeDelta delay =
        AddJitter(kRetryPolicy.GetMaxDelay(announcement.failure_count++), context_.scheduler);
    return SetDueTime(announcement, std::min(announcement.due_time, context_.scheduler.GetNow() + delay));
  }
  announcement.failure_count = 0;
  if (change.recording_id) return;
  due_times_.erase({announcement.due_time, change.call_id});
  announcements_.erase(entry);
}

}  // namespace ronde
