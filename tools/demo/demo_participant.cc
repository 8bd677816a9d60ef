#include "tools/demo/demo_participant.h"

#include <spdlog/spdlog.h>

#include "media/video_codec/test_pattern.h"

namespace ronde::tools {
namespace {

constexpr TimeDelta kHandshakeTimeout = 1s;
constexpr TimeDelta kPingInterval = 250ms;
constexpr TimeDelta kSilenceTimeout = 1s;
constexpr TimeDelta kReconnectDelay = 100ms;
constexpr int kMicrophoneTrack = 0;
constexpr int kCameraTrack = 1;

PictureSource CreatePictureSource(const DemoParticipantOptions& options) {
  return [clip = options.clip, index = options.index](const ImageView& destination, double time_s) {
    if (!clip) return DrawTestPattern(destination, index, time_s);
    // Each participant is one second further into the clip.
    const auto frame_index = static_cast<size_t>((time_s + index) * DemoCamera::kFrameRate);
    ScaleImage((*clip)[frame_index % clip->size()]->GetView(), destination);
  };
}

}  // namespace

DemoParticipant::DemoParticipant(const DemoEnvironment& environment, DemoParticipantOptions options)
    : environment_(environment),
      options_(std::move(options)),
      server_index_(options_.index),
      liveness_timer_(environment.scheduler, [this] { CheckLiveness(); }),
      reconnect_timer_(environment.scheduler, [this] { ConnectToNextServer(); }) {
  ConnectToNextServer();
}

void DemoParticipant::Leave() {
  guard_.CancelCallbacks();
  liveness_timer_.Stop();
  reconnect_timer_.Stop();
  if (!session_) return;
  session_->signalling->Leave();
  // The signalling connection may be on the call stack.
  session_->camera.reset();
  session_->microphone.reset();
  session_->connection.reset();
}

void DemoParticipant::ConnectToNextServer() {
  session_.reset();
  const SocketAddress& server = environment_.servers[server_index_++ % environment_.servers.size()];
  environment_.network.ConnectWebSocket(server, "/v1/signal", kHandshakeTimeout,
                                        guard_.Bind([this](Result<std::unique_ptr<WebSocket>> web_socket) {
                                          if (!web_socket)
                                            return ScheduleReconnect(web_socket.GetError().message);
                                          SendJoin(std::move(*web_socket));
                                        }));
}

void DemoParticipant::SendJoin(std::unique_ptr<WebSocket> web_socket) {
  session_ = std::make_unique<Session>();
  JoinMessage join{.token = options_.token, .resume_token = resume_token_, .generation = ++generation_};
  std::vector<OfferedTrack> tracks;
  if (IsPublisher()) {
    tracks = {{MediaKind::kAudio, TrackDirection::kSend, {Codec::kOpus}},
              {MediaKind::kVideo, TrackDirection::kSend, {Codec::kVp8}, DemoCamera::ListRids()}};
    join.sources = {{SourceKind::kMicrophone, kMicrophoneTrack},
                    {SourceKind::kCamera, kCameraTrack, DemoCamera::ListFormats(), DemoCamera::ListRids()}};
  }
  if (options_.on_composite_frame) {
    tracks.push_back({MediaKind::kVideo, TrackDirection::kReceive, {Codec::kH264}});
    join.layout = "composite";
  }
  join.sdp = session_->offer.emplace(environment_.scheduler, environment_.dtls_context, tracks).GetSdp();
  session_->signalling.emplace(std::move(web_socket), join, CreateSignallingCallbacks());
  last_message_time_ = environment_.scheduler.GetNow();
  liveness_timer_.StartPeriodic(kPingInterval);
}

SignallingConnection::Callbacks DemoParticipant::CreateSignallingCallbacks() {
  return {.on_message = [this](const auto&) { last_message_time_ = environment_.scheduler.GetNow(); },
          .on_resume_token = [this](const std::string& token, const auto&) { resume_token_ = token; },
          .on_joined = [this](const SignallingConnection::Joined& joined) { AcceptAnswer(joined.sdp); },
          .on_reconnect = [this](const std::string& reason, const auto&) { ScheduleReconnect(reason); },
          .on_error = std::bind_front(&DemoParticipant::HandleError, this),
          .on_layers =
              [this](SourceKind, const std::vector<bool>& active_layers) {
                session_->active_layers = active_layers;
                if (session_->camera) session_->camera->SetActiveLayers(active_layers);
              },
          .on_failed = std::bind_front(&DemoParticipant::ScheduleReconnect, this)};
}

void DemoParticipant::HandleError(const SignallingConnection::NodeError& error) {
  if (error.code == "unavailable") return ScheduleReconnect(error.message);
  Leave();
  options_.on_rejected({ErrorCode::kPermissionDenied,
                        fmt::format("the node answered code={}: {}", error.code, error.message)});
}

void DemoParticipant::AcceptAnswer(const std::string& sdp) {
  Result<std::unique_ptr<DatagramSocket>> socket = environment_.network.CreateDatagramSocket();
  if (!socket) return ScheduleReconnect(socket.GetError().message);
  session_->socket = std::move(*socket);
  Result<std::unique_ptr<PeerConnection>> connection = session_->offer->AcceptAnswer(
      sdp, *session_->socket, environment_.counters, {},
      {.on_connected = [this] { StartMedia(); },
       .on_closed = [this](const Error& cause) { ScheduleReconnect(cause.message); },
       .on_frame = [this](const ReceivedFrame& received) { options_.on_composite_frame(*received.frame); },
       .on_keyframe_needed =
           [this](int track_index, int layer_index) {
             session_->connection->RequestKeyframe(track_index, layer_index);
           },
       .on_keyframe_requested =
           [this](int /*track_index*/, int layer_index) {
             if (session_->camera) session_->camera->RequestKeyframe(layer_index);
           }});
  if (!connection) return ScheduleReconnect(connection.GetError().message);
  session_->connection = std::move(*connection);
}

void DemoParticipant::StartMedia() {
  if (!IsPublisher()) return;
  session_->microphone.emplace(environment_.scheduler, *session_->connection, kMicrophoneTrack,
                               options_.index, options_.publisher_count);
  session_->camera.emplace(environment_.scheduler, environment_.worker_pool, *session_->connection,
                           kCameraTrack, CreatePictureSource(options_));
  session_->camera->SetActiveLayers(session_->active_layers);
}

void DemoParticipant::CheckLiveness() {
  if (environment_.scheduler.GetNow() - last_message_time_ > kSilenceTimeout) {
    return ScheduleReconnect("the node does not answer");
  }
  if (session_->connection) session_->signalling->SendPing();
}

// The session may be on the call stack, so the timer destroys it.
void DemoParticipant::ScheduleReconnect(std::string_view reason) {
  if (IsConnected()) spdlog::warn("participant index={} reconnects: {}", options_.index, reason);
  guard_.CancelCallbacks();
  if (session_) session_->signalling->IgnoreEvents();
  liveness_timer_.Stop();
  reconnect_timer_.StartAfter(kReconnectDelay);
}

}  // namespace ronde::tools
