#include "tools/simulator/sampled_transport.h"

#include <fmt/format.h>

#include "testing/simulated_io/simulated_world.h"
#include "tools/loadgen/client_conditions.h"
#include "tools/loadgen/speech_payload.h"

namespace ronde::tools {
namespace {

// SpeakerDetector needs 8 consecutive packets.
constexpr int kPacketsPerSpeakerTurn = 8;
constexpr std::string_view kUfragPrefix = "packetless/";

}  // namespace

std::optional<PacketlessIdentity> PacketlessIdentity::ParseUfrag(const std::string& ufrag) {
  if (!ufrag.starts_with(kUfragPrefix)) return std::nullopt;
  const uint64_t value = std::stoull(ufrag.substr(kUfragPrefix.size()));
  return PacketlessIdentity{static_cast<ClientIndex>(value), static_cast<uint32_t>(value >> 32)};
}

std::string PacketlessIdentity::FormatUfrag() const {
  return fmt::format("{}{}", kUfragPrefix, uint64_t{generation} << 32 | client_index);
}

PacketlessConnection::PacketlessConnection(simulation::SimulatedHost& host, const MediaSample& sample,
                                           PacketlessIdentity identity, RtpParameters parameters,
                                           PeerConnectionCallbacks callbacks,
                                           std::list<PacketlessConnection*>& connections)
    : host_(host),
      sample_(sample),
      identity_(identity),
      parameters_(std::move(parameters)),
      on_frame_(std::move(callbacks.on_frame)),
      list_entry_(
          [&connections, entry = connections.insert(connections.end(), this)] { connections.erase(entry); }),
      speech_timer_(host, [this] { DeliverSpeechPacket(); }),
      link_timer_(host, [this, on_estimate_changed = std::move(callbacks.on_estimate_changed)] {
        if (UpdateLinkRate()) on_estimate_changed(link_rate_);
      }) {
  ScheduleNextTurn();
  UpdateLinkRate();
}

bool PacketlessConnection::UpdateLinkRate() {
  const RunTime now = host_.GetNow() - sample_.start_time;
  std::vector<const WorkloadEvent*> events;
  for (const auto& [event, client_indexes, call_index] : sample_.plan.events) {
    if (!std::ranges::binary_search(client_indexes, identity_.client_index)) continue;
    events.push_back(&event);
    for (const RunTime time : {event.time, event.time + event.duration.value_or(0s)}) {
      if (time > now) link_timer_.StartNoLaterThan(sample_.start_time + time);
    }
  }
  const DataRate rate = ComputeClientConditions(GetClientProfile(GetPlan().kind), events, now).downlink.rate;
  return std::exchange(link_rate_, rate) != rate;
}

void PacketlessConnection::ReportSilence() {
  const PacketlessClient& client = sample_.clients[identity_.client_index];
  host_.SendTask(*client.host, host_.GetNow() + simulation::SimulatedWorld::kWindowDuration,
                 [&client, generation = identity_.generation] {
                   if (client.on_silence) client.on_silence(generation);
                 });
}

void PacketlessConnection::ScheduleNextTurn() {
  const std::vector<SpeakerTurn>& turns = sample_.plan.calls[GetPlan().call_index].speaker_turns;
  const auto turn = std::ranges::find_if(turns, [&](const SpeakerTurn& candidate) {
    return candidate.client_index == identity_.client_index &&
           sample_.start_time + candidate.start_time > host_.GetNow();
  });
  remaining_packet_count_ = kPacketsPerSpeakerTurn;
  if (turn != turns.end()) speech_timer_.StartAt(sample_.start_time + turn->start_time);
}

void PacketlessConnection::DeliverSpeechPacket() {
  // The client's successor with media speaks for itself.
  if (!sample_.calls_without_media.contains(sample_.plan.calls[GetPlan().call_index].call_id)) return;
  --remaining_packet_count_ > 0 ? speech_timer_.StartAfter(kSpeechPacketInterval) : ScheduleNextTurn();
  const auto microphone = std::ranges::find_if(parameters_.tracks, [](const TrackParameters& track) {
    return track.kind == MediaKind::kAudio && track.direction == TrackDirection::kReceive;
  });
  RONDE_CHECK(microphone != parameters_.tracks.end());
  auto packet = std::make_shared<Frame>();
  packet->codec = Codec::kOpus;
  packet->position.capture_time = CaptureTime(host_.GetWallTime().time_since_epoch());
  packet->audio_level = kSpeechLevel;
  packet->payload = WriteSpeechPayload({});
  on_frame_({.track_index = static_cast<int>(microphone - parameters_.tracks.begin()),
             .frame = std::move(packet),
             .arrival_time = host_.GetNow()});
}

std::unique_ptr<MediaConnection> SampledTransport::CreateConnection(AnsweredOffer offer,
                                                                    PeerConnectionCallbacks callbacks) {
  const std::optional<PacketlessIdentity> identity =
      PacketlessIdentity::ParseUfrag(offer.remote_credentials.ufrag);
  if (sample_ == nullptr || !identity)
    return WebRtcServer::CreateConnection(std::move(offer), std::move(callbacks));
  return std::make_unique<PacketlessConnection>(host_, *sample_, *identity,
                                                std::move(offer.session.rtp_parameters), std::move(callbacks),
                                                connections_);
}

void SampledTransport::ReportSilence() {
  for (PacketlessConnection* connection : connections_) connection->ReportSilence();
}

}  // namespace ronde::tools
