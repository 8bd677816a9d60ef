#include "tools/loadgen/client_media.h"

#include "rtc/sip/sip_media_connection.h"

namespace ronde::tools {
namespace {

constexpr size_t kAudioSlotCount = 3;
constexpr size_t kBrowserVideoSlotCount = 9;
constexpr std::array<const char*, kMaxSimulcastLayers> kRids = {"q", "h", "f"};

}  // namespace

ClientMedia::ClientMedia(const ClientEnvironment& environment, ClientIndex client_index,
                         ClientHistory& history, bool uses_sip) {
  const PlannedClient& client = environment.plan.clients[client_index];
  const ClientProfile& profile = GetClientProfile(client.kind);
  if (!client.is_muted) AddMicrophone(environment, client_index, history);
  // The tracks of a SIP call have fixed indexes, and are not offered from `tracks_`.
  if (uses_sip) tracks_.resize(SipMediaConnection::kVideoSendTrack);
  if (client.has_camera) {
    AddVideoSource(environment, client_index, history,
                   {.kind = SourceKind::kCamera, .codec = profile.codec, .formats = profile.camera_layers});
  }
  if (client.has_screen) {
    const CallGroup& group = environment.plan.GetGroup(environment.plan.calls[client.call_index]);
    const std::span<const VideoFormat> layers = GetScreenShareLayers(group.screen_layer_count);
    AddVideoSource(
        environment, client_index, history,
        {.kind = SourceKind::kScreen, .codec = Codec::kVp8, .formats = {layers.begin(), layers.end()}});
  }
  if (uses_sip) return;
  tracks_.insert(tracks_.end(), client.kind == ClientKind::kRoom ? 1 : kAudioSlotCount,
                 {MediaKind::kAudio, TrackDirection::kReceive, {Codec::kOpus}});
  OfferedTrack video_slot{MediaKind::kVideo, TrackDirection::kReceive, {Codec::kVp8, Codec::kH264}};
  if (client.kind == ClientKind::kRoom) video_slot.codecs = {Codec::kH264};
  tracks_.insert(tracks_.end(), client.kind == ClientKind::kBrowser ? kBrowserVideoSlotCount : 1, video_slot);
}

void ClientMedia::AddMicrophone(const ClientEnvironment& environment, ClientIndex client_index,
                                ClientHistory& history) {
  const RunPlan& plan = environment.plan;
  std::deque<SpeakerTurn> turns;
  for (const SpeakerTurn& turn : plan.calls[plan.clients[client_index].call_index].speaker_turns) {
    if (turn.client_index == client_index) turns.push_back(turn);
  }
  audio_sender_.emplace(environment.scheduler, environment.clock, history, std::ssize(tracks_),
                        std::move(turns), /*sends_voice=*/plan.footage != nullptr);
  source_declarations_.push_back({SourceKind::kMicrophone, static_cast<int>(tracks_.size())});
  tracks_.push_back({MediaKind::kAudio, TrackDirection::kSend, {Codec::kOpus}});
}

void ClientMedia::AddVideoSource(const ClientEnvironment& environment, ClientIndex client_index,
                                 ClientHistory& history, VideoSender::Config config) {
  config.track_index = static_cast<int>(tracks_.size());
  OfferedTrack track{MediaKind::kVideo, TrackDirection::kSend, {config.codec}};
  if (config.kind == SourceKind::kCamera && config.codec == Codec::kVp8) track.codecs.push_back(Codec::kH264);
  if (const auto& footage = environment.plan.footage) {
    for (const VideoFormat& format : config.formats)
      config.clips.push_back(&footage->GetClip(client_index, config.kind, config.codec, format));
  }
  if (config.formats.size() > 1) track.rids.assign(kRids.begin(), kRids.begin() + config.formats.size());
  source_declarations_.push_back({config.kind, config.track_index, config.formats, track.rids});
  tracks_.push_back(std::move(track));
  const RunPlan& plan = environment.plan;
  if (config.kind == SourceKind::kScreen)
    config.slide_interval = plan.GetGroup(plan.calls[plan.clients[client_index].call_index]).slide_interval;
  video_senders_.emplace_back(environment.scheduler, environment.clock, history, std::move(config));
}

void ClientMedia::StartSending(MediaConnection& connection, ParticipantId participant_id) {
  if (audio_sender_) audio_sender_->StartSending(connection, participant_id);
  for (VideoSender& sender : video_senders_) sender.StartSending(connection, participant_id);
}

void ClientMedia::StopSending() {
  if (audio_sender_) audio_sender_->StopSending();
  for (VideoSender& sender : video_senders_) sender.StopSending();
}

void ClientMedia::PauseUpperLayers() {
  for (VideoSender& sender : video_senders_) sender.SetActiveLayers({true, false, false});
}

void ClientMedia::SetSenderConditions(const SenderConditions& conditions) {
  for (VideoSender& sender : video_senders_) sender.SetConditions(conditions);
  if (audio_sender_) audio_sender_->SetClockRate(conditions.clock_rate);
}

void ClientMedia::SetH264Requested(bool is_requested) {
  for (VideoSender& sender : video_senders_) sender.SetH264Requested(is_requested);
}

void ClientMedia::SetActiveLayers(SourceKind kind, const std::vector<bool>& active_layers) {
  for (VideoSender& sender : video_senders_) {
    if (sender.GetConfig().kind == kind) sender.SetActiveLayers(active_layers);
  }
}

void ClientMedia::HandleKeyframeRequest(int track_index, int layer_index) {
  for (VideoSender& sender : video_senders_) {
    if (sender.GetConfig().track_index == track_index) sender.HandleKeyframeRequest(layer_index);
  }
}

void ClientMedia::ObserveSentDatagram(ByteView datagram) {
  for (VideoSender& sender : video_senders_) sender.ObserveSentDatagram(datagram);
}

}  // namespace ronde::tools
