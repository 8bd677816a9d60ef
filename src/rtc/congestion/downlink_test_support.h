#pragma once

#include <deque>
#include <random>
#include <vector>

#include "media/policy/video_budget.h"
#include "rtc/congestion/bandwidth_estimator.h"

namespace ronde {

// A token bucket with a drop-tail queue, then a delay line.
struct DownlinkConditions {
  int rate_kbps = 0;
  TimeDelta round_trip_time{};
  TimeDelta jitter{};  // Uniform, and keeps the packet order.
  TimeDelta feedback_jitter{};
  double loss_share = 0;
  double feedback_loss_share = 0;
  double reorder_share = 0;
  // Messages that share the link but get no feedback.
  double signalling_messages_per_second = 0;
  int64_t bucket_size = 1'280;
  // The queue holds the larger of these two.
  TimeDelta queue_duration = 250ms;
  int64_t min_queue_size = 12'000;
};

// One way to serve a view.
struct VideoQuality {
  int stream_count = 1;
  int stream_kbps = 0;  // Of the payload.
  int frame_rate = 0;
};

// What happened during one call of `DownlinkSimulation::RunFor`.
struct DownlinkStatistics {
  DataRate min_estimate = BandwidthEstimator::kMaxEstimate;
  DataRate max_estimate;
  int switch_count = 0;
  TimeDelta last_switch_time{};                   // From the start of the call.
  std::optional<TimeDelta> first_downgrade_time;  // From the start of the call.
  TimeDelta best_quality_duration{};
  TimeDelta max_audio_queueing_delay{};
  int queue_drop_count = 0;  // Of media packets.
  int64_t probe_byte_count = 0;
};

// The closed loop of an edge and one subscriber, in steps of 1 ms: audio and unpaced video frames cross a
// link, feedback drives a BandwidthEstimator, and a VideoBudget selects the quality. Lost video is
// retransmitted once.
class DownlinkSimulation {
 public:
  // `qualities` are in increasing order of rate. Below the first, only audio is sent.
  DownlinkSimulation(const DownlinkConditions& conditions, std::vector<VideoQuality> qualities,
                     uint64_t seed);

  DownlinkConditions& GetConditions() { return conditions_; }
  DataRate GetEstimate() const { return estimator_.GetEstimate(); }
  // -1 while video is paused.
  int GetQualityIndex() const { return quality_index_; }
  bool HasBestQuality() const { return quality_index_ + 1 == std::ssize(qualities_); }
  void SetAudioEnabled(bool is_enabled) { is_audio_enabled_ = is_enabled; }

  // Holds the packets of the next `duration` on the path, as a descheduled sender or receiver would.
  void StallPath(TimeDelta duration) { stall_end_time_ = now_ + duration; }

  DownlinkStatistics RunFor(TimeDelta duration);

 private:
  enum class PacketKind : uint8_t { kAudio, kVideo, kRetransmission, kProbe, kSignalling };
  struct SentPacket {
    PacketResult result;
    PacketKind kind = PacketKind::kAudio;
  };
  struct Feedback {
    Timestamp arrival_time;
    std::vector<SentPacket> packets;
  };
  struct Stream {
    Timestamp next_frame_time;
    bool needs_keyframe = true;
  };

  double DrawShare() { return std::uniform_real_distribution()(random_engine_); }
  TimeDelta DrawDuration(TimeDelta limit) { return FromSeconds(ToSeconds(limit) * DrawShare()); }
  void SelectQuality(TimeDelta elapsed_time);
  void SendFrame(Stream& stream);
  void SendPacket(PacketKind kind, int64_t ip_size, uint32_t probe_id = 0);
  std::optional<Timestamp> AdmitPacket(PacketKind kind, int64_t ip_size);
  void SendFeedback();
  void ReceiveFeedback();

  DownlinkConditions conditions_;
  std::vector<VideoQuality> qualities_;
  std::mt19937_64 random_engine_;
  Timestamp now_{1000s};
  DownlinkStatistics statistics_;

  BandwidthEstimator estimator_;
  VideoBudget budget_;
  int quality_index_ = -1;
  std::vector<Stream> streams_;
  bool is_audio_enabled_ = true;
  int64_t next_sequence_number_ = 0;

  std::deque<std::pair<Timestamp, int64_t>> queue_;  // Departure times and sizes.
  int64_t queued_byte_count_ = 0;
  Timestamp stall_end_time_;
  Timestamp empty_bucket_time_;
  Timestamp last_delivery_time_;
  std::deque<SentPacket> unreported_packets_;
  Timestamp next_feedback_time_;
  std::deque<Feedback> feedback_in_flight_;
};

}  // namespace ronde
