#pragma once

#include <map>
#include <vector>

#include "rtc/rtp/loss_filter.h"
#include "rtc/rtp/received_frame.h"
#include "rtc/rtp/rtp_counters.h"

namespace ronde {

// A video packet of one stream, after RTX decapsulation.
struct VideoPacket {
  int64_t sequence_number = 0;  // Unwrapped.
  uint32_t rtp_timestamp = 0;
  bool has_marker = false;
  bool is_retransmission = false;
  Codec codec = Codec::kVp8;
  std::optional<uint32_t> csrc;
  Timestamp arrival_time;
  ByteView payload;  // Empty for padding.
  ByteView dependency_descriptor;
  std::optional<uint8_t> quarter_turn_count;
};

struct AssembledFrame {
  ReceivedFrame received;  // Without indices, capture time and references.
  bool is_layer_sync = false;
  // If not empty, the frame is a picture that must pass through a `SpatialLayerSplitter`.
  std::vector<LayerFrame> layer_frames;
};

// Turns the packets of one video stream into decodable frames, in order. A packet in sequence is appended to
// its frame directly; packets behind a gap are buffered until the gap is filled or skipped.
class FrameAssembler {
 public:
  using Output = std::vector<AssembledFrame>;

  explicit FrameAssembler(RtpCounters& counters) : counters_(counters) {}

  // For parameter sets that were signalled, in Annex B format. Call it before the first packet.
  void AddH264ParameterSets(ByteView units);
  // Appends the frames that `packet` completes to `output`.
  void AddPacket(const VideoPacket& packet, Output& output);

  void PrefetchBuffers() const;

  // Skips to a buffered keyframe; after `skip_delay`, to any frame that is decodable without the missing
  // packets; and after `kMaxGapDuration`, past the gap in any case.
  void SkipGaps(Timestamp now, TimeDelta skip_delay, Output& output);

  // Packets below this number are no longer needed. Valid after the first packet.
  int64_t GetNextSequenceNumber() const { return *next_sequence_number_; }
  // When the first packet behind the oldest gap arrived, if there is a gap.
  std::optional<Timestamp> GetGapStartTime() const;
  // When the latest packet arrived, if there is no gap and that packet's frame is incomplete.
  std::optional<Timestamp> GetIncompleteFrameTime() const;
  bool IsReceivingKeyframe() const { return partial_frame_ && partial_frame_->descriptor.is_keyframe; }
  // True from a frame that broke the base layer until the next keyframe.
  bool NeedsKeyframe() const { return needs_keyframe_ && !IsReceivingKeyframe(); }

  static constexpr TimeDelta kMaxGapDuration = 2s;
  // `SkipGaps` ends a frame this long after a marker that may be early.
  static constexpr TimeDelta kEarlyMarkerTimeout = 500ms;

 private:
  struct BufferedPacket {
    VideoPacket packet;  // Its views refer to `storage`.
    std::optional<PayloadDescriptor> descriptor;
    Bytes storage;
  };
  struct PartialFrame {
    Codec codec;
    PayloadDescriptor descriptor;
    ReceivedFrame received;
    std::optional<uint8_t> quarter_turn_count;
    bool has_picture = false;
  };
  // A frame that the last consumed packet has ended. `bitstream_` still has it.
  struct FinishedFrame {
    uint32_t rtp_timestamp = 0;
    bool has_picture = false;
    bool is_keyframe = false;
  };

  Depacketizer& GetDepacketizer(Codec codec);
  // `descriptor` is absent for padding and malformed payloads.
  void ConsumePacket(const VideoPacket& packet, const std::optional<PayloadDescriptor>& descriptor,
                     Output& output);
  // Call for an H.264 packet that has the timestamp of a frame which a marker has just ended.
  void ResumeFinishedFrame(const VideoPacket& packet, const PayloadDescriptor& descriptor);
  void ConsumeBufferedPackets(bool was_delayed_by_loss, Output& output);
  void FinishFrame(Output& output);
  TimeDelta ComputeInitialDelay(uint32_t rtp_timestamp, Timestamp arrival_time) const;
  void DiscardFrame();
  void SkipTo(int64_t sequence_number, Output& output);
  // Returns the first packet of the first complete buffered frame that is decodable after a skip.
  std::optional<int64_t> FindDecodableFrame(bool is_keyframe_required) const;

  RtpCounters& counters_;
  std::array<std::unique_ptr<Depacketizer>, ToInteger(Codec::kAv1) + 1> depacketizers_;  // By video codec.
  std::optional<int64_t> next_sequence_number_;
  std::map<int64_t, BufferedPacket> buffered_packets_;
  size_t buffered_byte_count_ = 0;
  std::optional<PartialFrame> partial_frame_;
  Bytes bitstream_;                    // Of `partial_frame_`; keeps its capacity, except after a keyframe.
  bool is_at_frame_boundary_ = false;  // The last consumed packet ended a frame, or had a marker.
  // The sender has set a marker inside an H.264 picture, which RFC 6184, section 5.1 tells receivers to
  // tolerate. The next picture or a pause then ends a frame.
  bool has_early_markers_ = false;
  std::optional<FinishedFrame> finished_frame_;
  bool needs_keyframe_ = false;
  uint16_t rotation_ = 0;  // A sender need signal it only on keyframes and on changes.
  std::optional<Codec> decoded_codec_;
  // The RTP timestamp and arrival time of the fastest frame before the first keyframe.
  std::optional<std::pair<uint32_t, Timestamp>> fastest_initial_frame_;
  LossFilter loss_filter_;
};

}  // namespace ronde
