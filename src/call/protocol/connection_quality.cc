#include "call/protocol/connection_quality.h"

#include <algorithm>

namespace ronde {
namespace {

std::optional<double> ComputeShare(int64_t count, int64_t total_count) {
  if (total_count <= 0) return std::nullopt;
  return std::min(static_cast<double>(count) / static_cast<double>(total_count), 1.0);
}

}  // namespace

std::optional<double> ConnectionQuality::GetDownlinkLoss() const {
  return ComputeShare(downlink_lost_count, downlink_packet_count);
}

std::optional<double> ConnectionQuality::GetUplinkLoss() const {
  return ComputeShare(uplink_lost_count, uplink_packet_count);
}

void ConnectionQuality::Append(const ConnectionQuality& next) {
  duration += next.duration;
  downlink_packet_count += next.downlink_packet_count;
  downlink_lost_count += next.downlink_lost_count;
  uplink_packet_count += next.uplink_packet_count;
  uplink_lost_count += next.uplink_lost_count;
  max_round_trip = std::max(max_round_trip, next.max_round_trip);
  sent_video_bytes += next.sent_video_bytes;
  received_bytes += next.received_bytes;
  freeze_count += next.freeze_count;
  freeze_duration += next.freeze_duration;
  keyframe_request_count += next.keyframe_request_count;
}

}  // namespace ronde
