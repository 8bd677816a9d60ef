#pragma once

#include "gateway/sip/room_participant.h"
#include "media/stamp/synthetic_video_stream.h"
#include "rtc/sip/sip_dialog.h"
#include "rtc/sip/sip_endpoint.h"
#include "rtc/sip/sip_media_connection.h"
#include "tools/simulator/simulated_cluster.h"

namespace ronde::tools {

// A room system that a test drives message by message. Its SDP is the test's text, in which {ip}, {audio},
// {video} and {slides} stand for its address and RTP ports. RTCP uses the next ports.
class ScriptedRoom {
 public:
  static constexpr uint16_t kSipPort = 5060;
  static constexpr uint16_t kAudioPort = 6000;
  static constexpr uint16_t kVideoPort = 6002;
  static constexpr uint16_t kSlidesPort = 6004;

  ScriptedRoom(simulation::SimulatedWorld& world, SimulatedCluster& cluster, std::string sdp_template);

  // Starts a new dialog, with the call's PIN.
  SipMessage CreateInvite(int node_index, const CallId& call_id);
  // Returns the final response. `edit_invite` may change the INVITE.
  SipMessage Dial(int node_index, const CallId& call_id,
                  const std::function<void(SipMessage&)>& edit_invite = {});
  SipMessage CreateRequest(std::string_view method);
  SipMessage SendRequest(SipMessage request);
  // A node's call rings until this. `edit_response` may change the response.
  void RespondToCall(int status, const std::function<void(SipMessage&)>& edit_response = {});
  // Replaces the room's SDP, and offers it.
  SipMessage SendOffer(std::string sdp_template);
  // Replaces the SDP with which the room answers.
  void SetSdp(std::string sdp_template) { sdp_template_ = std::move(sdp_template); }
  // Sends 30 frames/s, with keyframes only on request.
  void StartCamera();
  // The same on the second video stream, while it is negotiated.
  void StartSlides();
  // Sends a tone in the first negotiated audio format, which must be G.711.
  void StartMicrophone();
  void StopMicrophone() { microphone_timer_.reset(); }
  // Sends an INVITE without an offer in the current dialog, and the answer in the ACK. Returns the 200.
  SipMessage SendInviteWithoutOffer(SipMessage invite, std::string answer_template);
  size_t CountAudiblePackets() const;
  std::string FormatSdp() const;
  size_t CountRequests(std::string_view method) const;
  size_t CountKeyframes() const;

  simulation::SimulatedHost& host;
  Counters counters;
  const std::unique_ptr<DatagramSocket> sip_socket;
  PerSipStream<RtpSockets> sockets;
  SipEndpoint endpoint;
  SipDialog dialog;
  SipMediaConnection connection;
  std::vector<SipMessage> requests;   // From the nodes, without ACKs.
  std::vector<ReceivedFrame> frames;  // Without `slides_frames`.
  std::vector<ReceivedFrame> slides_frames;
  std::string node_sdp;  // The latest one.
  size_t ack_count = 0;
  int reinvite_status = 200;
  // If it is not zero, a re-INVITE with a shorter Session-Expires gets a 422.
  uint32_t min_session_seconds = 0;
  // If set, it returns the status for each request.
  std::function<int(const SipMessage&)> select_status;
  // If set, it may change the response to each request in a dialog.
  std::function<void(const SipMessage& request, SipMessage& response)> edit_dialog_response;
  // If set, requests from other IP addresses are dropped, as by a stateful firewall.
  std::optional<SocketAddress> admitted_node;
  bool ignores_cancel = false;
  bool ignores_keyframe_requests = false;
  bool requests_keyframes = false;  // After a loss.

 private:
  struct VideoSender {
    SyntheticVideoStream stream;
    bool is_keyframe_requested = false;
    uint32_t rtp_timestamp = 0;
    std::optional<Timer> timer;
  };

  void StartVideo(VideoSender& sender, SourceKind kind, int track_index);
  void HandleRequest(const SipMessage& request, const SipPeer& peer);
  void ApplyDescription(const SipMessage& message);

  simulation::SimulatedWorld& world_;
  const ClusterEndpoints& endpoints_;
  std::string sdp_template_;
  std::optional<std::pair<SipMessage, SipPeer>> incoming_call_;
  VideoSender camera_{{Codec::kH264, kRoomCameraFormat, 1}};
  VideoSender slides_{{Codec::kH264, kRoomSlidesFormat, 2}};
  std::optional<Timer> microphone_timer_;
};

}  // namespace ronde::tools
