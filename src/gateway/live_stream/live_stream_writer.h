#pragma once

#include "base/io/backoff.h"
#include "gateway/live_stream/live_stream_connection.h"

namespace ronde {

// Keeps one live stream that this node has claimed connected to its destination, and knows its progress.
class LiveStreamWriter {
 public:
  // `on_progress` runs after a change of `GetProgress`, and must not destroy this object.
  LiveStreamWriter(const LiveStreamContext& context, const LiveStreamRecord& stream,
                   RtmpDestination destination, std::function<void()> on_progress);
  // Ends the stream at the destination, unless this node has lost its lease.
  ~LiveStreamWriter();

  void SetInputs(const LiveStreamInputs& inputs);
  const LiveStreamProgress& GetProgress() const { return progress_; }
  const RtmpDestination& GetDestination() const { return destination_; }

 private:
  void UpdateState();
  // Returns why this node must not be connected now.
  std::optional<LiveStreamProgress> FindObstacle() const;
  void MaintainConnection();
  LiveStreamProgress ComputeProgress() const;

  const LiveStreamContext& context_;
  const RtmpDestination destination_;
  const Timestamp origin_;
  const std::function<void()> on_progress_;
  LiveStreamProgress progress_;
  bool has_been_live_;
  LiveStreamInputs inputs_;
  Timestamp input_time_;
  Backoff backoff_;
  Timestamp retry_time_;
  Timestamp connect_time_;
  // Of the last connection, and the time of the first failure since one was live.
  std::optional<Error> error_;
  Timestamp failure_time_;
  bool has_given_up_ = false;
  std::optional<LiveStreamConnection> connection_;
  Timer timer_;
};

}  // namespace ronde
