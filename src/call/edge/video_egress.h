#pragma once

#include <boost/container/stable_vector.hpp>

#include "call/edge/edge_call.h"
#include "call/edge/receive_slot.h"
#include "call/edge/screen_backlog.h"
#include "call/edge/stream_prefetcher.h"
#include "media/policy/delivery_policy.h"
#include "media/policy/video_budget.h"
#include "media/policy/video_shedding.h"

namespace ronde {

// One 32 kbps speaker with packet headers, and RTCP.
inline constexpr DataRate kNonVideoRate = DataRate::FromKbps(66);

// The video that one client receives: applies the view and the delivery policy to its receive slots.
class VideoEgress {
 public:
  VideoEgress(const EdgeContext& context, EdgeCall& call, ParticipantId viewer, MediaConnection& connection,
              ParticipantObserver& observer);
  ~VideoEgress();

  // `observer` gets the capture time of each composite frame before the client does.
  void ObserveCompositeTime(std::function<void(CaptureTime)> observer) {
    composite_time_observer_ = std::move(observer);
  }
  // For a client that still receives on another connection, and so has seen the frames of the cache.
  void DisablePrefetch() { is_prefetch_enabled_ = false; }
  void SetView(View view);
  const View& GetView() const { return view_; }
  // For a connection that moves to another call. Call `ContinueStreams` before `SetView`.
  std::vector<ReceiveSlot::StreamState> ListStreamStates() const;
  void ContinueStreams(std::span<const ReceiveSlot::StreamState> states);
  // While it is blocked, the view selects no source. Afterwards the client gets no video from that time.
  void SetBlocked(bool is_blocked);
  // Only frames after `positions` are sent from now on.
  void AdvancePositions(const SourcePositions& positions);
  // See `ShownTiles::SetPreviousComposite`.
  void SetPreviousComposite(std::optional<Rung> rung, CompositeVariant variant = CompositeVariant::kShared) {
    client_.shown_tiles.SetPreviousComposite(rung, context_.scheduler.GetNow(), variant);
  }
  void SetMinReplayTime(Timestamp time) { client_.min_replay_time = time; }
  // Call before `HandleConnected` for a client that has switched to this connection. `estimate` is that of
  // its previous connection.
  void ContinueAfterSwitch(std::optional<DataRate> estimate);
  // For a client that has resumed: its previous connection ended now, unless an earlier call said so.
  void HandlePreviousConnectionEnd(std::optional<Timestamp> time = {});
  void HandleConnected();
  void HandleEstimateChange();
  // Takes effect in a task of its own, so that a node with many clients still sends its heartbeats.
  void SetSheddingLevel(SheddingLevel level);
  // Call when the node becomes overloaded. Its own queues then look like congestion of the client's link, so
  // the estimate from before holds until probes have had the time to confirm it.
  void HoldEstimate();
  // Call repeatedly while the node is overloaded. Its own loss then looks random, and copies would add to it.
  void SuspendCopies();
  DataRate GetAvailableRate() const;
  // Empty until the link is measured.
  std::optional<DataRate> FindMeasuredRate() const;
  // The two connections of a handover would compete for such a link.
  bool IsLinkSlow() const { return GetAvailableRate() < kMaxSlowLinkRate; }
  bool HasVideo() const { return allocated_rate_ > DataRate(); }
  void HandleKeyframeRequest(int track_index);
  bool IsSlotInUse(int track_index) const;
  // Call when the call's sources or renditions have changed.
  void UpdateSlots();
  // See EdgeCall::Member.
  std::optional<StreamLocation> PredictSpeakerStream(const VideoSource& camera) const;
  SubscriberDescription DescribeDelivery() const;
  QualityMeter& GetMeter() { return client_.meter; }
  // Ends a sampling interval of the meter. With `is_final`, a freeze in progress counts too.
  void SampleQuality(int64_t received_bytes, bool is_final);

 private:
  void PrefetchStreams(std::span<const SubscriptionRequest> requests, const DeliveryPlan& plan);
  bool IsAwaitingEstimate() const;
  ScreenBacklog::Level UpdateScreenBacklog(const DeliveryPlan& plan);
  // Returns each slot's new decision. A source keeps its slot.
  std::vector<std::optional<DeliveryDecision>> AssignSlots(std::vector<DeliveryDecision> decisions) const;
  void ReportDecisionChange(const std::optional<DeliveryDecision>& previous,
                            const std::optional<DeliveryDecision>& next);
  void HoldSubstitute(const DeliveryPlan& plan);
  bool UpdateOwnMainView(const CallMedia& media);
  void SendSlots();
  void CheckScreens();
  void SendLateTiles();
  void HandleSentTiles(const std::shared_ptr<const CompositeFrameTiles>& tiles);

  const EdgeContext& context_;
  EdgeCall& call_;
  const ParticipantId viewer_;
  ReceiveSlot::Client client_;
  std::vector<int> slot_track_indexes_;
  // For the first of those tracks. A slot takes 900 bytes, and most views never need all.
  boost::container::stable_vector<ReceiveSlot> slots_;
  StreamPrefetcher prefetcher_;
  bool is_prefetch_enabled_ = true;
  bool is_blocked_ = false;
  View view_;
  SubscriberLink link_;
  VideoBudget budget_;
  ScreenBacklog screen_backlog_;
  SheddingLevel shedding_level_ = SheddingLevel::kNone;
  Timestamp next_copy_suspension_time_;
  DataRate allocated_rate_;
  DataRate desired_rate_;
  std::optional<Timestamp> connect_time_;
  Timestamp estimate_deadline_;  // For the answer to the first probe.
  bool has_estimate_ = false;
  bool has_screen_ = false;
  bool was_standby_ = false;
  std::optional<DataRate> inherited_estimate_;
  DataRate last_estimate_;
  // The estimate before the latest series of decreases, and when that began.
  DataRate held_estimate_;
  Timestamp decrease_time_ = Timestamp::min();
  Timestamp hold_end_time_ = Timestamp::min();
  std::vector<SourceId> late_tiles_;
  std::vector<SourceId> outdated_screens_;
  std::function<void(CaptureTime)> composite_time_observer_;
  std::optional<SourceId> substitute_;
  Timestamp substitute_hold_end_time_;
  std::optional<Timestamp> own_main_view_end_time_;
  Timer update_timer_;
  Timer screen_timer_{context_.scheduler, [this] { CheckScreens(); }};  // Runs while a slot has a screen.
};

}  // namespace ronde
