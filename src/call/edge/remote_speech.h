#pragma once

// How the speech of a remote edge reaches a track ledger in the call's home. See
// docs/develop/remote-edges.md.

#include <deque>

#include "base/io/timer.h"
#include "call/edge/edge_context.h"
#include "call/edge/lost_speech_reporter.h"
#include "media/model/held_speech.h"

namespace ronde {

struct ForwardedPacket {
  std::string identity;
  FramePointer packet;
  bool is_selected = false;
  bool is_dropped = false;     // See `SpeechSink::MarkDroppedPacket`.
  TimeDelta queue_delay{};     // From its arrival at the edge until the batch was sent.
  TimeDelta drop_duration{};   // If `is_dropped`: since the first of the packets that this one stands for.
  bool is_unrecorded = false;  // It has arrived while the edge's call state had no recording.

  RONDE_SERIALIZE(identity, packet, is_selected, is_dropped, queue_delay, drop_duration, is_unrecorded)
};

// Of the receiver's track ledger for a stream.
enum class SpeechLedgerState : uint8_t {
  kNone,
  kUncommitted,
  // The ledger's recovery, or the stream's timeout, marks what the receiver has not saved.
  kCommitted,
};

// From a remote edge to the call's controller. Also sent without packets, to show that none is missing.
struct SpeechBatch {
  static constexpr MessageType kType{"call.speech_batch", PriorityChannel::kControl};
  using Response = SpeechLedgerState;

  uint64_t stream_id = 0;  // Random.
  std::string recording_id;
  // The sender has no packet before this one any more.
  uint64_t first_retained_index = 0;
  uint64_t first_index = 0;
  std::vector<ForwardedPacket> packets;
  bool is_last = false;                // For this receiver.
  std::optional<Timestamp> send_time;  // On the sender's monotonic clock.

  RONDE_SERIALIZE(stream_id, recording_id, first_retained_index, first_index, packets, is_last, send_time)
};

// The sink of one call on a node of a deployment. It writes a local track ledger if this cell is the call's
// home. Otherwise it sends each packet to the controller, and again to its successor until one has
// acknowledged it. It reports the packets that it discards before that, unless a committed ledger marks them.
class SpeechForwarder : public SpeechSink {
 public:
  SpeechForwarder(const EdgeContext& context, CallId call_id);
  ~SpeechForwarder() override;

  void SetRecording(const std::optional<std::string>& recording_id) override;
  void WritePacket(const std::string& identity, const FramePointer& packet, bool is_selected,
                   TimeDelta queue_delay) override;
  void MarkDroppedPacket(const Frame& packet) override;
  void MarkDroppedInterval(TimeDelta start_age, TimeDelta end_age) override;
  // For a remote home, it describes the packets that are not acknowledged, and changes without a callback.
  std::optional<TrackStatus> GetTrackStatus() const override;
  void ObserveTrackStatus(std::function<void()> callback) override;

 private:
  struct QueuedPacket {
    ForwardedPacket content;
    Timestamp arrival_time;
    // Later than `arrival_time` if it has preceded the recording's notice.
    Timestamp queue_time;
  };

  void QueueHeldSpeech(const HeldSpeech& speech);
  void QueuePacket(ForwardedPacket packet, TimeDelta age);
  void DiscardOldPackets();
  // Adds the first packet of `queue_` to `loss_`, unless a ledger marks it.
  void DiscardFirstPacket();
  void ReportLoss();
  void HandleTick();
  SpeechBatch CreateBatch();
  void SendBatch();
  void HandleResponse(uint64_t end_index, Timestamp send_time, const Result<SpeechLedgerState>& state);
  void FinishStream();

  const EdgeContext& context_;
  const CallId call_id_;
  const std::unique_ptr<SpeechSink> local_sink_;
  HeldSpeech held_speech_;
  std::optional<std::string> recording_id_;  // Set only if the home is another cell.
  uint64_t stream_id_ = 0;
  std::optional<NodeIdentity> receiver_;
  // Not acknowledged yet. The first has `first_index_`.
  std::deque<QueuedPacket> queue_;
  uint64_t first_index_ = 0;
  uint64_t next_send_index_ = 0;
  uint64_t received_end_index_ = 0;  // By `receiver_`.
  // A committed ledger of `receiver_` marks a lost packet that has arrived here before this time.
  Timestamp marked_end_time_;
  CellId home_cell_{};
  std::optional<LostSpeechReporter::Loss> loss_;
  // `receiver_` has all packets of `loss_`, and saves them if its ledger is committed.
  bool is_loss_received_ = false;
  size_t pending_batch_count_ = 0;
  Timestamp send_time_;
  Timer timer_;
  CallbackGuard guard_;
};

// Writes the batches of remote edges to track ledgers, one for each stream.
class RemoteSpeechReceiver {
 public:
  // `context` must outlive this object, and have `create_speech_sink` and `has_uncommitted_ledger`.
  explicit RemoteSpeechReceiver(const EdgeContext& context);

 private:
  struct Stream {
    std::unique_ptr<SpeechSink> sink;  // Null after the stream's end or timeout.
    uint64_t next_index = 0;
    FramePointer last_packet;
    Timestamp receive_time;
    // Of a batch that has not waited in the transport. It includes the offset between the two clocks.
    std::optional<TimeDelta> transit_time;
  };

  // Returns the time for which `batch` has waited in the transport.
  TimeDelta MeasureTransportDelay(Stream& stream, const SpeechBatch& batch) const;
  void WritePacket(Stream& stream, const SpeechBatch& batch, const ForwardedPacket& packet, TimeDelta age);
  // Marks the time after the last packet of `stream`.
  void MarkLoss(Stream& stream) const;
  Result<SpeechLedgerState> HandleBatch(const SpeechBatch& batch);
  void CloseSilentStreams();

  const EdgeContext& context_;
  std::map<uint64_t, Stream> streams_;
  Timer timer_;
  Registration handler_;
};

}  // namespace ronde
