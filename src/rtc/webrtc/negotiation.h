#pragma once

#include <set>

#include "base/io/scheduler.h"
#include "rtc/sdp/session_description.h"
#include "rtc/webrtc/dtls_transport.h"

namespace ronde {

// What a PeerConnection needs from the offer and the answer, apart from ICE.
struct NegotiatedSession {
  RtpParameters rtp_parameters;
  DtlsRole dtls_role = DtlsRole::kServer;
  CertificateFingerprint remote_fingerprint;
  // False if the peer receives video and sends no transport-wide feedback on it.
  bool has_transport_feedback = true;
  // For a client without a signalling connection, which only a DTLS alert tells of the session's end (RFC
  // 7675, section 5.2). The connection then keeps OpenSSL's state of the handshake.
  bool exchanges_close_alerts = false;
  // The connection sends no probe before `MediaConnection::StartEstimation`.
  bool is_standby = false;
};

// Returns the session of the answerer and sets the sections and the roles of `answer`.
NegotiatedSession NegotiateOffer(const SessionDescription& offer, SessionDescription& answer,
                                 Scheduler& scheduler);

// Returns the session of the endpoint that offered `offered_parameters`.
Result<NegotiatedSession> NegotiateAnswer(RtpParameters offered_parameters, const SessionDescription& answer);

// Gives each layer of a sent track an SSRC, and an RTX SSRC if all its formats have RTX. Adds them to
// `used_ssrcs`, whose values it avoids.
void AssignSsrcs(TrackParameters& track, std::set<uint32_t>& used_ssrcs, Scheduler& scheduler);

std::string GenerateCname(Scheduler& scheduler);

}  // namespace ronde
