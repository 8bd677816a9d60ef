// Live streams. A stream gets a writer only while it has none, and loses it only by a release.

#include <fmt/format.h>

#include "call/state/transition.h"

namespace ronde {
namespace {

constexpr uint32_t kMaxActiveStreamCount = 4;
constexpr size_t kMaxStreamCount = 200;

void StoreProgress(Transition& transition, LiveStreamRecord stream, LiveStreamProgress progress) {
  CallHead& head = transition.head;
  if (progress.state == LiveStreamState::kLive && !stream.start_time) stream.start_time = transition.now;
  if (progress.state == LiveStreamState::kConnecting && stream.start_time)
    progress.state = LiveStreamState::kReconnecting;
  const LiveStreamRecord* previous = transition.record.FindLiveStream(stream.id);
  stream.progress = std::move(progress);
  if (previous != nullptr && *previous == stream) return;
  stream.update_time = transition.now;
  uint32_t active_count = head.active_stream_count.value_or(0) + (previous == nullptr ? 1 : 0);
  if (stream.progress.IsFinal()) {
    --active_count;
    stream.ciphertext.clear();
    head.expiry_time = std::max(head.expiry_time, transition.now + kLiveStreamRetention);
  }
  head.active_stream_count = active_count > 0 ? std::optional(active_count) : std::nullopt;
  if (active_count == 0) head.streamed_leave.reset();
  if (previous == nullptr || previous->progress != stream.progress) {
    CallEvent& event = transition.AddEvent(CallEventType::kLiveStreamUpdated);
    event.live_stream = stream;
    event.live_stream->ciphertext.clear();
  }
  transition.changes.live_streams[stream.id] = std::move(stream);
}

// Also names the stream in the command's result.
const LiveStreamRecord* FindActiveStream(Transition& transition, LiveStreamId id) {
  transition.changes.result.live_stream_id = id;
  const LiveStreamRecord* stream = transition.record.FindLiveStream(id);
  return stream != nullptr && !stream->progress.IsFinal() ? stream : nullptr;
}

}  // namespace

Status Apply(Transition& transition, const BeginLiveStream& command) {
  const CallRecord& record = transition.record;
  const LiveStreamParameters& parameters = command.parameters;
  for (const auto& [id, stream] : record.live_streams) {
    if (id != command.id && (parameters.idempotency_key.empty() ||
                             parameters.idempotency_key != stream.parameters.idempotency_key))
      continue;
    if (stream.parameters != parameters) {
      return Error{
          ErrorCode::kConflict,
          fmt::format("stream_id={} has this idempotency_key, and another destination", ToInteger(id))};
    }
    transition.changes.result.live_stream_id = id;
    return kOk;
  }
  if (record.settings.end_time)
    return Error{ErrorCode::kConflict, MakeEvictionError(DepartureReason::kCallEnded).message};
  for (const auto& [id, stream] : record.live_streams) {
    if (!stream.progress.IsFinal() && stream.parameters.destination_hash == parameters.destination_hash) {
      return Error{ErrorCode::kConflict,
                   fmt::format("stream_id={} already has this url and stream_key", ToInteger(id))};
    }
  }
  if (record.head.active_stream_count >= kMaxActiveStreamCount ||
      record.live_streams.size() >= kMaxStreamCount) {
    return Error{ErrorCode::kResourceExhausted,
                 fmt::format("a call may have {} active streams, and {} within {} hours",
                             kMaxActiveStreamCount, kMaxStreamCount, kLiveStreamRetention / 1h)};
  }
  transition.changes.result.live_stream_id = command.id;
  StoreProgress(transition,
                {.id = command.id,
                 .parameters = parameters,
                 .ciphertext = command.ciphertext,
                 .sequence = transition.TakeSequence(),
                 .creation_time = transition.now},
                {command.has_participants ? LiveStreamState::kConnecting : LiveStreamState::kWaiting});
  return kOk;
}

Status Apply(Transition& transition, const ClaimLiveStream& command) {
  const LiveStreamRecord* stored = FindActiveStream(transition, command.id);
  if (stored == nullptr || stored->writer || stored->progress.state == LiveStreamState::kWaiting) return kOk;
  LiveStreamRecord stream = *stored;
  stream.writer = command.claimant;
  stream.origin_time = stream.origin_time.value_or(transition.now);
  StoreProgress(transition, std::move(stream), stored->start_time ? stored->progress : LiveStreamProgress());
  return kOk;
}

Status Apply(Transition& transition, const UpdateLiveStream& command) {
  const LiveStreamRecord* stored = FindActiveStream(transition, command.id);
  if (stored == nullptr || stored->writer != command.writer) return kOk;
  LiveStreamRecord stream = *stored;
  if (command.is_released) stream.writer.reset();
  if (command.ciphertext) stream.ciphertext = *command.ciphertext;
  StoreProgress(transition, std::move(stream), command.progress);
  return kOk;
}

Status Apply(Transition& transition, const StopLiveStream& command) {
  if (const LiveStreamRecord* stream = FindActiveStream(transition, command.id))
    StoreProgress(transition, *stream, {LiveStreamState::kStopped, LiveStreamReason::kRequested});
  return kOk;
}

Status Apply(Transition& transition, const ExpireLiveStream& command) {
  const LiveStreamRecord* stream = transition.record.FindLiveStream(command.id);
  if (stream != nullptr && stream->progress.IsFinal())
    transition.changes.live_streams[command.id] = std::nullopt;
  return kOk;
}

Status Apply(Transition& transition, const StopMeetingStreams& /*command*/) {
  StopLiveStreams(transition, LiveStreamReason::kMeetingEnded);
  return kOk;
}

void StopLiveStreams(Transition& transition, LiveStreamReason reason) {
  for (const auto& [id, stream] : transition.record.live_streams) {
    // A stream that waits for its meeting ends only with the call.
    if (stream.progress.IsFinal() ||
        (stream.progress.state == LiveStreamState::kWaiting && reason != LiveStreamReason::kCallEnded))
      continue;
    StoreProgress(transition, stream, {LiveStreamState::kStopped, reason});
  }
}

}  // namespace ronde
