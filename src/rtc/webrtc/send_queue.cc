#include "rtc/webrtc/send_queue.h"

#include "rtc/webrtc/peer_connection.h"

namespace ronde {
namespace {

// The state of this many connections, about 3 kB each, fits the first-level cache.
constexpr size_t kPrefetchedConnectionCount = 12;

}  // namespace

void SendQueue::AddFrame(PeerConnection& connection, OutgoingFrame frame) {
  const auto [position, is_new] = entry_indexes_.try_emplace(&connection, entry_count_);
  if (is_new && entry_count_++ == entries_.size()) entries_.emplace_back();
  Entry& entry = entries_[position->second];
  entry.connection = &connection;
  if (is_new && burst_limiter_) entry.queue_time = scheduler_.GetNow();
  entry.frames.push_back(std::move(frame));
  if (!timer_.IsRunning()) timer_.StartAfter({});
}

void SendQueue::RemoveConnection(const PeerConnection& connection) {
  const auto position = entry_indexes_.find(&connection);
  if (position == entry_indexes_.end()) return;
  entries_[position->second] = {};
  entry_indexes_.erase(position);
}

size_t SendQueue::DeferBursts() {
  const Timestamp now = scheduler_.GetNow();
  size_t deferred_count = 0;
  for (Entry& entry : std::span(entries_).first(entry_count_)) {
    int64_t size = 0;
    for (const OutgoingFrame& outgoing : entry.frames) size += std::ssize(outgoing.frame->payload);
    if (burst_limiter_->AdmitSend(size, entry.queue_time, now)) continue;
    entry_indexes_[entry.connection] = deferred_count;
    std::swap(entry, entries_[deferred_count++]);
  }
  if (deferred_count > 0) {
    burst_timer_.StartNoLaterThan(
        std::min(burst_limiter_->GetNextSendTime(), entries_.front().queue_time + BurstLimiter::kMaxDelay));
  }
  return deferred_count;
}

void SendQueue::SendFrames() {
  entry_indexes_.clear();
  const size_t deferred_count = burst_limiter_ ? DeferBursts() : 0;
  std::span<Entry> remaining =
      std::span(entries_).first(std::exchange(entry_count_, deferred_count)).subspan(deferred_count);
  while (!remaining.empty()) {
    const std::span<Entry> group = remaining.first(std::min(remaining.size(), kPrefetchedConnectionCount));
    remaining = remaining.subspan(group.size());
    for (int stage = 0; stage < PeerConnection::kPrefetchStageCount; ++stage) {
      for (const Entry& entry : group) {
        for (const OutgoingFrame& frame : entry.frames)
          entry.connection->PrefetchTrack(frame.track_index, stage);
      }
    }
    for (Entry& entry : group) {
      if (entry.connection != nullptr) entry.connection->SendFrames(entry.frames);
      entry.frames.clear();
    }
  }
}

}  // namespace ronde
