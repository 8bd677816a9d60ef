#pragma once

#include "rtc/congestion/bandwidth_estimator.h"
#include "rtc/congestion/loss_based_limit.h"
#include "rtc/rtp/media_connection.h"
#include "rtc/sip/rtp_channel.h"

namespace ronde {

// What the peer's feedback says about the path to it.
struct SipPathRates {
  // The payload rate of video, by TMMBR and the loss-based limit.
  std::optional<DataRate> video_limit;
  // In IP bytes, with audio. Absent until the first probes have finished. It replaces the loss-based limit.
  std::optional<DataRate> measured_rate;

  bool operator==(const SipPathRates&) const = default;
};

// Returns true if a change of the peer's description starts new RTP sessions, whose capture times start anew.
bool HasOtherEncoding(const SipDescription& previous, const SipDescription& next);
// Returns the tracks of a SipMediaConnection, without SSRCs.
RtpParameters CreateSipRtpParameters(const SipDescription& local, const SipDescription& remote);

// The audio and video of one SIP call, for either role. The four tracks have fixed indexes; those of a
// rejected media section have no format.
class SipMediaConnection : public MediaConnection {
 public:
  static constexpr int kAudioSendTrack = 0;
  static constexpr int kAudioReceiveTrack = 1;
  static constexpr int kVideoSendTrack = 2;
  static constexpr int kVideoReceiveTrack = 3;

  // As in RtpSessionCallbacks. All are required, and none may destroy the connection or call `Negotiate`.
  struct Callbacks {
    std::function<void(const ReceivedFrame& frame)> on_frame;
    std::function<void()> on_keyframe_needed;
    std::function<void()> on_keyframe_requested;
    std::function<void()> on_estimate_changed;
  };

  // `sockets` must outlive this object, and have a socket for each stream that is negotiated. The pacing rate
  // applies to video.
  SipMediaConnection(Scheduler& scheduler, Counters& counters, const PerMediaKind<RtpSockets>& sockets,
                     RtpChannel::Options options, Callbacks callbacks);

  void Negotiate(const SipDescription& local, const SipDescription& remote);
  // Null for a rejected media section.
  RtpChannel* FindChannel(MediaKind kind) const { return channels_[kind].get(); }
  Timestamp GetLastReceiveTime() const;

  const RtpParameters& GetParameters() const override { return parameters_; }
  bool IsConnected() const override { return true; }
  bool SendFrame(int track_index, int layer_index, const FramePointer& frame, uint32_t rtp_timestamp,
                 std::optional<uint32_t> csrc) override;
  // Returns false also if the peer accepts neither PLI nor FIR.
  bool RequestKeyframe(int track_index, int layer_index) override;
  DataRate GetBandwidthEstimate() const override { return measured_rate_.value_or(DataRate()); }
  // Enables the measurement of the path, if the peer supports transport-wide feedback and RTX.
  void SetDesiredRate(DataRate rate) override;
  SipPathRates GetPathRates() const;

 private:
  std::unique_ptr<RtpChannel> CreateChannel(MediaKind kind);
  void HandlePacketResults(std::span<const PacketResult> results);
  void SendDueProbe();
  void ScheduleProbe();
  void HandleLossReport(uint32_t ssrc, double loss_share, std::optional<RoundTripSample> round_trip);
  void ReportPathRates();
  uint32_t GetVideoSsrc() const { return *parameters_.tracks[kVideoSendTrack].layers.front().ssrc; }

  Scheduler& scheduler_;
  Counters& counters_;
  const PerMediaKind<RtpSockets>& sockets_;
  const RtpChannel::Options options_;
  const Callbacks callbacks_;
  SipDescription remote_;
  RtpParameters parameters_;
  PerMediaKind<std::unique_ptr<RtpChannel>> channels_;
  std::optional<DataRate> tmmbr_limit_;
  LossBasedLimit loss_limit_;
  std::optional<BandwidthEstimator> estimator_;
  std::optional<Timestamp> first_frame_time_;
  std::optional<Timestamp> first_feedback_time_;
  std::optional<DataRate> measured_rate_;
  SipPathRates reported_rates_;
  Timer limit_timer_{scheduler_, [this] { ReportPathRates(); }};
  Timer probe_timer_{scheduler_, [this] { SendDueProbe(); }};
};

}  // namespace ronde
