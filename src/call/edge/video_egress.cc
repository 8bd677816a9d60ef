#include "call/edge/video_egress.h"

#include <spdlog/spdlog.h>

#include "pipeline/relay/keyframe_cache.h"

namespace ronde {
namespace {

// The estimator's first probes have finished by then.
constexpr TimeDelta kMeasurementTime = 1s;
// A fast link has answered the first probe this long after a round trip.
constexpr TimeDelta kFirstEstimateTimeout = 150ms;
// A longer round trip of the handshake includes a lost flight.
constexpr TimeDelta kMaxAwaitedRoundTrip = 400ms;
// A keyframe of this age is still cached when the handshake ends. The second value is for a small view, whose
// link may be too slow for a long replay.
constexpr TimeDelta kMaxPrefetchedKeyframeAge = 900ms;
constexpr TimeDelta kMaxSmallViewKeyframeAge = 100ms;
// The same without a replay allowance.
constexpr TimeDelta kMaxShortReplayKeyframeAge = 250ms;
constexpr DataRate kUnlimitedBudget = DataRate::FromKbps(1'000'000);
// While a view is not served in full, the budget can rise without a new estimate.
constexpr TimeDelta kUpgradeCheckInterval = 250ms;
// Keeps arithmetic on a camera's position in range, whatever the wall clock of its node shows. The caller
// limits a composite's; see `LimitPositions`.
constexpr TimeDelta kMaxPositionLead = std::chrono::years(100);
// Each change of a substitute camera costs a keyframe, and a room system may reset its decoder for it.
constexpr TimeDelta kMinSubstituteHold = 2s;
// A room's remark is not worth a composite, which costs it two keyframes and each tile's sender one.
constexpr TimeDelta kMaxOwnMainViewDuration = 3s;
constexpr size_t kMaxRememberedPositions = 256;
// Above this, a slide takes so little time that cameras need not give up frames for it.
constexpr DataRate kMaxBacklogLinkRate = DataRate::FromKbps(1000);
// Of a frame's bytes on the link; the rest is packet headers.
constexpr double kPayloadShare = 0.9;
constexpr DataRate kMinScreenRate = DataRate::FromKbps(30);
// Probing must not stop at an estimate that rounds to just below the desired budget.
constexpr double kProbingMargin = 1.01;

constexpr TimeDelta kOverloadDetectionTime = 1500ms;
// A client whose link really slows down meanwhile is sent too much until then.
constexpr TimeDelta kEstimateHoldTime = 12s;
// Below the duration of `MediaConnection::SuspendCopies`. Each call is a task for a media thread.
constexpr TimeDelta kCopySuspensionInterval = 1s;

bool HasCodec(const TrackParameters& track, Codec codec) {
  return std::ranges::find(track.formats, codec, &PayloadFormat::codec) != track.formats.end();
}

// Zero unless a composite is sent.
int GetCompositeHeight(const DeliveryDecision& decision) {
  return decision.option && decision.option->source == kCompositeSource ? decision.option->height : 0;
}

// Those that the decision sends or waits for.
std::vector<RenditionKey> ListComposites(const std::optional<DeliveryDecision>& decision) {
  std::vector<RenditionKey> keys;
  if (!decision || decision->request.source != kCompositeSource) return keys;
  if (decision->demanded_rendition) keys.push_back(*decision->demanded_rendition);
  if (decision->option && decision->option->rendition) keys.push_back(*decision->option->rendition);
  return keys;
}

// A faster link would then only save the encoder slot, and not improve the picture.
bool IsTranscodedInFull(const DeliveryDecision& decision) {
  return decision.reason == DeliveryReason::kNoLayerFits && decision.option &&
         decision.option->height >= decision.request.height;
}

bool IsDegraded(const DeliveryDecision& decision) {
  // A node logs its shedding once. An event for each subscription would add to its load.
  if (decision.reason == DeliveryReason::kNodeOverloaded)
    return decision.option && decision.option->rendition;
  return decision.mode != DeliveryMode::kPending && decision.reason != DeliveryReason::kLayerFits &&
         decision.reason != DeliveryReason::kComposite;
}

void MarkReducedRate(const ReceiveSlot& slot, DeliveryDecision& decision) {
  if (decision.mode != DeliveryMode::kTranscode || !decision.option ||
      !slot.IsRateReduced(decision.option->location.stream_id))
    return;
  decision.mode = DeliveryMode::kDowngrade;
  decision.reason = DeliveryReason::kNodeOverloaded;
}

// The rendition that a viewer receives stays in demand until the one that replaces it runs.
std::set<RenditionKey> ListDemandedRenditions(const std::optional<DeliveryDecision>& decision) {
  if (!decision || !decision->demanded_rendition) return {};
  std::set<RenditionKey> keys{*decision->demanded_rendition};
  if (decision->option && decision->option->rendition) keys.insert(*decision->option->rendition);
  return keys;
}

}  // namespace

VideoEgress::VideoEgress(const EdgeContext& context, EdgeCall& call, ParticipantId viewer,
                         MediaConnection& connection, ParticipantObserver& observer)
    : context_(context),
      call_(call),
      viewer_(viewer),
      client_{
          connection,
          observer,
          {},
          [this](const FramePointer& frame) {
            if (composite_time_observer_) composite_time_observer_(frame->position.capture_time);
            HandleSentTiles(call_.GetTiles(frame));
          },
          [this](const Frame& frame, SourceKind kind) {
            if (kind != SourceKind::kScreen)
              return screen_backlog_.AddOtherFrame(frame.payload.size(), context_.scheduler.GetNow());
            if (screen_backlog_.AddFrame(frame.payload.size(), context_.scheduler.GetNow()))
              update_timer_.StartAfter({});
          },
          call.GetCallId(),
          QualityMeter(context,
                       [this](TimelineEventType type, std::optional<SourceId> source, std::string detail) {
                         call_.AddTimelineEvent(type, viewer_, source, std::move(detail));
                       })},
      prefetcher_(context.scheduler, context.router),
      update_timer_(context.scheduler, [this] { UpdateSlots(); }) {
  client_.on_rate_changed = [this] { update_timer_.StartNoLaterThan(context_.scheduler.GetNow()); };
  client_.replay_allowance = &call.GetReplayAllowance();
  const std::vector<TrackParameters>& tracks = connection.GetParameters().tracks;
  for (int index = 0; index < std::ssize(tracks) && slot_track_indexes_.size() < kMaxVideoReceiveSlots;
       ++index) {
    if (tracks[index].kind != MediaKind::kVideo || tracks[index].direction != TrackDirection::kSend) continue;
    slot_track_indexes_.push_back(index);
    link_.supports_vp8 &= HasCodec(tracks[index], Codec::kVp8);
    link_.supports_h264 &= HasCodec(tracks[index], Codec::kH264);
    link_.supports_fragments &=
        tracks[index].formats.empty() || !tracks[index].formats.front().is_single_unit_mode;
    link_.supports_vp9 &= HasCodec(tracks[index], Codec::kVp9);
    link_.supports_av1 &= HasCodec(tracks[index], Codec::kAv1);
  }
}

VideoEgress::~VideoEgress() {
  for (const ReceiveSlot& slot : slots_) ReportDecisionChange(slot.GetDecision(), std::nullopt);
}

void VideoEgress::SetBlocked(bool is_blocked) {
  if (!std::exchange(is_blocked_, is_blocked) || is_blocked) return;
  client_.admission_time = context_.scheduler.GetNow();
  // A client that continues an earlier connection has a limit already, and was admitted before it.
  if (!client_.min_replay_time && client_.min_publish_time == Timestamp::min())
    client_.min_replay_time = client_.admission_time;
}

void VideoEgress::SetView(View view) {
  view_ = std::move(view);
  link_.slides = view_.slides;
  UpdateSlots();
}

std::vector<ReceiveSlot::StreamState> VideoEgress::ListStreamStates() const {
  std::vector<ReceiveSlot::StreamState> states;
  std::ranges::transform(slots_, std::back_inserter(states), &ReceiveSlot::GetStreamState);
  return states;
}

void VideoEgress::ContinueStreams(std::span<const ReceiveSlot::StreamState> states) {
  has_estimate_ = true;
  for (const ReceiveSlot::StreamState& state : states)
    slots_.emplace_back(context_, client_, slot_track_indexes_[slots_.size()]).ContinueStream(state);
}

void VideoEgress::AdvancePositions(const SourcePositions& positions) {
  const CaptureTime latest_time(context_.scheduler.GetWallTime().time_since_epoch() + kMaxPositionLead);
  for (const auto& [source, position] : positions) {
    if ((source != kCompositeSource && position.capture_time > latest_time) ||
        client_.positions.size() >= 2 * kMaxRememberedPositions)
      continue;
    const auto [entry, is_new] = client_.positions.try_emplace(source, position);
    if (!is_new && position <= entry->second) continue;
    entry->second = position;
    if (source == kCompositeSource)
      client_.shown_tiles.SetResumePosition(position.capture_time, context_.scheduler.GetNow());
  }
  for (ReceiveSlot& slot : slots_) slot.RefreshPosition();
}

void VideoEgress::HandlePreviousConnectionEnd(std::optional<Timestamp> time) {
  if (client_.min_publish_time == Timestamp::min())
    client_.min_publish_time = time.value_or(context_.scheduler.GetNow());
  for (ReceiveSlot& slot : slots_) slot.RefreshPosition();
}

void VideoEgress::ContinueAfterSwitch(std::optional<DataRate> estimate) {
  was_standby_ = true;
  inherited_estimate_ = estimate;
}

void VideoEgress::HandleConnected() {
  connect_time_ = context_.scheduler.GetNow();
  if (was_standby_) client_.connection.StartEstimation(inherited_estimate_);
  const TimeDelta round_trip =
      was_standby_ ? 0us : client_.connection.GetPathStatistics().handshake_round_trip;
  estimate_deadline_ = *connect_time_ + std::min(round_trip, kMaxAwaitedRoundTrip) + kFirstEstimateTimeout;
  prefetcher_.HandleConnected(estimate_deadline_);
  UpdateSlots();
}

void VideoEgress::SetSheddingLevel(SheddingLevel level) {
  if (std::exchange(shedding_level_, level) != level)
    update_timer_.StartNoLaterThan(context_.scheduler.GetNow());
}

void VideoEgress::HoldEstimate() {
  const Timestamp now = context_.scheduler.GetNow();
  if (!has_estimate_ || now < hold_end_time_) return;
  if (decrease_time_ < now - kOverloadDetectionTime) held_estimate_ = last_estimate_;
  hold_end_time_ = now + kEstimateHoldTime;
  update_timer_.StartNoLaterThan(now);
}

void VideoEgress::SuspendCopies() {
  const Timestamp now = context_.scheduler.GetNow();
  if (!connect_time_ || now < next_copy_suspension_time_) return;
  next_copy_suspension_time_ = now + kCopySuspensionInterval;
  client_.connection.SuspendCopies();
}

std::optional<DataRate> VideoEgress::FindMeasuredRate() const {
  const bool is_measured =
      inherited_estimate_ ||
      (connect_time_ && context_.scheduler.GetNow() - *connect_time_ >= kMeasurementTime);
  return is_measured ? std::optional(GetAvailableRate() + kNonVideoRate) : std::nullopt;
}

void VideoEgress::HandleEstimateChange() {
  has_estimate_ = true;
  const Timestamp now = context_.scheduler.GetNow();
  const DataRate estimate = client_.connection.GetBandwidthEstimate();
  if (estimate < last_estimate_ && now >= hold_end_time_ && decrease_time_ < now - kOverloadDetectionTime) {
    held_estimate_ = last_estimate_;
    decrease_time_ = now;
  }
  last_estimate_ = estimate;
  if (allocated_rate_ < desired_rate_ || GetAvailableRate() < allocated_rate_ || has_screen_) UpdateSlots();
}

void VideoEgress::HandleKeyframeRequest(int track_index) {
  client_.meter.RecordKeyframeRequest();
  const auto slot = std::ranges::find(slots_, track_index, &ReceiveSlot::GetTrackIndex);
  if (slot == slots_.end()) return;
  // A browser asks while a large frame is still arriving, and repeats its request if that does not help.
  const bool is_screen =
      slot->GetDecision() && slot->GetDecision()->request.source.kind == SourceKind::kScreen;
  if (is_screen && screen_backlog_.GetLevel(context_.scheduler.GetNow()) != ScreenBacklog::Level::kLow)
    return;
  slot->HandleKeyframeRequest();
}

bool VideoEgress::IsSlotInUse(int track_index) const {
  const auto slot = std::ranges::find(slots_, track_index, &ReceiveSlot::GetTrackIndex);
  return slot != slots_.end() && slot->GetDecision() && slot->GetDecision()->option;
}

DataRate VideoEgress::GetAvailableRate() const {
  const DataRate min_estimate = context_.scheduler.GetNow() < hold_end_time_ ? held_estimate_ : DataRate();
  return std::max(client_.connection.GetBandwidthEstimate(), min_estimate) - kNonVideoRate;
}

bool VideoEgress::IsAwaitingEstimate() const {
  return !has_estimate_ && !link_.is_budget_measured && connect_time_ &&
         context_.scheduler.GetNow() < estimate_deadline_;
}

void VideoEgress::PrefetchStreams(std::span<const SubscriptionRequest> requests, const DeliveryPlan& plan) {
  SubscriberLink fast_link = link_;
  fast_link.budget = kUnlimitedBudget;
  const DeliveryPlan full_plan = PlanDelivery(requests, call_.GetMedia(), fast_link, viewer_);
  for (size_t index = 0; index < requests.size(); ++index) {
    const bool is_transcoded = plan.decisions[index].demanded_rendition.has_value();
    const std::optional<DeliveryOption>& option = (is_transcoded ? plan : full_plan).decisions[index].option;
    if (!option) continue;
    if (option->source == kCompositeSource) {
      if (client_.min_publish_time != Timestamp::min())
        prefetcher_.AddStream(option->location, context_.scheduler.GetNow() - client_.min_publish_time);
      continue;
    }
    const bool is_small_view = is_transcoded || full_plan.allocated_rate <= link_.budget;
    const bool allows_long_replay = call_.GetReplayAllowance() >= KeyframeCache::kMaxFrameCount;
    TimeDelta max_age = allows_long_replay ? kMaxPrefetchedKeyframeAge : kMaxShortReplayKeyframeAge;
    if (is_small_view) max_age = kMaxSmallViewKeyframeAge;
    if (client_.min_replay_time == client_.admission_time)
      max_age = std::min(max_age, client_.GetMaxReplayAge(context_.scheduler.GetNow()));
    prefetcher_.AddStream(option->location, max_age);
  }
}

// The next speaker takes over the request of the current one, in each layout and in a manual view that
// follows the speaker.
std::optional<StreamLocation> VideoEgress::PredictSpeakerStream(const VideoSource& camera) const {
  const auto find_decision = [&](SourceId source) -> const DeliveryDecision* {
    for (const ReceiveSlot& slot : slots_) {
      if (slot.GetDecision() && slot.GetDecision()->request.source == source) return &*slot.GetDecision();
    }
    return nullptr;
  };
  const VideoSource* speaker_camera = FindSpeakerCamera(call_.GetMedia().sources, viewer_);
  const DeliveryDecision* speaker = speaker_camera != nullptr ? find_decision(speaker_camera->id) : nullptr;
  if (speaker == nullptr || !speaker->option) return std::nullopt;
  // A larger layer of a camera that already plays needs a keyframe that is captured after the change.
  const DeliveryDecision* current = find_decision(camera.id);
  if (current != nullptr && current->option) return std::nullopt;

  SubscriberLink link = link_;
  link.budget = link_.budget - allocated_rate_ + speaker->option->rate;
  const std::array requests = {
      SubscriptionRequest{camera.id, speaker->request.height, speaker->request.frame_rate}};
  const std::optional<DeliveryOption> option =
      PlanDelivery(requests, {{&camera, 1}}, link, viewer_).decisions[0].option;
  return option ? std::optional(option->location) : std::nullopt;
}

ScreenBacklog::Level VideoEgress::UpdateScreenBacklog(const DeliveryPlan& plan) {
  has_screen_ = std::ranges::any_of(plan.decisions, [](const DeliveryDecision& decision) {
    return decision.request.source.kind == SourceKind::kScreen;
  });
  client_.reports_frames =
      has_screen_ && (has_estimate_ || link_.is_budget_measured) && GetAvailableRate() < kMaxBacklogLinkRate;
  screen_backlog_.SetRate(std::max(GetAvailableRate() * kPayloadShare, kMinScreenRate));
  const ScreenBacklog::Level level = screen_backlog_.GetLevel(context_.scheduler.GetNow());
  const bool is_low = level == ScreenBacklog::Level::kLow;
  client_.max_camera_temporal_layer = is_low ? kMaxTemporalLayers - 1 : 0;
  if (!is_low) update_timer_.StartNoLaterThan(screen_backlog_.GetDrainTime());
  return level;
}

void VideoEgress::HoldSubstitute(const DeliveryPlan& plan) {
  std::optional<SourceId> substitute;
  for (const DeliveryDecision& decision : plan.decisions) {
    if (decision.option && decision.option->source != decision.request.source)
      substitute = decision.option->source;
  }
  const Timestamp now = context_.scheduler.GetNow();
  if (std::exchange(substitute_, substitute) != substitute)
    substitute_hold_end_time_ = now + kMinSubstituteHold;
  if (substitute && now < substitute_hold_end_time_)
    update_timer_.StartNoLaterThan(substitute_hold_end_time_);
}

// Returns true once the viewer has been the main view of its composite for too long.
bool VideoEgress::UpdateOwnMainView(const CallMedia& media) {
  if (!view_.avoids_own_main_view || media.previous_speaker_rungs.empty() ||
      !IsOwnMainView(media.sources, viewer_)) {
    own_main_view_end_time_.reset();
    return false;
  }
  const Timestamp now = context_.scheduler.GetNow();
  own_main_view_end_time_ = own_main_view_end_time_.value_or(now + kMaxOwnMainViewDuration);
  if (now >= *own_main_view_end_time_) return true;
  update_timer_.StartNoLaterThan(*own_main_view_end_time_);
  return false;
}

void VideoEgress::UpdateSlots() {
  const Timestamp now = context_.scheduler.GetNow();
  const CallMedia media = call_.GetMedia();
  link_.budget = budget_.UpdateBudget(GetAvailableRate(), allocated_rate_, now);
  link_.is_budget_measured = client_.connection.IsBandwidthSignalled() || FindMeasuredRate();
  auto requests = is_blocked_
                      ? std::vector<SubscriptionRequest>()
                      : SelectSubscriptions(view_, media.sources, viewer_, slot_track_indexes_.size());
  if (UpdateOwnMainView(media) && !requests.empty())
    requests.front().variant = CompositeVariant::kPreviousSpeaker;
  while (slots_.size() < requests.size())
    slots_.emplace_back(context_, client_, slot_track_indexes_[slots_.size()]);
  link_.held_substitute = now < substitute_hold_end_time_ ? substitute_ : std::nullopt;
  DeliveryPlan plan = PlanDelivery(requests, media, link_, viewer_);
  HoldSubstitute(plan);
  if (!plan.decisions.empty() && plan.decisions.back().option && plan.decisions.back().option->rendition)
    link_.composite_variant = plan.decisions.back().option->rendition->GetVariant();
  if (!connect_time_ && is_prefetch_enabled_ && prefetcher_.IsActive()) PrefetchStreams(requests, plan);
  allocated_rate_ = plan.allocated_rate;
  desired_rate_ = plan.desired_rate;
  const ScreenBacklog::Level backlog_level = UpdateScreenBacklog(plan);
  // A probe would delay the first keyframe of a view that needs no higher estimate, and a slide on its way.
  const DataRate needed_rate =
      !link_.is_budget_measured && std::ranges::all_of(plan.decisions, IsTranscodedInFull) ? allocated_rate_
                                                                                           : desired_rate_;
  const DataRate probed_rate = backlog_level == ScreenBacklog::Level::kLow ? needed_rate : DataRate();
  client_.connection.SetDesiredRate(VideoBudget::AddHeadroom(probed_rate) * kProbingMargin + kNonVideoRate);
  if (allocated_rate_ < desired_rate_) update_timer_.StartNoLaterThan(now + kUpgradeCheckInterval);

  // Starting on small layers for a moment would cost each of them a keyframe.
  const bool is_start_deferred = allocated_rate_ < needed_rate && IsAwaitingEstimate();
  if (is_start_deferred) update_timer_.StartNoLaterThan(estimate_deadline_);
  if (now < hold_end_time_) update_timer_.StartNoLaterThan(hold_end_time_);

  if (client_.positions.size() > kMaxRememberedPositions) {
    std::erase_if(client_.positions, [&](const auto& entry) {
      return entry.first != kCompositeSource &&
             std::ranges::find(media.sources, entry.first, &VideoSource::id) == media.sources.end();
    });
  }
  ShedVideo(shedding_level_, media, plan);
  auto decisions = AssignSlots(std::move(plan.decisions));
  bool has_changed = false;
  for (size_t index = 0; index < slots_.size(); ++index) {
    if (decisions[index]) MarkReducedRate(slots_[index], *decisions[index]);
    if (slots_[index].GetDecision() != decisions[index]) {
      has_changed = true;
      ReportDecisionChange(slots_[index].GetDecision(), decisions[index]);
    }
    const bool is_stopped = backlog_level == ScreenBacklog::Level::kOverflow && decisions[index] &&
                            decisions[index]->request.source.kind == SourceKind::kScreen;
    if (is_stopped) slots_[index].StopStream();
    slots_[index].ApplyDecision(decisions[index], link_.budget, is_start_deferred || is_stopped);
  }
  if (!has_changed) return;
  SendSlots();
  CheckScreens();
}

void VideoEgress::CheckScreens() {
  constexpr TimeDelta kCheckInterval = 1s;
  std::vector<SourceId> sources;
  for (const ReceiveSlot& slot : slots_) {
    const std::optional<DeliveryDecision>& decision = slot.GetDecision();
    if (!decision || !decision->option || decision->option->source.kind != SourceKind::kScreen) continue;
    screen_timer_.StartAfter(kCheckInterval);
    if (slot.IsSlideOutdated()) sources.push_back(decision->option->source);
  }
  if (std::exchange(outdated_screens_, sources) != sources) SendLateTiles();
}

void VideoEgress::SendLateTiles() {
  std::vector<SourceId> sources = late_tiles_;
  for (const SourceId& source : outdated_screens_) {
    if (std::ranges::count(sources, source) == 0) sources.push_back(source);
  }
  client_.observer.HandleLateTiles(sources);
}

std::vector<std::optional<DeliveryDecision>> VideoEgress::AssignSlots(
    std::vector<DeliveryDecision> decisions) const {
  std::vector<std::optional<DeliveryDecision>> assignments(slots_.size());
  // A room's first track has the composite, and its second the slides.
  if (link_.slides) {
    std::ranges::reverse_copy(decisions, assignments.begin());
    return assignments;
  }
  std::erase_if(decisions, [&](const DeliveryDecision& decision) {
    const auto slot = std::ranges::find_if(slots_, [&](const ReceiveSlot& candidate) {
      return candidate.GetDecision() && candidate.GetDecision()->request.source == decision.request.source;
    });
    if (slot != slots_.end()) assignments[slot - slots_.begin()] = decision;
    return slot != slots_.end();
  });
  for (const DeliveryDecision& decision : decisions) {
    *std::ranges::find_if(assignments, std::logical_not()) = decision;
  }
  return assignments;
}

void VideoEgress::ReportDecisionChange(const std::optional<DeliveryDecision>& previous,
                                       const std::optional<DeliveryDecision>& next) {
  call_.ChangeH264Demand(int{next && next->needs_h264_cameras} -
                         int{previous && previous->needs_h264_cameras});
  for (const RenditionKey& key : ListDemandedRenditions(next)) call_.AddRenditionDemand(key);
  for (const RenditionKey& key : ListDemandedRenditions(previous)) call_.RemoveRenditionDemand(key);
  for (const RenditionKey& key : ListComposites(next)) call_.AddCompositeViewer(key, viewer_);
  for (const RenditionKey& key : ListComposites(previous)) call_.RemoveCompositeViewer(key, viewer_);
  if (!next || (previous && previous->mode == next->mode && previous->reason == next->reason &&
                GetCompositeHeight(*previous) == GetCompositeHeight(*next)))
    return;
  const bool was_degraded =
      previous && previous->request.source == next->request.source && IsDegraded(*previous);
  if (IsDegraded(*next) || (was_degraded && next->mode != DeliveryMode::kPending)) {
    call_.AddTimelineEvent(
        IsDegraded(*next) ? TimelineEventType::kDowngraded : TimelineEventType::kRestored, viewer_,
        next->request.source,
        fmt::format("{} {}, {}p of {}p, budget {} kbps", GetName(next->mode), GetName(next->reason),
                    next->option ? next->option->height : 0, next->request.height, link_.budget.GetKbps()));
  }
  context_.counters.Increment(
      fmt::format("edge_decisions_{}_{}", GetName(next->mode), GetName(next->reason)));
  const bool is_denied = next->mode == DeliveryMode::kRefuse || next->mode == DeliveryMode::kDowngrade;
  spdlog::log(is_denied && IsDegraded(*next) ? spdlog::level::info : spdlog::level::debug,
              "delivery decision call_id={} participant_id={} source={} mode={} reason={} budget_kbps={}",
              call_.GetCallId(), ToInteger(viewer_), next->request.source.ToString(), GetName(next->mode),
              GetName(next->reason), link_.budget.GetKbps());
}

SubscriberDescription VideoEgress::DescribeDelivery() const {
  SubscriberDescription description{client_.connection.GetBandwidthEstimate().GetKbps()};
  for (const ReceiveSlot& slot : slots_) {
    const std::optional<DeliveryDecision>& decision = slot.GetDecision();
    if (!decision) continue;
    const DeliveryOption option = decision->option.value_or(DeliveryOption());
    description.slots.push_back(
        {decision->request.source, decision->request.height, decision->mode, decision->reason,
         decision->option ? std::optional(option.location.origin.id) : std::nullopt, option.source,
         option.layer_index, option.rendition, option.height, option.frame_rate, option.rate.GetKbps(),
         slot.GetMeter().frame_rate, slot.GetMeter().rate_kbps});
  }
  description.recent_quality = client_.meter.GetRecent();
  description.total_quality = client_.meter.GetTotal();
  return description;
}

void VideoEgress::SampleQuality(int64_t received_bytes, bool is_final) {
  for (ReceiveSlot& slot : slots_) {
    if (is_final && slot.GetDecision() && slot.GetDecision()->option)
      client_.meter.EndPause(slot.GetMeter(), *slot.GetDecision()->option, /*has_frame=*/false);
    client_.meter.SampleSlot(slot.GetMeter());
  }
  client_.meter.FinishSample(client_.connection.GetPathStatistics(), received_bytes);
}

void VideoEgress::SendSlots() {
  std::vector<ReceiveSlotAssignment> assignments;
  for (const ReceiveSlot& slot : slots_) {
    if (slot.GetDecision()) assignments.push_back({slot.GetMid(), &*slot.GetDecision()});
  }
  client_.observer.HandleSlots(assignments);
}

void VideoEgress::HandleSentTiles(const std::shared_ptr<const CompositeFrameTiles>& tiles) {
  client_.shown_tiles.AddFrame(tiles, context_.scheduler.GetNow());
  if (tiles->late_sources == late_tiles_) return;
  late_tiles_ = tiles->late_sources;
  call_.RecordLateTiles(late_tiles_);
  SendLateTiles();
}

}  // namespace ronde
