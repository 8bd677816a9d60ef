#include "simulator/sampled_transport.h"

#include "loadgen/speech_payload.h"
#include "workload/client_profile.h"

namespace ronde {
namespace {

// SpeakerDetector needs 8 consecutive packets.
constexpr int kPacketsPerSpeakerTurn = 8;

}  // namespace

PacketlessConnection::PacketlessConnection(Scheduler& scheduler, RtpParameters parameters,
                                           PeerConnectionCallbacks callbacks,
                                           const std::shared_ptr<PacketlessLink>& link,
                                           std::list<PacketlessConnection*>& connections)
    : scheduler_(scheduler),
      parameters_(std::move(parameters)),
      on_frame_(std::move(callbacks.on_frame)),
      link_(link),
      downlink_rate_(link->downlink_rate),
      list_entry_(
          [&connections, entry = connections.insert(connections.end(), this)] { connections.erase(entry); }),
      speech_timer_(scheduler, [this] { DeliverSpeechPacket(); }) {
  link->connection = this;
}

PacketlessConnection::~PacketlessConnection() {
  if (const auto link = link_.lock()) link->connection = nullptr;
  ReportSilence();
}

void PacketlessConnection::ReportSilence() {
  if (const auto link = link_.lock()) link->on_silence();
}

void PacketlessConnection::StartSpeech() {
  remaining_packet_count_ = kPacketsPerSpeakerTurn;
  speech_timer_.StartPeriodic(kSpeechPacketInterval);
}

void PacketlessConnection::DeliverSpeechPacket() {
  if (--remaining_packet_count_ == 0) speech_timer_.Stop();
  const auto microphone = std::ranges::find_if(parameters_.tracks, [](const TrackParameters& track) {
    return track.kind == MediaKind::kAudio && track.direction == TrackDirection::kReceive;
  });
  RONDE_CHECK(microphone != parameters_.tracks.end());
  auto packet = std::make_shared<Frame>();
  packet->codec = Codec::kOpus;
  packet->position.capture_time = CaptureTime(scheduler_.GetWallTime().time_since_epoch());
  packet->audio_level = kSpeechLevel;
  packet->payload = WriteSpeechPayload({});
  on_frame_({.track_index = static_cast<int>(microphone - parameters_.tracks.begin()),
             .frame = std::move(packet),
             .arrival_time = scheduler_.GetNow()});
}

std::unique_ptr<MediaConnection> SampledTransport::CreateConnection(AnsweredOffer offer,
                                                                    PeerConnectionCallbacks callbacks) {
  if (sample_ == nullptr || !sample_->links.contains(offer.remote_ufrag))
    return WebRtcServer::CreateConnection(std::move(offer), std::move(callbacks));
  return std::make_unique<PacketlessConnection>(scheduler_, std::move(offer.session.rtp_parameters),
                                                std::move(callbacks),
                                                sample_->links.at(offer.remote_ufrag).lock(), connections_);
}

void SampledTransport::ReportSilence() {
  for (PacketlessConnection* connection : connections_) connection->ReportSilence();
}

}  // namespace ronde
