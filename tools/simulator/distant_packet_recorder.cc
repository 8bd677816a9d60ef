#include "tools/simulator/distant_packet_recorder.h"

#include <algorithm>

#include "rtc/rtp/rtp_packet.h"

namespace ronde::tools {

DistantPacketRecorder::DistantPacketRecorder(simulation::SimulatedWorld& world, SimulatedCluster& cluster,
                                             SimulationHistory& history)
    : world_(world), history_(history) {
  const DeploymentLayout& layout = cluster.GetLayout();
  if (layout.CountRegions() == 1) return;
  for (int index = 0; index < layout.CountNodes(); ++index)
    node_regions_[&cluster.GetNodeHost(index)] = layout.GetRegionOfNode(static_cast<NodeId>(index));
  world.GetNetwork().SetDatagramFilter(
      [this](const SocketAddress& source, const SocketAddress& destination, ByteView datagram) {
        RecordDatagram(source, destination, datagram);
        return true;
      });
}

DistantPacketRecorder::~DistantPacketRecorder() {
  if (node_regions_.empty()) return;
  world_.GetNetwork().SetDatagramFilter(nullptr);
  std::ranges::sort(rtp_timestamps_);
  rtp_timestamps_.erase(std::ranges::unique(rtp_timestamps_).begin(), rtp_timestamps_.end());
  history_.distant_rtp_timestamps = std::move(rtp_timestamps_);
}

void DistantPacketRecorder::AddClientHost(const simulation::SimulatedHost& host, int region_index) {
  client_regions_[&host] = region_index;
}

void DistantPacketRecorder::RecordDatagram(const SocketAddress& source, const SocketAddress& destination,
                                           ByteView datagram) {
  const auto client = client_regions_.find(world_.FindHost(source));
  if (client == client_regions_.end()) return;
  const auto node = node_regions_.find(world_.FindHost(destination));
  if (node == node_regions_.end() || node->second == client->second) return;
  // SRTP leaves the header unencrypted.
  const std::optional<RtpPacketView> packet = ParseRtpPacket(datagram, {});
  if (!packet) return;
  const std::lock_guard lock(mutex_);
  rtp_timestamps_.push_back(packet->header.timestamp);
}

}  // namespace ronde::tools
