#include "rtc/sip/digest_client.h"

#include "rtc/sdp/sdp_document.h"

namespace ronde {

Status DigestClient::AddChallenge(const SipMessage& response, const SocketAddress& peer) {
  Result<DigestParameters> parameters = policy_.SelectChallenge(response, peer);
  if (!parameters) return parameters.GetError();
  Challenge& challenge = challenges_[response.status == 407 ? "Proxy-Authorization" : "Authorization"];
  // After a higher count, the peer has accepted the password, and its nonce may be valid only once.
  if (challenge.nonce_count == 1 && !EqualsIgnoringCase((*parameters)["stale"], "true"))
    return Error{ErrorCode::kPermissionDenied, "the peer has refused sip_dial_username and its password"};
  challenge = {*std::move(parameters)};
  return kOk;
}

void DigestClient::AuthorizeRequest(SipMessage& request) {
  RemoveCredentials(request);
  for (auto& [header, challenge] : challenges_) {
    request.AddHeader(header, CreateDigestResponse(request, challenge.parameters, policy_.credentials,
                                                   ++challenge.nonce_count));
  }
}

void RemoveCredentials(SipMessage& request) {
  std::erase_if(request.extra_headers,
                [](const auto& header) { return header.first.ends_with("Authorization"); });
}

}  // namespace ronde
