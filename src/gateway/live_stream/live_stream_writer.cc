#include "gateway/live_stream/live_stream_writer.h"

namespace ronde {
namespace {

constexpr TimeDelta kUpdateInterval = 250ms;
// The first retry follows the close of a predecessor's connection, which the destination may not have seen.
constexpr BackoffPolicy kRetryPolicy{.initial_delay = 200ms, .max_delay = 4s};
// A wrong URL or key fails soon. A stream that has been live outlasts a restart of its destination.
constexpr TimeDelta kFirstConnectionTimeout = 30s;
constexpr TimeDelta kReconnectionTimeout = 10min;
// A connection that has lasted this long ends a series of failures. It exceeds the time in which one that
// stalls is closed.
constexpr TimeDelta kStableDuration = 30s;
// A shorter interruption of the composite is not reported, unless it is a refusal. This outlasts a failover,
// and the time between a meeting's last leave and its end.
constexpr TimeDelta kVideoTimeout = 7s;
// Limits the events of a destination that is slow now and then.
constexpr TimeDelta kSlowReportDuration = 10s;

LiveStreamReason GetReason(const Error& connection_error) {
  return connection_error.code == ErrorCode::kResourceExhausted ? LiveStreamReason::kNodeUnavailable
                                                                : LiveStreamReason::kDestinationError;
}

}  // namespace

LiveStreamWriter::LiveStreamWriter(const LiveStreamContext& context, const LiveStreamRecord& stream,
                                   RtmpDestination destination, std::function<void()> on_progress)
    : context_(context),
      destination_(std::move(destination)),
      origin_(context.scheduler.GetNow() -
              std::max(context.scheduler.GetWallTime() - *stream.origin_time, 0us)),
      on_progress_(std::move(on_progress)),
      progress_(stream.progress),
      has_been_live_(stream.start_time.has_value()),
      input_time_(context.scheduler.GetNow()),
      backoff_(kRetryPolicy),
      timer_(context.scheduler, [this] { UpdateState(); }) {
  timer_.StartAfter({});
}

LiveStreamWriter::~LiveStreamWriter() {
  if (connection_ && context_.membership.HasLease()) connection_->EndStream();
}

void LiveStreamWriter::SetInputs(const LiveStreamInputs& inputs) {
  inputs_ = inputs;
  input_time_ = context_.scheduler.GetNow();
  if (connection_) connection_->SetInputs(inputs);
  timer_.StartAfter({});
}

std::optional<LiveStreamProgress> LiveStreamWriter::FindObstacle() const {
  if (context_.membership.IsIsolated())
    return {{LiveStreamState::kConnecting, LiveStreamReason::kNodeUnavailable, "the node is cut off"}};
  if (context_.scheduler.GetNow() - input_time_ <= LiveStreamInputs::kTimeout) return std::nullopt;
  return {{LiveStreamState::kConnecting, LiveStreamReason::kNoVideo,
           "the call has no connected participant, or no controller"}};
}

void LiveStreamWriter::UpdateState() {
  timer_.StartAfter(kUpdateInterval);
  MaintainConnection();
  LiveStreamProgress progress = ComputeProgress();
  has_been_live_ |= progress.state == LiveStreamState::kLive;
  if (progress != progress_) {
    progress_ = std::move(progress);
    on_progress_();
  }
}

void LiveStreamWriter::MaintainConnection() {
  const Timestamp now = context_.scheduler.GetNow();
  // A destination takes no second publisher, so the successor needs this connection to be closed.
  if (has_given_up_ || FindObstacle()) return connection_.reset();
  if (connection_) {
    const Status status = connection_->CheckHealth();
    if (status) {
      if (now - connect_time_ < kStableDuration) return;
      error_.reset();
      return backoff_.Reset();
    }
    if (!std::exchange(error_, status.GetError()) || connection_->GetFrameTime()) failure_time_ = now;
    connection_.reset();
    has_given_up_ = now - failure_time_ >= (has_been_live_ ? kReconnectionTimeout : kFirstConnectionTimeout);
    retry_time_ = now + backoff_.TakeDelay(context_.scheduler);
  }
  if (now < retry_time_) return timer_.StartNoLaterThan(retry_time_);
  if (!inputs_.composite || !inputs_.composite->location || !context_.membership.HasLease()) return;
  connect_time_ = now;
  connection_.emplace(context_, destination_, origin_, inputs_, [this] { timer_.StartAfter({}); });
}

LiveStreamProgress LiveStreamWriter::ComputeProgress() const {
  using Reason = LiveStreamReason;
  constexpr auto kConnecting = LiveStreamState::kConnecting;
  const Timestamp now = context_.scheduler.GetNow();
  if (has_given_up_) return {LiveStreamState::kFailed, GetReason(*error_), error_->message};
  if (const std::optional<LiveStreamProgress> obstacle = FindObstacle()) return *obstacle;
  if (inputs_.composite && !inputs_.composite->location)
    return {kConnecting, Reason::kNoVideo, std::string(GetName(inputs_.composite->refusal))};
  if (const std::optional<Timestamp> frame_time = connection_ ? connection_->GetFrameTime() : std::nullopt) {
    if (now - *frame_time > kVideoTimeout) return {kConnecting, Reason::kNoVideo};
    if (connection_->GetDropTime() > now - kSlowReportDuration)
      return {LiveStreamState::kLive, Reason::kDestinationSlow};
    return {LiveStreamState::kLive};
  }
  if (error_) return {kConnecting, GetReason(*error_), error_->message};
  return progress_.state == LiveStreamState::kLive ? LiveStreamProgress() : progress_;
}

}  // namespace ronde
