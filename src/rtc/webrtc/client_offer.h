#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "rtc/ice/ice_credentials.h"
#include "rtc/webrtc/dtls_context.h"
#include "rtc/webrtc/peer_connection.h"

namespace ronde {

struct OfferedTrack {
  MediaKind kind = MediaKind::kVideo;
  TrackDirection direction = TrackDirection::kSend;
  std::vector<Codec> codecs;      // Not empty; most preferred first.
  std::vector<std::string> rids;  // The simulcast layers of a sent video track. Empty for one layer.
};

// The client's half of a negotiation with a WebRtcServer. Track i has the MID "i" and the track index i.
class ClientOffer {
 public:
  // `scheduler` and `dtls_context` must outlive the offer and its connection.
  ClientOffer(Scheduler& scheduler, const DtlsContext& dtls_context, const std::vector<OfferedTrack>& tracks);

  std::string GetSdp() const;

  // Starts to connect, and sets the receiver of `socket` until the connection is destroyed. `socket` and
  // `counters` must outlive the connection; the offer need not. Fails if the answer rejects a track. No
  // callback runs during this call.
  Result<std::unique_ptr<PeerConnection>> AcceptAnswer(std::string_view answer_sdp, DatagramSocket& socket,
                                                       Counters& counters,
                                                       const PeerConnectionOptions& options,
                                                       PeerConnectionCallbacks callbacks) const;

 private:
  Scheduler& scheduler_;
  const DtlsContext& dtls_context_;
  IceCredentials credentials_;
  RtpParameters parameters_;
};

}  // namespace ronde
