#pragma once

#include "media/model/frame_dependencies.h"
#include "rtc/rtp/audio_gap_tracker.h"
#include "rtc/rtp/capture_clock.h"
#include "rtc/rtp/decoding_clock.h"
#include "rtc/rtp/growing_delay_detector.h"
#include "rtc/rtp/late_packet_run.h"
#include "rtc/rtp/loss_meter.h"
#include "rtc/rtp/receive_statistics.h"
#include "rtc/rtp/rtcp_writer.h"
#include "rtc/rtp/rtp_session.h"
#include "rtc/rtp/spatial_layer_splitter.h"
#include "rtc/rtp/stalled_clock_corrector.h"
#include "rtc/rtp/video_receive_stream.h"

namespace ronde {

// One received track: turns the packets of its layers into frames on one capture timeline.
class ReceiveTrack {
 public:
  // The referenced objects must outlive the track.
  ReceiveTrack(int track_index, const RtpParameters& parameters, const RtpSessionOptions& options,
               const RtpSessionCallbacks& callbacks, RoundTripEstimate& round_trip, LossMeter& loss_meter,
               RtpCounters& counters);

  // Starts the layer afresh, with a new media SSRC.
  void BindSsrc(int layer_index, uint32_t ssrc);
  std::optional<uint32_t> GetSsrc(int layer_index) const { return layers_[layer_index].ssrc; }
  bool IsKeyframeProgressing(int layer_index) const {
    return layers_[layer_index].video && layers_[layer_index].video->IsKeyframeProgressing();
  }

  void ReceivePacket(int layer_index, const RtpPacketView& packet, bool is_rtx, Timestamp arrival_time);
  // See `RtpSession::PrefetchInput`.
  void PrefetchLayer(int layer_index, int stage) const;
  void ReceiveSenderReport(int layer_index, const SenderReport& report, Timestamp arrival_time);
  void AppendReportBlocks(Timestamp now, std::vector<ReportBlock>& blocks);

  std::optional<Timestamp> GetNextDeadline() const;
  void HandleTimeout(Timestamp now, RtcpWriter& writer);

 private:
  // One packet of an event.
  struct TelephoneEvent {
    uint32_t ssrc = 0;
    uint16_t sequence_number = 0;
    uint32_t timestamp = 0;
    uint8_t code = 0;
    bool has_ended = false;
    uint16_t duration = 0;
  };

  struct Layer {
    std::optional<uint32_t> ssrc;
    std::optional<ReceiveStatistics> statistics;  // Present with `ssrc`.
    std::unique_ptr<VideoReceiveStream> video;    // Created by the first packet.
    std::unique_ptr<AudioGapTracker> audio_gaps;  // Present with `ssrc`, if the track `RepairsAudio`.
    ReferenceChain reference_chain;
    std::optional<SpatialLayerSplitter> splitter;  // Created by the first VP9 or AV1 picture.
    std::unique_ptr<HeldPacket> held_packet;
    LatePacketRun late_packets;
    DecodingClock decoding_clock;
    StalledClockCorrector clock_corrector;
    std::optional<SenderReport> sender_report;
  };

  // Restarts the layer once two consecutive packets are out of sequence (RFC 3550, appendix A.1).
  void HandleSequenceJump(int layer_index, const RtpPacketView& packet, Timestamp arrival_time);
  // Returns true if the packet has confirmed a restart, and was received as part of the new sequence.
  bool HandleLatePacket(int layer_index, const RtpPacketView& packet, Timestamp arrival_time);
  // `format` is null for another payload type than those of the codecs.
  void ReceiveAudioPacket(int layer_index, const RtpPacketView& packet, const PayloadFormat* format,
                          Timestamp arrival_time);
  void ReceiveRepairableAudio(int layer_index, const RtpPacketView& packet, Timestamp arrival_time);
  void DeliverAudio(int layer_index, const RtpHeader& header, ByteView payload,
                    const AudioGapTracker::Arrival& arrival, Timestamp arrival_time);
  // Returns true if the packet has the highest sequence number so far.
  bool RecordPacket(Layer& layer, const RtpHeader& header, Timestamp arrival_time);
  void ReceiveVideoPacket(int layer_index, const RtpPacketView& packet, const PayloadFormat* format,
                          bool is_rtx, Timestamp arrival_time);
  void ReceiveTelephoneEvent(const RtpPacketView& packet);
  // Delivers `assembled_frames_`, and reports a need for a keyframe.
  void DeliverVideoFrames(int layer_index, Timestamp now);
  void DeliverSpatialLayers(int layer_index, const AssembledFrame& picture);
  void DeliverFrame(int layer_index, ReceivedFrame received);
  void AssignTimes(int layer_index, ReceivedFrame& received);

  int track_index_;
  const bool sends_nack_;
  const TrackParameters& parameters_;
  const RtpSessionOptions& options_;
  const RtpSessionCallbacks& callbacks_;
  RoundTripEstimate& round_trip_;
  LossMeter& loss_meter_;
  RtpCounters& counters_;
  int64_t clock_rate_;
  CaptureClock capture_clock_;
  std::vector<Layer> layers_;
  FrameAssembler::Output assembled_frames_;
  std::optional<TelephoneEvent> last_event_;
  GrowingDelayDetector delay_detector_;
};

}  // namespace ronde
