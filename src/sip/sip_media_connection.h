#pragma once

#include "congestion/bandwidth_estimator.h"
#include "congestion/loss_based_limit.h"
#include "rtp/media_connection.h"
#include "sip/rtp_channel.h"

namespace ronde {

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

  // Returns true if `Negotiate` would start new RTP sessions, whose capture times start anew.
  bool RequiresRestart(const SipDescription& remote) const;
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
  // The lowest of the peer's SDP bandwidth, its TMMBR and the loss-based limit, with the packet headers, of
  // video alone.
  DataRate GetBandwidthEstimate() const override;
  bool IsBandwidthSignalled() const override { return true; }
  // Enables the measurement of the path, if the peer supports transport-wide feedback and RTX.
  void SetDesiredRate(DataRate rate) override;
  // In IP bytes, with audio. Absent until the first probes have finished. It replaces the loss-based limit.
  std::optional<DataRate> GetMeasuredRate() const { return measured_rate_; }

 private:
  std::unique_ptr<RtpChannel> CreateChannel(MediaKind kind);
  void HandlePacketResults(std::span<const PacketResult> results);
  void SendDueProbe();
  void ScheduleProbe();
  void HandleLossReport(uint32_t ssrc, double loss_share);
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
  std::optional<DataRate> measured_rate_;
  Timer probe_timer_{scheduler_, [this] { SendDueProbe(); }};
};

}  // namespace ronde
