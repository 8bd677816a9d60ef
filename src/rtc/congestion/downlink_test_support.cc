#include "rtc/congestion/downlink_test_support.h"

#include <algorithm>
#include <utility>

namespace ronde {
namespace {

constexpr int64_t kMaxPayloadSize = 1'200;
constexpr int64_t kPacketOverhead = 68;  // IP, UDP, RTP with extensions, and SRTP.
constexpr int64_t kAudioPayloadSize = 80;
constexpr int64_t kSignallingMessageSize = 300;
constexpr DataRate kNonVideoRate = DataRate::FromKbps(66);
constexpr TimeDelta kFeedbackInterval = 100ms;
constexpr TimeDelta kArrivalTimeResolution = 250us;

int64_t GetMeanFrameSize(const VideoQuality& quality) {
  return quality.stream_kbps * 125 / quality.frame_rate;
}

int64_t CountPackets(int64_t frame_size) { return (frame_size + kMaxPayloadSize - 1) / kMaxPayloadSize; }

DataRate GetIpRate(const VideoQuality& quality) {
  const int64_t size = GetMeanFrameSize(quality);
  return DataRate::FromBytes(
      (size + CountPackets(size) * kPacketOverhead) * quality.frame_rate * quality.stream_count, 1s);
}

}  // namespace

DownlinkSimulation::DownlinkSimulation(const DownlinkConditions& conditions,
                                       std::vector<VideoQuality> qualities, uint64_t seed)
    : conditions_(conditions), qualities_(std::move(qualities)), random_engine_(seed) {
  estimator_.SetDesiredRate(VideoBudget::AddHeadroom(GetIpRate(qualities_.back())) * 1.01 + kNonVideoRate);
  next_feedback_time_ = now_ + DrawDuration(kFeedbackInterval);
}

DownlinkStatistics DownlinkSimulation::RunFor(TimeDelta duration) {
  statistics_ = {};
  for (TimeDelta elapsed_time{}; elapsed_time < duration; elapsed_time += 1ms, now_ += 1ms) {
    ReceiveFeedback();
    SelectQuality(elapsed_time);
    if (const std::optional<Probe> probe = estimator_.PollProbe(now_)) {
      for (int index = 0; index < probe->packet_count; ++index) {
        SendPacket(PacketKind::kProbe, probe->packet_size, probe->id);
      }
      statistics_.probe_byte_count += probe->packet_count * probe->packet_size;
    }
    if (is_audio_enabled_ && now_.time_since_epoch() % 20ms == 7ms) {
      SendPacket(PacketKind::kAudio, kAudioPayloadSize + kPacketOverhead);
    }
    if (conditions_.signalling_messages_per_second > 0 &&
        DrawShare() < conditions_.signalling_messages_per_second / 1000) {
      AdmitPacket(PacketKind::kSignalling, kSignallingMessageSize);
    }
    for (Stream& stream : streams_) {
      if (stream.next_frame_time <= now_) SendFrame(stream);
    }
    if (now_ >= next_feedback_time_) SendFeedback();
    statistics_.min_estimate = std::min(statistics_.min_estimate, GetEstimate());
    statistics_.max_estimate = std::max(statistics_.max_estimate, GetEstimate());
    if (HasBestQuality()) statistics_.best_quality_duration += 1ms;
  }
  return statistics_;
}

void DownlinkSimulation::SelectQuality(TimeDelta elapsed_time) {
  const DataRate budget =
      budget_.UpdateBudget(GetEstimate() - kNonVideoRate,
                           quality_index_ < 0 ? DataRate() : GetIpRate(qualities_[quality_index_]), now_);
  const int index =
      std::ranges::count_if(qualities_,
                            [&](const VideoQuality& quality) { return GetIpRate(quality) <= budget; }) -
      1;
  if (index == quality_index_) return;
  ++statistics_.switch_count;
  statistics_.last_switch_time = elapsed_time;
  if (index < quality_index_ && !statistics_.first_downgrade_time)
    statistics_.first_downgrade_time = elapsed_time;
  quality_index_ = index;
  streams_.assign(index < 0 ? 0 : qualities_[index].stream_count, {});
  for (Stream& stream : streams_) stream.next_frame_time = now_ + DrawDuration(100ms);
}

void DownlinkSimulation::SendFrame(Stream& stream) {
  const VideoQuality& quality = qualities_[quality_index_];
  const double factor = std::exchange(stream.needs_keyframe, false) ? 6 : 0.7 + 0.6 * DrawShare();
  const auto size = static_cast<int64_t>(static_cast<double>(GetMeanFrameSize(quality)) * factor);
  for (int64_t index = 0; index < CountPackets(size); ++index) {
    SendPacket(PacketKind::kVideo, size / CountPackets(size) + kPacketOverhead);
  }
  stream.next_frame_time += TimeDelta(1s) / quality.frame_rate;
}

void DownlinkSimulation::SendPacket(PacketKind kind, int64_t ip_size, uint32_t probe_id) {
  PacketResult result{.sequence_number = next_sequence_number_++,
                      .send_time = now_,
                      .ip_size = static_cast<uint32_t>(ip_size),
                      .probe_id = probe_id};
  const std::optional<Timestamp> departure_time = AdmitPacket(kind, ip_size);
  if (departure_time && DrawShare() >= conditions_.loss_share) {
    last_delivery_time_ = std::max(last_delivery_time_, *departure_time + conditions_.round_trip_time / 2 +
                                                            DrawDuration(conditions_.jitter));
    const TimeDelta arrival_time =
        last_delivery_time_.time_since_epoch() + (DrawShare() < conditions_.reorder_share ? 10ms : 0ms);
    result.arrival_time = arrival_time - arrival_time % kArrivalTimeResolution;
  }
  unreported_packets_.push_back({result, kind});
}

std::optional<Timestamp> DownlinkSimulation::AdmitPacket(PacketKind kind, int64_t ip_size) {
  for (; !queue_.empty() && queue_.front().first <= now_; queue_.pop_front()) {
    queued_byte_count_ -= queue_.front().second;
  }
  const DataRate rate = DataRate::FromKbps(conditions_.rate_kbps);
  const Timestamp empty_bucket_time =
      std::max(empty_bucket_time_,
               std::max(now_, stall_end_time_) - rate.GetTransmissionTime(conditions_.bucket_size)) +
      rate.GetTransmissionTime(ip_size);
  if (empty_bucket_time > now_) {
    if (queued_byte_count_ + ip_size >
        std::max(conditions_.min_queue_size, rate.GetBytesIn(conditions_.queue_duration))) {
      if (kind != PacketKind::kProbe) ++statistics_.queue_drop_count;
      return std::nullopt;
    }
    queue_.emplace_back(empty_bucket_time, ip_size);
    queued_byte_count_ += ip_size;
  }
  empty_bucket_time_ = empty_bucket_time;
  if (kind == PacketKind::kAudio) {
    statistics_.max_audio_queueing_delay =
        std::max(statistics_.max_audio_queueing_delay, empty_bucket_time - now_);
  }
  return std::max({now_, stall_end_time_, empty_bucket_time});
}

// Reports up to the last packet that has arrived. Earlier packets that have not arrived count as lost.
void DownlinkSimulation::SendFeedback() {
  next_feedback_time_ += kFeedbackInterval;
  const auto has_arrived = [&](const SentPacket& packet) {
    return packet.result.arrival_time && *packet.result.arrival_time <= now_.time_since_epoch();
  };
  const auto end = std::find_if(unreported_packets_.rbegin(), unreported_packets_.rend(), has_arrived).base();
  Feedback feedback{now_ + conditions_.round_trip_time / 2 + DrawDuration(conditions_.feedback_jitter),
                    {unreported_packets_.begin(), end}};
  unreported_packets_.erase(unreported_packets_.begin(), end);
  for (SentPacket& packet : feedback.packets) {
    if (!has_arrived(packet)) packet.result.arrival_time.reset();
  }
  if (!feedback.packets.empty() && DrawShare() >= conditions_.feedback_loss_share) {
    feedback_in_flight_.push_back(std::move(feedback));
  }
}

void DownlinkSimulation::ReceiveFeedback() {
  for (; !feedback_in_flight_.empty() && feedback_in_flight_.front().arrival_time <= now_;
       feedback_in_flight_.pop_front()) {
    std::vector<PacketResult> results;
    for (const auto& [result, kind] : feedback_in_flight_.front().packets) {
      results.push_back(result);
      if (kind == PacketKind::kVideo && !result.arrival_time)
        SendPacket(PacketKind::kRetransmission, result.ip_size);
    }
    estimator_.HandlePacketResults(results, now_);
  }
}

}  // namespace ronde
