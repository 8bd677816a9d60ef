#include "tools/simulator/background_load.h"

#include <cmath>
#include <set>

namespace ronde::tools {
namespace {

constexpr double kMaxPayloadSize = 1200;
// Of RTP and SRTP towards a client, or of the peer transport.
constexpr double kPacketOverhead = 40;
constexpr double kSmallPacketSize = 100;
// Per participant: the speaker's audio, the other microphones' DTX, and RTCP.
constexpr double kSmallPacketsSentPerSecond = 55;
constexpr double kSmallPacketsReceivedPerSecond = 30;
constexpr double kSpeechPacketsPerSecond = 50;
constexpr int kRecordingCopyCount = 3;

struct StreamRate {
  explicit StreamRate(const VideoFormat& format) : frame_count(format.frame_rate) {
    const double payload_size = format.bitrate.GetBitsPerSecond() / 8.0;
    packet_count = frame_count * std::ceil(payload_size / frame_count / kMaxPayloadSize);
    byte_count = payload_size + packet_count * kPacketOverhead;
  }
  StreamRate(double frames, double packets, double bytes)
      : frame_count(frames), packet_count(packets), byte_count(bytes) {}

  double frame_count = 0;
  double packet_count = 0;
  double byte_count = 0;
};

class BackgroundEstimator {
 public:
  BackgroundEstimator(const StreamRouter& router, const std::function<bool(NodeId)>& is_in_other_region)
      : router_(router), is_in_other_region_(is_in_other_region) {}

  void AddCall(const CallId& call_id, const EdgeCall& call, bool is_composed_here) {
    const CallState& state = call.GetState();
    for (const Participant& publisher : state.publishers) {
      for (const VideoSource& source : publisher.sources) {
        // A compositor reads one layer, usually the smallest that has a subscriber.
        size_t reader_count = is_composed_here ? 1 : 0;
        for (int index = 0; index < std::ssize(source.layers); ++index) {
          StreamRouter::FanOut fan_out = router_.GetFanOut(source.GetLayerLocation(index).stream_id);
          if (!IsFlowing(fan_out)) continue;
          const StreamRate rate(source.layers[index].format);
          if (fan_out.is_origin) usage_.AddReceivedDatagrams(true, rate.packet_count, rate.byte_count);
          if (fan_out.subscriber_count > 0) fan_out.subscriber_count -= std::exchange(reader_count, 0);
          AddDistribution(fan_out, rate);
        }
      }
    }
    for (const RenditionStatus& rendition : state.renditions) AddRendition(call_id, rendition.key);

    const auto member_count = static_cast<double>(call.CountMembers());
    const double sent_count = member_count * kSmallPacketsSentPerSecond;
    const double received_count = member_count * kSmallPacketsReceivedPerSecond;
    usage_.AddSentMessages(true, sent_count, sent_count, sent_count * kSmallPacketSize);
    usage_.AddReceivedDatagrams(true, received_count, received_count * kSmallPacketSize);
    // The speaker's audio reaches each other edge once, and comes from this one in turn.
    if (state.audio_nodes.size() <= 1) return;
    const double packet_count = kSpeechPacketsPerSecond * (1 - 1.0 / state.audio_nodes.size());
    AddPeerTraffic({packet_count, packet_count, packet_count * kSmallPacketSize}, 1, 1);
  }

  void AddRendition(const CallId& call_id, const RenditionKey& key) {
    const StreamRouter::FanOut fan_out = router_.GetFanOut(key.GetStreamId(call_id));
    if (IsFlowing(fan_out)) AddDistribution(fan_out, StreamRate(key.GetFormat()));
  }

  // Other nodes write as many segments to this one as it writes to them.
  void AddRecording(const RenditionKey& key) {
    AddPeerTraffic(StreamRate(key.GetFormat()), kRecordingCopyCount, kRecordingCopyCount);
  }

  BackgroundRate GetRate() const { return {usage_, region_byte_count_}; }

 private:
  static bool IsFlowing(const StreamRouter::FanOut& fan_out) {
    return fan_out.child_count + fan_out.subscriber_count > 0;
  }

  void AddDistribution(const StreamRouter::FanOut& fan_out, const StreamRate& rate) {
    AddPeerTraffic(rate, fan_out.child_count, fan_out.is_origin ? 0 : 1);
    if (fan_out.parent_id && is_in_other_region_(*fan_out.parent_id)) region_byte_count_ += rate.byte_count;
    const auto count = static_cast<double>(fan_out.subscriber_count);
    usage_.AddSentMessages(true, rate.frame_count * count, rate.packet_count * count,
                           rate.byte_count * count);
  }

  void AddPeerTraffic(const StreamRate& rate, double sent_count, double received_count) {
    usage_.AddSentMessages(false, rate.frame_count * sent_count, rate.packet_count * sent_count,
                           rate.byte_count * sent_count);
    usage_.AddReceivedDatagrams(false, rate.packet_count * received_count, rate.byte_count * received_count);
  }

  const StreamRouter& router_;
  const std::function<bool(NodeId)>& is_in_other_region_;
  simulation::HostUsage usage_;
  double region_byte_count_ = 0;
};

}  // namespace

BackgroundRate EstimateBackgroundRate(const NodeIncarnation& node, const MediaSample& sample,
                                      const std::function<bool(NodeId)>& is_in_other_region) {
  BackgroundEstimator estimator(node.GetStreamRouter(), is_in_other_region);
  const auto& edge_calls = node.GetEdge().GetCalls();
  std::set<CallId> composed_calls;
  for (const HostedRendition& rendition : node.GetRenditionHost().ListRenditions()) {
    if (!sample.calls_without_media.contains(rendition.call_id)) continue;
    if (!edge_calls.contains(rendition.call_id)) estimator.AddRendition(rendition.call_id, rendition.key);
    if (rendition.key.IsComposite()) composed_calls.insert(rendition.call_id);
    if (rendition.recording_id) estimator.AddRecording(rendition.key);
  }
  for (const auto& [call_id, call] : edge_calls) {
    if (sample.calls_without_media.contains(call_id))
      estimator.AddCall(call_id, call, composed_calls.contains(call_id));
  }
  return estimator.GetRate();
}

}  // namespace ronde::tools
