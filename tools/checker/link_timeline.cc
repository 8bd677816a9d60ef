#include "tools/checker/link_timeline.h"

#include <algorithm>
#include <cmath>

namespace ronde::tools {
namespace {

// IPv4, UDP, RTP with the transport-wide sequence number, and the AES-GCM tag.
constexpr int kPacketOverheadBytes = 20 + 8 + 20 + 16;
constexpr int kMaxPayloadBytes = 1200;

}  // namespace

LinkTimeline::LinkTimeline(const RunPlan& plan) : plan_(plan) {
  for (const PlannedEvent& planned_event : plan.events) {
    const WorkloadEvent& event = planned_event.definition;
    for (const LinkSide side : {LinkSide::kUplink, LinkSide::kDownlink}) {
      const bool is_uplink = side == LinkSide::kUplink;
      Impairment impairment{side, event.time, event.time + event.duration.value_or(plan.workload.duration)};
      if (event.action == EventAction::kLimitLink) {
        impairment.rate = is_uplink ? event.uplink_rate : event.downlink_rate;
        if (!impairment.rate) continue;
      } else if (event.action == EventAction::kImpairLink) {
        if (event.direction == (is_uplink ? ImpairedDirection::kDown : ImpairedDirection::kUp)) continue;
        impairment.delivered_share = 1 - event.loss_percent / 100;
      } else if (event.action == EventAction::kDropLink) {
        impairment.delivered_share = 0;
      } else {
        continue;
      }
      for (const ClientIndex index : planned_event.client_indexes) impairments_[index].push_back(impairment);
    }
  }
}

void LinkTimeline::AddRouteFault(ClientIndex client_index, RunTime start, RunTime end,
                                 double delivered_share) {
  for (const LinkSide side : {LinkSide::kUplink, LinkSide::kDownlink})
    impairments_[client_index].push_back({side, start, end, std::nullopt, delivered_share});
}

std::vector<LinkTimeline::Impairment> LinkTimeline::FindImpairments(ClientIndex client_index, LinkSide side,
                                                                    RunTime start, RunTime end) const {
  std::vector<Impairment> matches;
  const auto iterator = impairments_.find(client_index);
  if (iterator == impairments_.end()) return matches;
  std::ranges::copy_if(iterator->second, std::back_inserter(matches), [&](const Impairment& impairment) {
    return impairment.side == side && impairment.start <= end && start < impairment.end;
  });
  return matches;
}

bool LinkTimeline::IsImpaired(ClientIndex client_index, LinkSide side, RunTime start, RunTime end) const {
  return !FindImpairments(client_index, side, start, end).empty();
}

bool LinkTimeline::IsDropped(ClientIndex client_index, LinkSide side, RunTime start, RunTime end) const {
  return std::ranges::any_of(
      FindImpairments(client_index, side, start, start),
      [&](const Impairment& impairment) { return impairment.delivered_share == 0 && end < impairment.end; });
}

DataRate LinkTimeline::GetMinCapacity(ClientIndex client_index, LinkSide side, RunTime start,
                                      RunTime end) const {
  const ClientProfile& profile = GetClientProfile(plan_.clients[client_index].kind);
  DataRate rate = side == LinkSide::kUplink ? profile.uplink_rate : profile.downlink_rate;
  double delivered_share = 1;
  for (const Impairment& impairment : FindImpairments(client_index, side, start, end)) {
    rate = std::min(rate, impairment.rate.value_or(rate));
    delivered_share = std::min(delivered_share, impairment.delivered_share);
  }
  return rate * delivered_share;
}

std::vector<ForwardingOption> ListForwardingOptions(std::span<const VideoFormat> layers) {
  constexpr std::array<double, 3> kBitrateShares = {1.0, 0.6, 0.4};
  std::vector<ForwardingOption> options;
  for (const VideoFormat& layer : layers) {
    for (int dropped_count = 0; dropped_count < layer.temporal_layer_count; ++dropped_count) {
      const double frame_rate = std::ldexp(layer.frame_rate, -dropped_count);
      options.push_back({layer.height, frame_rate,
                         GetIpRate(layer.bitrate * kBitrateShares.at(dropped_count), frame_rate)});
    }
  }
  return options;
}

bool FitsForwarded(std::span<const VideoFormat> layers, DataRate capacity) {
  return std::ranges::any_of(ListForwardingOptions(layers), [&](const ForwardingOption& option) {
    return option.ip_rate + GetSpeechIpRate() <= capacity;
  });
}

DataRate GetRungIpRate(int height) {
  if (height <= 90) return GetIpRate(DataRate::FromKbps(35), 15);
  if (height <= 180) return GetIpRate(DataRate::FromKbps(120), 15);
  return GetIpRate(DataRate::FromKbps(height <= 360 ? 500 : 1500), 30);
}

DataRate GetIpRate(DataRate payload_rate, double frame_rate) {
  const double packets_per_frame = std::ceil(payload_rate.GetBytesIn(1s) / frame_rate / kMaxPayloadBytes);
  return payload_rate + DataRate::FromBytes(kPacketOverheadBytes, 1s) * (packets_per_frame * frame_rate);
}

DataRate GetSpeechIpRate() { return GetIpRate(kSpeechBitrate, 1 / ToSeconds(kSpeechPacketInterval)); }

}  // namespace ronde::tools
