#pragma once

#include <list>
#include <optional>

#include "rtc/webrtc/client_offer.h"
#include "tools/loadgen/audio_sender.h"
#include "tools/loadgen/client_environment.h"
#include "tools/loadgen/video_sender.h"
#include "tools/signalling_client/join_message.h"

namespace ronde::tools {

// The tracks of one client and the senders behind them. They are the same on each of its connections.
class ClientMedia {
 public:
  ClientMedia(const ClientEnvironment& environment, ClientIndex client_index, ClientHistory& history,
              bool uses_sip = false);

  const std::vector<OfferedTrack>& GetTracks() const { return tracks_; }
  // The `sources` of a `join` message.
  const std::vector<DeclaredSource>& GetSourceDeclarations() const { return source_declarations_; }

  void StartSending(MediaConnection& connection, ParticipantId participant_id);
  void StopSending();
  // Call before `StartSending` on a standby.
  void PauseUpperLayers();
  bool HasVideoSource() const { return !video_senders_.empty(); }
  void SetSenderConditions(const SenderConditions& conditions);
  void SetH264Requested(bool is_requested);
  void SetActiveLayers(SourceKind kind, const std::vector<bool>& active_layers);
  void HandleKeyframeRequest(int track_index, int layer_index);
  void ObserveSentDatagram(ByteView datagram);

 private:
  void AddMicrophone(const ClientEnvironment& environment, ClientIndex client_index, ClientHistory& history);
  void AddVideoSource(const ClientEnvironment& environment, ClientIndex client_index, ClientHistory& history,
                      VideoSender::Config config);

  std::vector<OfferedTrack> tracks_;
  std::vector<DeclaredSource> source_declarations_;
  std::optional<AudioSender> audio_sender_;
  std::list<VideoSender> video_senders_;
};

}  // namespace ronde::tools
