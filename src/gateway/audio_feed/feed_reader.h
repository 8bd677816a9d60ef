#pragma once

#include "base/io/http.h"
#include "gateway/audio_feed/feed_messages.h"
#include "gateway/audio_feed/feed_position.h"
#include "gateway/audio_feed/feed_renewer.h"

namespace ronde {

// Reads the buffers of a call's edges, and writes them to one WebSocket. It reads only as fast as that
// drains. Each message has the position that follows it.
class FeedReader {
 public:
  // The references must outlive this object.
  FeedReader(const FeedContext& context, CallId call_id, FeedStart start,
             std::optional<FeedPosition> position, WebSocket& web_socket);

  // Fails if another node may serve the reader better.
  Status CheckProgress() const;
  void SendHeartbeat();

 private:
  // Of an element of `FeedPosition::cursors`.
  struct Edge {
    std::shared_ptr<FrameFormatter> formatter;
    bool is_busy = false;  // A page is being read or formatted.
    bool has_restarted = false;
    Timestamp next_read_time;
    Timestamp request_time;
    TimeDelta clock_offset{};                     // See `ReadSpeechRequest`.
    std::optional<Timestamp> first_failure_time;  // Of the reads since the last page.
  };

  void HandleStatus(const AudioFeedStatus& status);
  void SendStarted();
  // Returns the interval in which the call may have had edges that `status` no longer lists.
  std::optional<FeedGap> FindListingGap(const AudioFeedStatus& status) const;
  void ReadEdges();
  // Returns false if nothing more can come from `node`.
  bool UpdateEdge(NodeIdentity node, std::optional<SpeechCursor>& cursor);
  void CloseFailedEdge(NodeIdentity node, std::optional<SpeechCursor>& cursor);
  // Returns false if `page` disproves the clock offset with which it was read.
  bool UpdateClockOffset(NodeIdentity node, const SpeechPage& page);
  void HandlePage(NodeIdentity node, Result<SpeechPage> page);
  void SendPage(NodeIdentity node, const SpeechPage& page, std::string_view frames);
  void SendGap(const FeedGap& gap, std::optional<NodeId> edge_node);
  // Returns this node's wall time, or the estimated time of a home whose clock is ahead.
  WallTime GetFeedTime() const;
  bool IsListed(NodeIdentity node) const;
  bool IsBackedUp() const;
  std::string FormatPosition() const;

  const FeedContext& context_;
  const CallId call_id_;
  const FeedStart start_;
  WebSocket& web_socket_;
  std::optional<FeedPosition> position_;  // A new reader gets one with the first status.
  std::optional<AudioFeedStatus> status_;
  std::map<NodeIdentity, Edge> edges_;
  size_t formatting_size_ = 0;  // Of the pages that are with the workers.
  FeedRenewer renewer_;
  Timer read_timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
