#include "gateway/live_stream/live_stream_service.h"

#include "cluster/cells/call_directory.h"
#include "cluster/overload/overload_control.h"
#include "gateway/live_stream/stored_destination.h"

namespace ronde {
namespace {

// With their queues, they take at most about 300 MB.
constexpr size_t kMaxStreamCount = 200;
constexpr TimeDelta kMaxRetryDelay = 1s;
// A stream for which no inputs arrive may have ended, so the node asks for its state.
constexpr TimeDelta kSilenceBeforeQuery = 2 * LiveStreamInputs::kInterval;

}  // namespace

LiveStreamService::LiveStreamService(const LiveStreamContext& context)
    : context_(context),
      notice_handler_(context_.messenger.RegisterHandler<LiveStreamNotice>(
          [this](const MessageSender&, const LiveStreamNotice& notice) { HandleNotice(notice); })),
      input_handler_(context_.messenger.RegisterHandler<LiveStreamInputs>(
          [this](const MessageSender&, const LiveStreamInputs& inputs) { HandleInputs(inputs); })),
      close_handler_(context_.messenger.RegisterRequestHandler<CloseLiveStreamRequest>(
          [this](const MessageSender&, const CloseLiveStreamRequest& request, const auto& responder) {
            streams_.erase({request.call_id, request.id});
            responder(kOk);
          })),
      membership_observer_(
          context_.membership.AddObserver({.on_view_changed = [this] { ReleaseStreamsIfDraining(); }})),
      tasks_(context_.scheduler) {}

bool LiveStreamService::IsDraining() const {
  const NodeId node_id = context_.membership.GetSelf().identity.id;
  return context_.membership.IsUnschedulable(node_id) && context_.membership.FindNode(node_id)->IsDraining();
}

void LiveStreamService::HandleNotice(const LiveStreamNotice& notice) {
  const Key key{notice.call_id, notice.id};
  if (notice.is_final) {
    streams_.erase(key);
    return;
  }
  const Membership& membership = context_.membership;
  if (!streams_.contains(key) && streams_.size() < kMaxStreamCount && membership.HasLease() &&
      !membership.IsUnschedulable(membership.GetSelf().identity.id) &&
      context_.overload.AdmitClient(notice.has_started ? ClientPriority::kResume : ClientPriority::kJoin,
                                    notice.call_id))
    AddStream(key);
}

void LiveStreamService::HandleInputs(const LiveStreamInputs& inputs) {
  for (const auto& [id, writer] : inputs.writers) {
    if (writer != context_.membership.GetSelf().identity) continue;
    const Key key{inputs.call_id, id};
    // A claim can be committed after its request has failed.
    Stream& stream = streams_.contains(key) ? streams_.at(key) : AddStream(key);
    if (!stream.writer) {
      stream.inputs = inputs;
      continue;
    }
    stream.writer->SetInputs(inputs);
    if (stream.is_request_in_flight || stream.has_new_progress) continue;
    stream.command_timer->StartAfter(
        stream.key_version == context_.token_key.GetVersion() ? kSilenceBeforeQuery : 0s);
  }
}

void LiveStreamService::ReleaseStreamsIfDraining() {
  if (streams_.empty() || !IsDraining()) return;
  for (auto& [key, stream] : streams_) {
    if (!stream.writer) continue;
    stream.writer.reset();
    stream.last_progress = {LiveStreamState::kConnecting, LiveStreamReason::kNodeDrained};
    ScheduleReport(stream);
  }
}

LiveStreamService::Stream& LiveStreamService::AddStream(const Key& key) {
  Stream& stream = streams_[key];
  stream.load_registration = context_.overload.AddClient(ClientPriority::kJoin, key.first, /*weight=*/1);
  stream.command_timer.emplace(context_.scheduler, [this, key] { SendCommand(key); });
  stream.command_timer->StartAfter({});
  return stream;
}

void LiveStreamService::ScheduleReport(Stream& stream) {
  stream.has_new_progress = true;
  if (!stream.is_request_in_flight) stream.command_timer->StartAfter({});
}

void LiveStreamService::SendCommand(const Key& key) {
  Stream& stream = streams_.at(key);
  const auto& [call_id, id] = key;
  const NodeIdentity& self = context_.membership.GetSelf().identity;
  CommandRequest::Action action = ClaimLiveStream{id, self};
  std::optional<uint32_t> key_version;
  if (stream.last_progress) {
    action = UpdateLiveStream{id, self, *stream.last_progress, /*is_released=*/true};
  } else if (stream.writer) {
    UpdateLiveStream update{id, self, stream.writer->GetProgress()};
    key_version = context_.token_key.GetVersion();
    if (stream.key_version != key_version)
      update.ciphertext = EncryptDestination(context_.token_key, call_id, stream.writer->GetDestination());
    action = std::move(update);
  }
  stream.is_request_in_flight = true;
  stream.has_new_progress = false;
  tasks_.AddTask(
      ExecuteCommand(context_, call_id, std::move(action)),
      stream.guard.Bind(std::bind_front(&LiveStreamService::HandleResponse, this, key, key_version)));
}

void LiveStreamService::HandleResponse(const Key& key, std::optional<uint32_t> key_version,
                                       const Result<CommandResponse>& response) {
  Stream& stream = streams_.at(key);
  stream.is_request_in_flight = false;
  if (!response && (stream.writer || stream.last_progress) && !IsWrongHome(response.GetError())) {
    stream.has_new_progress = true;
    return stream.command_timer->StartAfter(AddJitter(kMaxRetryDelay, context_.scheduler));
  }
  const LiveStreamRecord* record = response && response->live_stream ? &*response->live_stream : nullptr;
  if (record == nullptr || record->progress.IsFinal() ||
      record->writer != context_.membership.GetSelf().identity) {
    streams_.erase(key);
    return;
  }
  if (key_version) stream.key_version = key_version;
  stream.command_timer->StartAfter(stream.has_new_progress ? 0s : kSilenceBeforeQuery);
  if (!stream.writer && !stream.last_progress) StartWriter(key.first, *record, stream);
}

void LiveStreamService::StartWriter(const CallId& call_id, const LiveStreamRecord& record, Stream& stream) {
  Result<RtmpDestination> destination = DecryptDestination(context_.token_key, call_id, record.ciphertext);
  if (const Status status = destination ? context_.CheckDestination(*destination) : destination.GetError();
      !status) {
    stream.last_progress = {LiveStreamState::kFailed, LiveStreamReason::kConfigurationError,
                            status.GetError().message};
    return ScheduleReport(stream);
  }
  // A destination that needs an earlier key is stored again.
  if (DecryptDestination(context_.token_key.GetCurrentKey(), call_id, record.ciphertext))
    stream.key_version = context_.token_key.GetVersion();
  stream.writer = std::make_unique<LiveStreamWriter>(context_, record, *std::move(destination),
                                                     [&stream] { ScheduleReport(stream); });
  if (stream.inputs) stream.writer->SetInputs(*std::exchange(stream.inputs, std::nullopt));
  ReleaseStreamsIfDraining();
}

}  // namespace ronde
