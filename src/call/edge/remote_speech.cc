#include "call/edge/remote_speech.h"

#include <fmt/format.h>

#include "base/io/backoff.h"
#include "call/protocol/controller_link.h"
#include "recording/model/recording_id.h"

namespace ronde {
namespace {

constexpr TimeDelta kBatchInterval = 40ms;
constexpr TimeDelta kIdleBatchInterval = 500ms;
// Outlasts the failover of a controller. A later packet could not be placed at its time.
constexpr TimeDelta kMaxPacketAge = kMaxAudioLateness - 1s;
// A silent edge has stopped its media by then. The marker of the loss can still start at its last packet.
constexpr TimeDelta kStreamTimeout = kRemoteLeaseDuration + kIdleBatchInterval;
constexpr BackoffPolicy kLastBatchRetryPolicy = {.initial_delay = 20ms, .max_delay = 1s};
// The transit time of a batch follows a slow clock, or a longer route, at 1% of real time.
constexpr int kMaxDriftDivisor = 100;
// Outlasts each repetition of a packet.
constexpr TimeDelta kClosedStreamLifetime = 30s;

// Repeats `batch` until a committed ledger has its packets. Returns false if `receiver` fails or is silent.
Task<bool> DeliverLastBatch(const EdgeContext& context, NodeIdentity receiver, SpeechBatch batch) {
  Backoff backoff(kLastBatchRetryPolicy);
  Timestamp deadline = context.scheduler.GetNow() + kStreamTimeout;
  while (true) {
    Channel<Result<SpeechLedgerState>> responses;
    context.messenger.Call(receiver.id, batch, kControlChannelLifetime, responses.CreateCallback());
    const Result<SpeechLedgerState> state = co_await responses.Receive();
    if (state && *state != SpeechLedgerState::kUncommitted) co_return true;
    if (state) deadline = context.scheduler.GetNow() + kStreamTimeout;
    co_await SleepFor(context.scheduler, backoff.TakeDelay(context.scheduler));
    if (context.scheduler.GetNow() >= deadline || context.membership.IsRevoked(receiver)) co_return false;
  }
}

}  // namespace

SpeechForwarder::SpeechForwarder(const EdgeContext& context, CallId call_id)
    : context_(context),
      call_id_(std::move(call_id)),
      local_sink_(context.create_speech_sink(/*is_forwarded=*/false)),
      timer_(context.scheduler, [this] { HandleTick(); }) {}

SpeechForwarder::~SpeechForwarder() { FinishStream(); }

void SpeechForwarder::SetRecording(const std::optional<std::string>& recording_id) {
  const bool is_remote =
      recording_id && context_.membership.IsRemote(FindCallController(context_.membership, call_id_).id);
  const std::optional<std::string> remote_id = is_remote ? recording_id : std::nullopt;
  if (remote_id != recording_id_) {
    FinishStream();
    recording_id_ = remote_id;
    home_cell_ = context_.remote_cells->FindHome(call_id_).value_or(home_cell_);
    stream_id_ = context_.scheduler.GenerateRandom();
  }
  // Both hold the speech, since either may have to save it in the next recording.
  local_sink_->SetRecording(is_remote ? std::nullopt : recording_id);
  if (!recording_id) return held_speech_.MarkUnrecorded();
  const HeldSpeech speech = held_speech_.StartRecording(*recording_id);
  if (is_remote) QueueHeldSpeech(speech);
}

// Only the home's clock can tell which part of `speech` follows the recording's start.
void SpeechForwarder::QueueHeldSpeech(const HeldSpeech& speech) {
  const Timestamp now = context_.scheduler.GetNow();
  if (const auto& interval = speech.GetDiscardedInterval())
    QueuePacket({.packet = std::make_shared<Frame>(),
                 .is_dropped = true,
                 .drop_duration = interval->end_time - interval->start_time,
                 .is_unrecorded = true},
                now - interval->end_time);
  for (const HeldSpeech::Packet& packet : speech.GetPackets()) {
    QueuePacket({.identity = packet.identity,
                 .packet = packet.frame,
                 .is_selected = packet.is_selected,
                 .is_unrecorded = speech.IsUnrecorded()},
                now - packet.arrival_time);
  }
}

void SpeechForwarder::WritePacket(const std::string& identity, const FramePointer& packet, bool is_selected,
                                  TimeDelta queue_delay) {
  if (recording_id_) QueuePacket({identity, packet, is_selected}, queue_delay);
  local_sink_->WritePacket(identity, packet, is_selected, queue_delay);
  held_speech_.AddPacket({identity, packet, is_selected, context_.scheduler.GetNow() - queue_delay});
}

void SpeechForwarder::MarkDroppedPacket(const Frame& packet) {
  local_sink_->MarkDroppedPacket(packet);
  held_speech_.AddDiscardedInterval(context_.scheduler.GetNow(), context_.scheduler.GetNow());
  if (!recording_id_) return;
  const auto header = std::make_shared<Frame>(packet);
  header->payload.clear();
  QueuePacket({.packet = header, .is_dropped = true}, {});
}

void SpeechForwarder::MarkDroppedInterval(TimeDelta start_age, TimeDelta end_age) {
  if (recording_id_) {
    QueuePacket(
        {.packet = std::make_shared<Frame>(), .is_dropped = true, .drop_duration = start_age - end_age},
        end_age);
  }
  local_sink_->MarkDroppedInterval(start_age, end_age);
  const Timestamp now = context_.scheduler.GetNow();
  held_speech_.AddDiscardedInterval(now - start_age, now - end_age);
}

std::optional<TrackStatus> SpeechForwarder::GetTrackStatus() const {
  if (!recording_id_) return local_sink_->GetTrackStatus();
  if (!loss_ && queue_.empty()) return std::nullopt;
  const Timestamp time =
      loss_ ? loss_->start_time : queue_.front().arrival_time - queue_.front().content.drop_duration;
  return TrackStatus{*recording_id_, context_.scheduler.GetWallTime() - (context_.scheduler.GetNow() - time)};
}

void SpeechForwarder::ObserveTrackStatus(std::function<void()> callback) {
  local_sink_->ObserveTrackStatus(std::move(callback));
}

void SpeechForwarder::QueuePacket(ForwardedPacket packet, TimeDelta age) {
  const Timestamp now = context_.scheduler.GetNow();
  queue_.push_back({std::move(packet), now - age, now});
  DiscardOldPackets();
  if (!timer_.IsRunning()) timer_.StartPeriodic(kBatchInterval);
}

void SpeechForwarder::DiscardOldPackets() {
  while (!queue_.empty() && queue_.front().queue_time < context_.scheduler.GetNow() - kMaxPacketAge)
    DiscardFirstPacket();
}

void SpeechForwarder::DiscardFirstPacket() {
  const ForwardedPacket content = std::move(queue_.front().content);
  const Timestamp time = queue_.front().arrival_time;
  const bool is_received = first_index_++ < received_end_index_;
  queue_.pop_front();
  if (!(content.is_dropped || IsAudible(*content.packet, content.is_selected)) || time < marked_end_time_)
    return;
  is_loss_received_ = is_received && (is_loss_received_ || !loss_);
  if (!loss_) loss_ = {.start_time = time, .end_time = time};
  loss_->start_time = std::min(loss_->start_time, time - content.drop_duration);
  loss_->end_time = std::max(loss_->end_time, time);
}

void SpeechForwarder::ReportLoss() {
  std::optional<LostSpeechReporter::Loss> loss = std::exchange(loss_, std::nullopt);
  if (loss && recording_id_)
    context_.lost_speech_reporter->ReportLoss({home_cell_, *recording_id_, loss->start_time, loss->end_time});
}

void SpeechForwarder::HandleTick() {
  const Timestamp now = context_.scheduler.GetNow();
  DiscardOldPackets();
  const NodeIdentity controller = FindCallController(context_.membership, call_id_);
  if (!context_.membership.IsRemote(controller.id) || controller == kUnknownController) return;
  if (receiver_ != controller) {
    // A packet whose outcome is unknown could be saved twice.
    if (pending_batch_count_ > 0) return;
    if (receiver_ && !context_.membership.IsRevoked(*receiver_)) {
      context_.messenger.Call(receiver_->id, SpeechBatch{.stream_id = stream_id_, .is_last = true},
                              kControlChannelLifetime, [](const Result<SpeechLedgerState>&) {});
    }
    ReportLoss();
    receiver_ = controller;
    received_end_index_ = next_send_index_ = first_index_;
    marked_end_time_ = {};
  }
  if (next_send_index_ < first_index_ + queue_.size() || now >= send_time_ + kIdleBatchInterval) SendBatch();
}

SpeechBatch SpeechForwarder::CreateBatch() {
  SpeechBatch batch{stream_id_, *recording_id_, first_index_, std::max(next_send_index_, first_index_)};
  for (size_t offset = batch.first_index - first_index_; offset < queue_.size(); ++offset) {
    batch.packets.emplace_back(queue_[offset].content).queue_delay =
        context_.scheduler.GetNow() - queue_[offset].arrival_time;
  }
  batch.send_time = context_.scheduler.GetNow();
  next_send_index_ = first_index_ + queue_.size();
  return batch;
}

void SpeechForwarder::SendBatch() {
  const SpeechBatch batch = CreateBatch();
  send_time_ = context_.scheduler.GetNow();
  ++pending_batch_count_;
  context_.messenger.Call(
      receiver_->id, batch, kControlChannelLifetime,
      guard_.Bind(std::bind_front(&SpeechForwarder::HandleResponse, this, next_send_index_, send_time_)));
}

void SpeechForwarder::HandleResponse(uint64_t end_index, Timestamp send_time,
                                     const Result<SpeechLedgerState>& state) {
  --pending_batch_count_;
  if (!state) {
    // The receiver refuses the batches that follow a missing one.
    guard_.CancelCallbacks();
    pending_batch_count_ = 0;
    next_send_index_ = first_index_;
    return;
  }
  received_end_index_ = std::max(received_end_index_, end_index);
  if (!is_loss_received_ || *state == SpeechLedgerState::kNone) ReportLoss();
  if (*state == SpeechLedgerState::kUncommitted) return;
  if (*state == SpeechLedgerState::kCommitted) {
    loss_.reset();
    marked_end_time_ = send_time + kStreamTimeout;
  }
  // Without a ledger, the receiver has closed the one that has these packets.
  for (; first_index_ < end_index; ++first_index_) queue_.pop_front();
}

void SpeechForwarder::FinishStream() {
  if (!recording_id_) return;
  const bool has_receiver = receiver_ && !context_.membership.IsRevoked(*receiver_);
  if (!is_loss_received_ || !has_receiver) ReportLoss();
  const bool is_batch_needed = has_receiver || !queue_.empty();
  const NodeIdentity receiver = has_receiver ? *receiver_ : FindCallController(context_.membership, call_id_);
  // Any batch that is not acknowledged may be lost.
  next_send_index_ = first_index_;
  SpeechBatch batch = CreateBatch();
  batch.is_last = true;
  // A stop can end the receiver's ledger before the stream's timeout marks these packets.
  marked_end_time_ = {};
  while (!queue_.empty()) DiscardFirstPacket();
  if (is_batch_needed && receiver != kUnknownController) {
    const Timestamp now = context_.scheduler.GetNow();
    context_.lost_speech_reporter->AwaitDelivery(
        DeliverLastBatch(context_, receiver, std::move(batch)),
        {home_cell_, *recording_id_, loss_ ? loss_->start_time : now, loss_ ? loss_->end_time : now},
        loss_.has_value());
    loss_.reset();
  }
  ReportLoss();
  guard_.CancelCallbacks();
  timer_.Stop();
  receiver_.reset();
  first_index_ = next_send_index_ = received_end_index_ = pending_batch_count_ = 0;
}

RemoteSpeechReceiver::RemoteSpeechReceiver(const EdgeContext& context)
    : context_(context),
      timer_(context.scheduler, [this] { CloseSilentStreams(); }),
      handler_(context.messenger.RegisterRequestHandler<SpeechBatch>(
          [this](const MessageSender&, const SpeechBatch& batch, const auto& responder) {
            responder(HandleBatch(batch));
          })) {}

Result<SpeechLedgerState> RemoteSpeechReceiver::HandleBatch(const SpeechBatch& batch) {
  const auto [entry, is_new] = streams_.try_emplace(batch.stream_id);
  Stream& stream = entry->second;
  const TimeDelta transport_delay = MeasureTransportDelay(stream, batch);
  stream.receive_time = context_.scheduler.GetNow();
  if (!timer_.IsRunning()) timer_.StartPeriodic(kIdleBatchInterval / 2);
  if (is_new) stream.next_index = batch.first_retained_index;
  // A timeout has marked the loss of a closed stream.
  if (stream.sink && stream.next_index < batch.first_retained_index) MarkLoss(stream);
  stream.next_index = std::max(stream.next_index, batch.first_retained_index);
  if (batch.first_index > stream.next_index) {
    return Error{ErrorCode::kUnavailable, fmt::format("first_index={} of the batch is above next_index={}",
                                                      batch.first_index, stream.next_index)};
  }
  for (; stream.next_index < batch.first_index + batch.packets.size(); ++stream.next_index) {
    const ForwardedPacket& packet = batch.packets[stream.next_index - batch.first_index];
    WritePacket(stream, batch, packet, packet.queue_delay + transport_delay);
  }
  if (!stream.sink) {
    // The ledger of a closed stream may be among them.
    return context_.has_uncommitted_ledger(batch.recording_id) ? SpeechLedgerState::kUncommitted
                                                               : SpeechLedgerState::kNone;
  }
  const std::optional<TrackStatus> status = stream.sink->GetTrackStatus();
  if (batch.is_last) stream.sink.reset();
  // A sink that has had only packets from before the start has no ledger.
  if (!status) return SpeechLedgerState::kNone;
  return status->is_committed ? SpeechLedgerState::kCommitted : SpeechLedgerState::kUncommitted;
}

TimeDelta RemoteSpeechReceiver::MeasureTransportDelay(Stream& stream, const SpeechBatch& batch) const {
  if (!batch.send_time) return {};
  const Timestamp now = context_.scheduler.GetNow();
  const TimeDelta transit_time = now - *batch.send_time;
  stream.transit_time =
      stream.transit_time
          ? std::min(transit_time, *stream.transit_time + (now - stream.receive_time) / kMaxDriftDivisor)
          : transit_time;
  return transit_time - *stream.transit_time;
}

void RemoteSpeechReceiver::WritePacket(Stream& stream, const SpeechBatch& batch,
                                       const ForwardedPacket& packet, TimeDelta age) {
  const TimeDelta recording_age = context_.scheduler.GetWallTime() - GetCreationTime(batch.recording_id);
  if (!stream.sink) {
    stream.sink = context_.create_speech_sink(/*is_forwarded=*/true);
    stream.sink->SetRecording(batch.recording_id);
  }
  if (packet.is_dropped ||
      (packet.is_unrecorded && (age > recording_age || recording_age > kMaxStartNoticeDelay))) {
    // The sink ignores the time before the recording's start.
    stream.sink->MarkDroppedInterval(age + packet.drop_duration, age);
    // The packet may have been due before its arrival.
    if (!packet.is_unrecorded) stream.sink->MarkDroppedPacket(*packet.packet);
    return;
  }
  stream.sink->WritePacket(packet.identity, packet.packet, packet.is_selected, age);
  stream.last_packet = packet.packet;
}

void RemoteSpeechReceiver::MarkLoss(Stream& stream) const {
  stream.last_packet ? stream.sink->MarkDroppedPacket(*stream.last_packet)
                     : stream.sink->MarkDroppedInterval(kStreamTimeout, {});
}

void RemoteSpeechReceiver::CloseSilentStreams() {
  const Timestamp now = context_.scheduler.GetNow();
  for (auto& [stream_id, stream] : streams_) {
    if (!stream.sink || now - stream.receive_time < kStreamTimeout) continue;
    context_.counters.Increment("edge_remote_speech_timeouts");
    MarkLoss(stream);
    stream.sink.reset();
  }
  std::erase_if(streams_,
                [&](const auto& entry) { return now - entry.second.receive_time > kClosedStreamLifetime; });
  if (streams_.empty()) timer_.Stop();
}

}  // namespace ronde
