#pragma once

#include <list>

#include "base/lifetime.h"
#include "io/timer.h"
#include "simulator/media_sample.h"
#include "webrtc/webrtc_server.h"

namespace ronde {

// A node's end of a PacketlessLink. It never connects, so the edge plans the client's slots, subscribes to
// their streams and demands renditions, but expects no frame and pauses no layer.
class PacketlessConnection final : public MediaConnection {
 public:
  // `connections` lists this object during its lifetime.
  PacketlessConnection(Scheduler& scheduler, RtpParameters parameters, PeerConnectionCallbacks callbacks,
                       const std::shared_ptr<PacketlessLink>& link,
                       std::list<PacketlessConnection*>& connections);
  ~PacketlessConnection() override;

  // Delivers just enough speech packets to the edge to make the client the active speaker.
  void StartSpeech();
  void ReportSilence();

  const RtpParameters& GetParameters() const override { return parameters_; }
  bool IsConnected() const override { return false; }
  bool SendFrame(int, int, const FramePointer&, uint32_t, std::optional<uint32_t>) override { return false; }
  bool RequestKeyframe(int, int) override { return false; }
  DataRate GetBandwidthEstimate() const override { return downlink_rate_; }
  bool IsBandwidthSignalled() const override { return true; }
  void SetDesiredRate(DataRate) override {}

 private:
  void DeliverSpeechPacket();

  Scheduler& scheduler_;
  const RtpParameters parameters_;
  const std::function<void(ReceivedFrame)> on_frame_;
  const std::weak_ptr<PacketlessLink> link_;
  const DataRate downlink_rate_;
  Registration list_entry_;
  int remaining_packet_count_ = 0;
  Timer speech_timer_;
};

// A WebRtcServer that gives the clients outside the media sample a PacketlessConnection.
class SampledTransport final : public WebRtcServer {
 public:
  // With a null `sample`, every client has media.
  SampledTransport(Scheduler& scheduler, DatagramSocket& socket, Counters& counters,
                   const MediaSample* sample)
      : WebRtcServer(scheduler, socket, {}, counters), scheduler_(scheduler), sample_(sample) {}

  std::unique_ptr<MediaConnection> CreateConnection(AnsweredOffer offer,
                                                    PeerConnectionCallbacks callbacks) override;
  // Tells the clients without media that the node has stopped sending.
  void ReportSilence();

 private:
  Scheduler& scheduler_;
  const MediaSample* const sample_;
  std::list<PacketlessConnection*> connections_;
};

}  // namespace ronde
