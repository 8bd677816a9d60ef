#pragma once

#include <atomic>
#include <vector>

#include "base/io/client_network.h"
#include "base/io/timer.h"
#include "media/stamp/synthetic_video_stream.h"
#include "rtc/webrtc/client_offer.h"
#include "tools/loadgen/footage.h"
#include "tools/signalling_client/signalling_connection.h"

namespace ronde::tools {

// One member of a call. It subscribes to every other member's camera and microphone.
struct LoadMember {
  CallId call_id;
  int call_size = 0;
  std::string token;
  uint64_t seed = 0;  // Of the frame sizes.
  std::optional<VideoFormat> camera;
  bool has_microphone = false;
  int video_slot_count = 0;
  int audio_slot_count = 0;
  const EncodedClip* footage = nullptr;  // Replaces the camera's synthetic frames.
  // A room receives one H.264 composite instead of the cameras. A call has at most one.
  bool is_room = false;
  bool has_room = false;
};

// Shared by all client threads. Media counts if it was sent between `start_time` and `end_time`.
struct LoadSchedule {
  std::atomic<size_t> connected_count = 0;
  std::atomic<bool> is_sending = false;
  std::atomic<Timestamp> start_time = Timestamp::max();
  std::atomic<Timestamp> end_time = Timestamp::max();

  bool IsMeasured(Timestamp send_time) const {
    return send_time >= start_time.load() && send_time < end_time.load();
  }
};

// Of one thread. A frame's packets count once the frame is complete and its checksum is right.
struct LoadTotals {
  uint64_t expected_packet_count = 0;
  uint64_t received_packet_count = 0;
  uint64_t composite_frame_count = 0;
  uint64_t composite_byte_count = 0;
  std::vector<TimeDelta> frame_delays;
};

// A client that behaves the same towards each compared server: it joins as docs/integrate/protocol.md
// describes, and uses ICE, DTLS, SRTP, NACK, reports and whatever feedback the answer accepts. It exits the
// process on failure.
class LoadClient {
 public:
  // The referenced objects outlive the client.
  struct Environment {
    Scheduler& scheduler;
    ClientNetwork& network;
    const DtlsContext& dtls_context;
    Counters& counters;
    LoadSchedule& schedule;
    LoadTotals& totals;
  };

  LoadClient(const Environment& environment, const SocketAddress& server, LoadMember member);

 private:
  void SendJoin(std::unique_ptr<WebSocket> web_socket);
  void AcceptAnswer(std::string_view sdp);
  void SendVideoFrame();
  void SendAudioPacket();
  void SendFrame(int track_index, Frame frame, Timestamp send_time, uint32_t rtp_timestamp);
  void CountFrame(const ReceivedFrame& received);

  const Environment environment_;
  const LoadMember member_;
  const ClientOffer offer_;
  std::optional<SignallingConnection> signalling_;
  std::unique_ptr<DatagramSocket> socket_;
  std::unique_ptr<PeerConnection> connection_;
  std::optional<SyntheticVideoStream> video_;
  std::optional<FootageStream> footage_;
  bool needs_keyframe_ = false;
  TimeDelta audio_time_{};
  Timer start_timer_;
  Timer video_timer_;
  Timer audio_timer_;
};

}  // namespace ronde::tools
