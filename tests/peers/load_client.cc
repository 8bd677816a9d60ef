#include "load_client.h"

#include <spdlog/spdlog.h>

#include "media/model/audio_packet.h"
#include "platform/event_loop.h"
#include "rtc/rtp/rtp_time.h"
#include "tools/loadgen/speech_payload.h"

namespace ronde::tools {
namespace {

constexpr TimeDelta kConnectTimeout = 10s;
// Exceeds a frame interval, so that the senders' phases are uniform.
constexpr TimeDelta kMaxStartDelay = 100ms;
constexpr size_t kAudioPayloadSize = 80;
// Opus: SILK wideband, one frame of 20 ms (RFC 6716, section 3.1).
constexpr uint8_t kOpusTocByte = 9 << 3;
// The part of a VP8 frame in one packet: the payload without the descriptor and the space for RTX.
constexpr size_t kMaxFragmentSize = RtpSession::kMaxPayloadSize - 8;

[[noreturn]] void ExitWithError(std::string_view message) {
  fmt::print(stderr, "client failed: {}\n", message);
  std::_Exit(1);
}

template <typename T>
T TakeValue(Result<T> result) {
  if (!result) ExitWithError(result.GetError().message);
  return *std::move(result);
}

// Sends each datagram by itself, as a browser does. A GSO message would reach the server as one buffer.
class UnsegmentedSocket final : public DatagramSocket {
 public:
  UnsegmentedSocket(Scheduler& scheduler, std::unique_ptr<DatagramSocket> socket)
      : socket_(std::move(socket)), timer_(scheduler, [this] { SendSegments(); }) {}

  SocketAddress GetLocalAddress() const override { return socket_->GetLocalAddress(); }
  void SetReceiver(Receiver receiver) override { socket_->SetReceiver(std::move(receiver)); }
  MutableByteView QueueMessage(const SocketAddress& destination, size_t size, size_t segment_size) override {
    SendSegments();
    destination_ = destination;
    segment_size_ = segment_size;
    message_.resize(size);
    timer_.StartAfter({});
    return message_;
  }

 private:
  void SendSegments() {
    for (size_t offset = 0; offset < message_.size(); offset += segment_size_) {
      socket_->SendDatagram(destination_, ByteView(message_).subspan(
                                              offset, std::min(segment_size_, message_.size() - offset)));
    }
    message_.clear();
  }

  std::unique_ptr<DatagramSocket> socket_;
  SocketAddress destination_;
  Bytes message_;
  size_t segment_size_ = 0;
  Timer timer_;
};

// The camera comes first, and then the microphone.
std::vector<OfferedTrack> ListTracks(const LoadMember& member) {
  std::vector<OfferedTrack> tracks;
  if (member.camera) tracks.push_back({MediaKind::kVideo, TrackDirection::kSend, {Codec::kVp8}});
  if (member.has_microphone) tracks.push_back({MediaKind::kAudio, TrackDirection::kSend, {Codec::kOpus}});
  tracks.insert(tracks.end(), member.video_slot_count,
                {MediaKind::kVideo, TrackDirection::kReceive, {member.is_room ? Codec::kH264 : Codec::kVp8}});
  tracks.insert(tracks.end(), member.audio_slot_count,
                {MediaKind::kAudio, TrackDirection::kReceive, {Codec::kOpus}});
  return tracks;
}

size_t CountPackets(const Frame& frame) {
  return (frame.payload.size() + kMaxFragmentSize - 1) / kMaxFragmentSize;
}

}  // namespace

LoadClient::LoadClient(const Environment& environment, const SocketAddress& server, LoadMember member)
    : environment_(environment),
      member_(std::move(member)),
      offer_(environment.scheduler, environment.dtls_context, ListTracks(member_)),
      start_timer_(environment.scheduler,
                   [this] {
                     if (!environment_.schedule.is_sending) return start_timer_.StartAfter(kMaxStartDelay);
                     if (video_) video_timer_.StartPeriodic(TimeDelta(1s) / member_.camera->frame_rate);
                     if (member_.has_microphone) audio_timer_.StartPeriodic(kAudioPacketDuration);
                   }),
      video_timer_(environment.scheduler, [this] { SendVideoFrame(); }),
      audio_timer_(environment.scheduler, [this] { SendAudioPacket(); }) {
  if (member_.camera) video_.emplace(Codec::kVp8, *member_.camera, member_.seed);
  if (member_.footage != nullptr) footage_.emplace(Codec::kVp8, *member_.camera, *member_.footage);
  start_timer_.StartAfter(TimeDelta(environment.scheduler.GenerateRandom() % kMaxStartDelay.count()));
  environment.network.ConnectWebSocket(
      server, "/v1/signal", kConnectTimeout,
      [this](Result<std::unique_ptr<WebSocket>> web_socket) { SendJoin(TakeValue(std::move(web_socket))); });
}

void LoadClient::SendJoin(std::unique_ptr<WebSocket> web_socket) {
  // Ronde ignores `call_id` and `call_size`. The other servers answer once the whole call has joined.
  JoinMessage join{.token = member_.token,
                   .sdp = offer_.GetSdp(),
                   .other_fields = {{"call_id", member_.call_id}, {"call_size", member_.call_size}}};
  if (member_.is_room) join.layout = "composite";
  if (member_.camera) join.sources.push_back({SourceKind::kCamera, 0, {*member_.camera}});
  if (member_.has_microphone) join.sources.push_back({SourceKind::kMicrophone, member_.camera ? 1 : 0});
  signalling_.emplace(
      std::move(web_socket), join,
      SignallingConnection::Callbacks{.on_joined = [this](const auto& joined) { AcceptAnswer(joined.sdp); },
                                      .on_error = [](const auto& error) { ExitWithError(error.message); },
                                      .on_failed = ExitWithError});
}

void LoadClient::AcceptAnswer(std::string_view sdp) {
  socket_ = std::make_unique<UnsegmentedSocket>(environment_.scheduler,
                                                TakeValue(environment_.network.CreateDatagramSocket()));
  connection_ = TakeValue(offer_.AcceptAnswer(
      sdp, *socket_, environment_.counters, {},
      {.on_connected = [this] { ++environment_.schedule.connected_count; },
       .on_closed = [](const Error& cause) { ExitWithError(cause.message); },
       .on_frame = [this](const ReceivedFrame& received) { CountFrame(received); },
       .on_keyframe_needed = [this](
                                 int track_index,
                                 int layer_index) { connection_->RequestKeyframe(track_index, layer_index); },
       .on_keyframe_requested = [this](int, int) { needs_keyframe_ = true; }}));
}

void LoadClient::SendVideoFrame() {
  const Timestamp now = ReadMonotonicClock();
  const FrameStamp stamp{.source = {ParticipantId{1}, SourceKind::kCamera},
                         .capture_time = now.time_since_epoch()};
  const bool is_keyframe = std::exchange(needs_keyframe_, false);
  SendFrame(
      0, footage_ ? footage_->GenerateFrame(stamp, is_keyframe) : video_->GenerateFrame(stamp, is_keyframe),
      now, ConvertToRtpTicks(stamp.capture_time, GetRtpClockRate(Codec::kVp8)));
}

void LoadClient::SendAudioPacket() {
  const Timestamp now = ReadMonotonicClock();
  Frame packet{
      .codec = Codec::kOpus, .audio_level = kSpeechLevel, .payload = Bytes(kAudioPayloadSize, kOpusTocByte)};
  StoreBigEndian<uint64_t>(&packet.payload[1], now.time_since_epoch().count());
  audio_time_ += kAudioPacketDuration;
  SendFrame(member_.camera ? 1 : 0, std::move(packet), now,
            ConvertToRtpTicks(audio_time_, GetRtpClockRate(Codec::kOpus)));
}

void LoadClient::SendFrame(int track_index, Frame frame, Timestamp send_time, uint32_t rtp_timestamp) {
  const int receiver_count = member_.call_size - (member_.has_room && frame.codec != Codec::kOpus ? 2 : 1);
  if (environment_.schedule.IsMeasured(send_time))
    environment_.totals.expected_packet_count += CountPackets(frame) * receiver_count;
  connection_->SendFrame(track_index, 0, std::make_shared<const Frame>(std::move(frame)), rtp_timestamp);
}

void LoadClient::CountFrame(const ReceivedFrame& received) {
  const Frame& frame = *received.frame;
  const bool is_audio = frame.codec == Codec::kOpus;
  if (member_.is_room && !is_audio) {
    if (!environment_.schedule.IsMeasured(received.arrival_time)) return;
    ++environment_.totals.composite_frame_count;
    environment_.totals.composite_byte_count += frame.payload.size();
    return;
  }
  if (is_audio && frame.payload.size() != kAudioPayloadSize) return;
  const Timestamp send_time(is_audio ? TimeDelta(LoadBigEndian<uint64_t>(&frame.payload[1]))
                                     : TakeValue(ReadFrameStamp(frame.codec, frame.payload)).capture_time);
  if (!environment_.schedule.IsMeasured(send_time)) return;
  environment_.totals.received_packet_count += CountPackets(frame);
  if (!is_audio) environment_.totals.frame_delays.push_back(received.arrival_time - send_time);
}

}  // namespace ronde::tools
