#include "tools/demo/demo_participant.h"

#include <spdlog/spdlog.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value_to.hpp>

#include "media/video_codec/test_pattern.h"
#include "tools/loadgen/json_fields.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;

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
  if (session_) session_->web_socket->SendMessage(R"({"type":"leave"})");
  session_.reset();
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
  session_->web_socket = std::move(web_socket);
  session_->web_socket->SetCallbacks(
      {.on_message = guard_.Bind([this](std::string_view text) {
         const Status status = ReadJson(text, std::bind_front(&DemoParticipant::HandleMessage, this));
         if (!status) ScheduleReconnect(status.GetError().message);
       }),
       .on_close = guard_.Bind([this] { ScheduleReconnect("the WebSocket closed"); })});

  std::vector<OfferedTrack> tracks;
  json::array sources;
  if (IsPublisher()) {
    tracks = {{MediaKind::kAudio, TrackDirection::kSend, {Codec::kOpus}},
              {MediaKind::kVideo, TrackDirection::kSend, {Codec::kVp8}, DemoCamera::ListRids()}};
    sources.push_back({{"kind", "microphone"}, {"mid", std::to_string(kMicrophoneTrack)}, {"enabled", true}});
    sources.push_back({{"kind", "camera"},
                       {"mid", std::to_string(kCameraTrack)},
                       {"enabled", true},
                       {"layers", DemoCamera::DescribeLayers()}});
  }
  if (options_.on_composite_frame)
    tracks.push_back({MediaKind::kVideo, TrackDirection::kReceive, {Codec::kH264}});
  session_->offer.emplace(environment_.scheduler, environment_.dtls_context, tracks);

  json::object join = {
      {"type", "join"}, {"version", 1}, {"sdp", session_->offer->GetSdp()}, {"sources", sources}};
  join["view"].emplace_object()["layout"] = options_.on_composite_frame ? "composite" : "grid";
  ++generation_;
  if (resume_token_.empty()) {
    join["token"] = options_.token;
  } else {
    join["resume"] = {{"token", resume_token_}, {"generation", generation_}, {"positions", json::array()}};
  }
  session_->web_socket->SendMessage(json::serialize(join));
  last_message_time_ = environment_.scheduler.GetNow();
  liveness_timer_.StartPeriodic(kPingInterval);
}

void DemoParticipant::HandleMessage(const json::value& message) {
  last_message_time_ = environment_.scheduler.GetNow();
  const std::string type = GetString(message, "type");
  if (type == "joined" || type == "resume_token") resume_token_ = GetString(message, "resume_token");
  if (type == "joined") {
    AcceptAnswer(GetString(message, "sdp"));
  } else if (type == "layers") {
    session_->active_layers = json::value_to<std::vector<bool>>(message.at("active"));
    if (session_->camera) session_->camera->SetActiveLayers(session_->active_layers);
  } else if (type == "reconnect" || (type == "error" && GetString(message, "code") == "unavailable")) {
    ScheduleReconnect("the node is unavailable");
  } else if (type == "error") {
    const Error cause{ErrorCode::kPermissionDenied,
                      fmt::format("the node answered code={}: {}", GetString(message, "code"),
                                  GetString(message, "message"))};
    Leave();
    options_.on_rejected(cause);
  }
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
  if (session_->connection) session_->web_socket->SendMessage(R"({"type":"ping"})");
}

// The session may be on the call stack, so the timer destroys it.
void DemoParticipant::ScheduleReconnect(std::string_view reason) {
  if (IsConnected()) spdlog::warn("participant index={} reconnects: {}", options_.index, reason);
  guard_.CancelCallbacks();
  liveness_timer_.Stop();
  reconnect_timer_.StartAfter(kReconnectDelay);
}

}  // namespace ronde::tools
