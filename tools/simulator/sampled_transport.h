#pragma once

#include <list>

#include "base/io/timer.h"
#include "base/lifetime.h"
#include "rtc/webrtc/webrtc_server.h"
#include "tools/simulator/media_sample.h"
#include "tools/workload/client_profile.h"

namespace ronde::tools {

// A connection of a client without media. Its offer states it in the ICE username fragment.
struct PacketlessIdentity {
  ClientIndex client_index = 0;
  uint32_t generation = 0;

  // Returns nothing for the fragment of a client with media.
  static std::optional<PacketlessIdentity> ParseUfrag(const std::string& ufrag);
  std::string FormatUfrag() const;
};

// A node's connection to a client without media. It never calls `on_connected`, so the edge plans the
// client's slots, subscribes to their streams and demands renditions, but expects no frame and pauses no
// layer. At each of the client's turns, it delivers just enough speech packets to make the client the active
// speaker.
class PacketlessConnection final : public MediaConnection {
 public:
  // `connections` lists this object during its lifetime.
  PacketlessConnection(simulation::SimulatedHost& host, const MediaSample& sample,
                       PacketlessIdentity identity, RtpParameters parameters,
                       PeerConnectionCallbacks callbacks, std::list<PacketlessConnection*>& connections);
  ~PacketlessConnection() override { ReportSilence(); }

  void ReportSilence();

  const RtpParameters& GetParameters() const override { return parameters_; }
  bool IsConnected() const override { return true; }
  bool SendFrame(int, int, const FramePointer&, uint32_t, std::optional<uint32_t>) override { return false; }
  bool RequestKeyframe(int, int) override { return false; }
  DataRate GetBandwidthEstimate() const override { return link_rate_; }
  bool IsBandwidthSignalled() const override { return true; }
  void SetDesiredRate(DataRate) override {}

 private:
  const PlannedClient& GetPlan() const { return sample_.plan.clients[identity_.client_index]; }
  // Returns whether the rate has changed.
  bool UpdateLinkRate();
  void ScheduleNextTurn();
  void DeliverSpeechPacket();

  simulation::SimulatedHost& host_;
  const MediaSample& sample_;
  const PacketlessIdentity identity_;
  const RtpParameters parameters_;
  const std::function<void(ReceivedFrame)> on_frame_;
  Registration list_entry_;
  int remaining_packet_count_ = 0;
  DataRate link_rate_;
  Timer speech_timer_;
  Timer link_timer_;
};

// A WebRtcServer that gives the clients outside the media sample a PacketlessConnection.
class SampledTransport final : public WebRtcServer {
 public:
  // With a null `sample`, every client has media.
  SampledTransport(simulation::SimulatedHost& host, DatagramSocket& socket, Counters& counters,
                   const MediaSample* sample)
      : WebRtcServer(host, socket, {}, counters), host_(host), sample_(sample) {}

  std::unique_ptr<MediaConnection> CreateConnection(AnsweredOffer offer,
                                                    PeerConnectionCallbacks callbacks) override;
  // Tells the clients without media that the node has stopped sending.
  void ReportSilence();

 private:
  simulation::SimulatedHost& host_;
  const MediaSample* const sample_;
  std::list<PacketlessConnection*> connections_;
};

}  // namespace ronde::tools
