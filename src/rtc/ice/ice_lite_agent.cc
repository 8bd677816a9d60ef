#include "rtc/ice/ice_lite_agent.h"

namespace ronde {

IceLiteAgent::IceLiteAgent(DatagramSocket& socket, IceCredentials local_credentials, std::string remote_ufrag,
                           Callbacks callbacks)
    : socket_(socket),
      local_credentials_(std::move(local_credentials)),
      remote_ufrag_(std::move(remote_ufrag)),
      callbacks_(std::move(callbacks)) {}

IceLiteAgent::~IceLiteAgent() {
  for (const SocketAddress& address : addresses_) callbacks_.on_address_released(address);
}

bool IceLiteAgent::HandleMessage(const StunMessage& message, const SocketAddress& source, Timestamp /*now*/) {
  if (message.type != StunType::kBindingRequest || message.recipient_ufrag != local_credentials_.ufrag ||
      message.sender_ufrag != remote_ufrag_ || !message.VerifyIntegrity(local_credentials_.password)) {
    return false;
  }
  if (message.has_use_candidate || !GetSelectedAddress()) SelectAddress(source);
  ValidateAddress(source);
  socket_.SendDatagram(source,
                       WriteBindingResponse(message.transaction_id, source, local_credentials_.password));
  return true;
}

void IceLiteAgent::ValidateAddress(const SocketAddress& address) {
  std::erase(addresses_, address);
  if (addresses_.size() == kMaxAddressCount) {
    const auto oldest = addresses_.begin() + (addresses_.front() == GetSelectedAddress() ? 1 : 0);
    callbacks_.on_address_released(*oldest);
    addresses_.erase(oldest);
  }
  addresses_.push_back(address);
  callbacks_.on_address_validated(address);
}

}  // namespace ronde
