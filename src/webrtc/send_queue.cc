#include "webrtc/send_queue.h"

#include "webrtc/peer_connection.h"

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
  entry.frames.push_back(std::move(frame));
  if (!timer_.IsRunning()) timer_.StartAfter({});
}

void SendQueue::RemoveConnection(const PeerConnection& connection) {
  const auto position = entry_indexes_.find(&connection);
  if (position == entry_indexes_.end()) return;
  entries_[position->second] = {};
  entry_indexes_.erase(position);
}

void SendQueue::SendFrames() {
  entry_indexes_.clear();
  std::span<Entry> remaining = std::span(entries_).first(std::exchange(entry_count_, 0));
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
