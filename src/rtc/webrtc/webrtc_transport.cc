#include "rtc/webrtc/webrtc_transport.h"

#include "rtc/sdp/sdp_document.h"

namespace ronde {

Result<AnsweredOffer> WebRtcTransport::AnswerOffer(std::string_view offer_sdp, bool accepts_video_orientation,
                                                   bool follows_stereo_preference) const {
  Result<SessionDescription> offer = ParseSessionDescription(offer_sdp);
  if (!offer) return offer.GetError();
  if (offer->is_ice_lite) return MakeSdpError("the offer has a=ice-lite, but the client must run full ICE");
  for (MediaDescription& section : offer->sections) {
    if (!accepts_video_orientation && section.track && section.track->direction == TrackDirection::kSend)
      section.track->extension_ids.video_orientation = 0;
    if (follows_stereo_preference && section.prefers_stereo) section.track->formats.front().is_stereo = true;
  }
  SessionDescription answer{.ice_credentials = IceCredentials::Generate(),
                            .is_ice_lite = true,
                            .candidates = announced_addresses_,
                            .fingerprint = dtls_context_.GetFingerprint()};
  NegotiatedSession session = NegotiateOffer(*offer, answer, scheduler_);
  std::string answer_sdp = WriteSessionDescription(answer, session.rtp_parameters.cname);
  return AnsweredOffer{std::move(session), answer.ice_credentials, offer->ice_credentials,
                       std::move(answer_sdp)};
}

}  // namespace ronde
