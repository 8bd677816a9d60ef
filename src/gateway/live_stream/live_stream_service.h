#pragma once

#include "call/controller/command_client.h"
#include "gateway/live_stream/live_stream_writer.h"

namespace ronde {

// Claims the live streams that controllers offer to this node, writes each while the call's state names this
// node as its writer, and has its progress committed.
class LiveStreamService {
 public:
  explicit LiveStreamService(const LiveStreamContext& context);

  const LiveStreamContext& GetContext() const { return context_; }
  // Also counts those that are being claimed or released.
  size_t CountStreams() const { return streams_.size(); }

 private:
  using Key = std::pair<CallId, LiveStreamId>;

  struct Stream {
    Registration load_registration;
    std::optional<LiveStreamInputs> inputs;  // Those that arrive before the claim's response.
    std::unique_ptr<LiveStreamWriter> writer;
    // Set once this node no longer writes. The entry stays until that is committed.
    std::optional<LiveStreamProgress> last_progress;
    std::optional<uint32_t>
        key_version;  // Of the token key under which the destination is known to be stored.
    bool is_request_in_flight = false;
    bool has_new_progress = false;
    // Sends the next command, which also shows whether the stream still belongs to this node.
    std::optional<Timer> command_timer;
    CallbackGuard guard;
  };

  void HandleNotice(const LiveStreamNotice& notice);
  void HandleInputs(const LiveStreamInputs& inputs);
  void ReleaseStreamsIfDraining();
  Stream& AddStream(const Key& key);
  static void ScheduleReport(Stream& stream);
  void SendCommand(const Key& key);
  void HandleResponse(const Key& key, std::optional<uint32_t> key_version,
                      const Result<CommandResponse>& response);
  void StartWriter(const CallId& call_id, const LiveStreamRecord& record, Stream& stream);
  bool IsDraining() const;

  const LiveStreamContext context_;
  std::map<Key, Stream> streams_;
  Registration notice_handler_;
  Registration input_handler_;
  Registration close_handler_;
  Registration membership_observer_;
  TaskSet tasks_;
};

}  // namespace ronde
