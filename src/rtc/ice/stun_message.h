#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "base/io/socket_address.h"

namespace ronde {

enum class StunType : uint16_t { kBindingRequest = 0x0001, kBindingResponse = 0x0101 };

using StunTransactionId = std::array<uint8_t, 12>;

// The parts of a STUN message (RFC 8489) that ICE uses, as views into a datagram.
struct StunMessage {
  // Returns nothing if the message is malformed, has a wrong FINGERPRINT or has no MESSAGE-INTEGRITY.
  // Skips unknown attributes, and those that MESSAGE-INTEGRITY does not cover.
  static std::optional<StunMessage> Parse(ByteView datagram);

  bool VerifyIntegrity(std::string_view password) const;

  StunType type{};  // May be any other value too.
  StunTransactionId transaction_id{};
  // USERNAME is "<recipient_ufrag>:<sender_ufrag>".
  std::string_view recipient_ufrag;
  std::string_view sender_ufrag;
  bool has_use_candidate = false;
  ByteView signed_bytes;  // The message up to MESSAGE-INTEGRITY.
  ByteView integrity;
};

// A connectivity check (RFC 8445, section 7.2.2).
struct StunBindingRequest {
  StunTransactionId transaction_id{};
  std::string_view username;
  uint64_t tie_breaker = 0;
  bool has_use_candidate = false;
  bool is_controlling = true;
};

Bytes WriteBindingRequest(const StunBindingRequest& request, std::string_view password);
Bytes WriteBindingResponse(const StunTransactionId& transaction_id, const SocketAddress& mapped_address,
                           std::string_view password);

}  // namespace ronde
