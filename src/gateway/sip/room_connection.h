#pragma once

#include <map>

#include "gateway/sip/room_context.h"
#include "rtc/sip/sip_media_connection.h"

namespace ronde {

// The main loop's handle of a room's SipMediaConnection and sockets, which live in an RtpLoop. Its methods
// return true once the request is queued.
class RoomConnection final {
 public:
  using SrtpIndexes = std::map<SipStreamKind, std::map<uint32_t, uint64_t>>;

  // As in SipMediaConnection.
  struct Callbacks {
    std::function<void(const ReceivedFrame& frame)> on_frame;
    std::function<void(SipStreamKind)> on_keyframe_needed;
    std::function<void(SipStreamKind)> on_keyframe_requested;
    std::function<void()> on_estimate_changed;
    // A video frame could not be sent. The later ones are dropped too, until a keyframe.
    std::function<void(SipStreamKind)> on_frame_dropped;
    std::function<void(char key)> on_telephone_event;
  };

  struct Progress {
    Timestamp last_receive_time;
    SrtpIndexes srtp_indexes;
    PathStatistics path_statistics;  // Of the video, or else of the audio.
    std::map<SipStreamKind, SentSrtpStream> sent_streams;
    Timestamp poll_time;
  };

  // Nothing is sent without the node's lease: a standby may be sending already, and a room cannot tell two
  // streams apart by epoch.
  RoomConnection(const RoomContext& context, RtpChannel::Options options, Callbacks callbacks);
  ~RoomConnection();

  // Returns the RTP port of `kind`, and binds it and the RTCP port after it on first use.
  Result<uint16_t> BindPorts(SipStreamKind kind);
  // Call the result once the room has confirmed that it no longer uses the ports. It may outlive this object.
  std::function<void()> CreatePortReleaser() const;
  // Call it before `BindPorts`. The ports are then not quarantined, unless `RetainPorts` follows.
  void ReleaseFuturePorts() { retains_ports_ = false; }
  // Returns the change that RtpPortPool must have committed before a call's media uses the ports.
  uint64_t RetainPorts();
  void SetPeerAddresses(std::vector<SocketAddress> addresses);
  // Call `BindPorts` first for each stream. `restart` is required if the encoding changes.
  void Negotiate(const SipDescription& local, const SipDescription& remote,
                 std::optional<SipMediaConnection::Restart> restart);
  const SipDescription& GetRemoteDescription() const { return remote_; }
  void ContinueSrtpStreams(const SrtpIndexes& indexes);
  // Returns the state as of the previous call at the latest.
  const Progress& PollProgress();
  PathStatistics GetPathStatistics() const { return progress_.path_statistics; }
  // Sends no more RTP. `on_stopped` runs once the last packet has left.
  void StopSending(std::function<void()> on_stopped);
  bool IsStopped() const { return is_stopped_; }
  // See `RtpChannel::RebaseTimestamps`.
  void RebaseVideoTimestamps();
  // Call each second. While there is no mix, it sends a packet of silence, because an SBC ends a call without
  // RTP.
  void SendAudioKeepAlive();
  // Call for each packet of a prompt, in real time. Other audio is dropped meanwhile.
  void SendPromptPacket(const FramePointer& packet);
  Timestamp GetLastReceiveTime() const { return progress_.last_receive_time; }

  // As in SipMediaConnection. The parameters have no SSRCs.
  const RtpParameters& GetParameters() const { return parameters_; }
  bool SendFrame(int track_index, const FramePointer& frame, uint32_t rtp_timestamp,
                 std::optional<uint32_t> csrc);
  bool RequestKeyframe(SipStreamKind kind);
  void DiscardVideoHistory();
  const SipPathRates& GetPathRates() const { return path_rates_; }
  std::optional<DataRate> GetSignalledRate() const;
  void SetDesiredRate(DataRate rate);

 private:
  struct Link;

  // Replaces the addresses of `previous` by those of `remote_` in `RoomContext::connections_by_address`.
  void UpdateAddresses(const SipDescription& previous);
  void PostAddressSharing();

  const RoomContext& context_;
  RtpLoop& loop_;
  const Callbacks callbacks_;
  // Tasks refer to it by pointer: the last task to the loop closes it, and its reply frees it.
  std::shared_ptr<Link> link_;
  PerSipStream<uint16_t> rtp_ports_{};
  // Shared with the releasers, so that a port is released once: by then another room may have it.
  const std::shared_ptr<std::vector<uint16_t>> unreleased_ports_ = std::make_shared<std::vector<uint16_t>>();
  bool retains_ports_ = true;
  SipDescription remote_;
  RtpParameters parameters_;
  // Replies from an earlier RTP session are ignored.
  uint32_t session_number_ = 0;
  SipPathRates path_rates_;
  std::optional<DataRate> desired_rate_;
  Progress progress_;
  Timestamp last_audio_time_;
  uint32_t last_audio_timestamp_ = 0;
  Timestamp prompt_end_time_;
  bool is_stopped_ = false;
};

}  // namespace ronde
