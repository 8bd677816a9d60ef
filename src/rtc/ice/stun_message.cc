#include "rtc/ice/stun_message.h"

#include <algorithm>
#include <boost/crc.hpp>

#include "base/crypto/hmac.h"
#include "base/identifiers.h"

namespace ronde {
namespace {

// Header, followed by attributes that are padded to 4 bytes:
//   0      2        4              8                20
//   | type | length | magic cookie | transaction ID | type | length | value | ...
constexpr size_t kHeaderSize = 20;
constexpr size_t kLengthOffset = 2;
constexpr size_t kCookieOffset = 4;
constexpr size_t kAttributeHeaderSize = 4;
constexpr size_t kIntegritySize = 20;
constexpr uint32_t kMagicCookie = 0x2112A442;

enum class Attribute : uint16_t {
  kUsername = 0x0006,
  kMessageIntegrity = 0x0008,
  kXorMappedAddress = 0x0020,
  kPriority = 0x0024,
  kUseCandidate = 0x0025,
  kFingerprint = 0x8028,
  kIceControlled = 0x8029,
  kIceControlling = 0x802A,
};

// Of a peer-reflexive candidate of component 1 (RFC 8445, section 5.1.2.1).
constexpr uint32_t kPeerReflexivePriority = (110U << 24) | (65'535U << 8) | 255U;

size_t GetPaddingSize(size_t value_size) { return (4 - value_size % 4) % 4; }

uint32_t ComputeStunFingerprint(ByteView preceding_bytes) {
  boost::crc_32_type crc;
  crc.process_bytes(preceding_bytes.data(), preceding_bytes.size());
  return crc.checksum() ^ 0x5354554EU;
}

// Both trailing attributes cover a header whose length already includes them.
void SetLengthForNextAttribute(Bytes& message, size_t value_size) {
  StoreBigEndian<uint16_t>(&message[kLengthOffset],
                           message.size() + kAttributeHeaderSize + value_size - kHeaderSize);
}

void AppendAttribute(Bytes& message, Attribute attribute, ByteView value) {
  AppendBigEndian<uint16_t>(message, ToInteger(attribute));
  AppendBigEndian<uint16_t>(message, value.size());
  AppendBytes(message, value);
  message.resize(message.size() + GetPaddingSize(value.size()));
}

template <std::integral T>
void AppendIntegerAttribute(Bytes& message, Attribute attribute, T value) {
  std::array<uint8_t, sizeof(T)> bytes{};
  StoreBigEndian(bytes.data(), value);
  AppendAttribute(message, attribute, bytes);
}

Bytes StartMessage(StunType type, const StunTransactionId& transaction_id) {
  Bytes message;
  message.reserve(128);
  AppendBigEndian<uint16_t>(message, ToInteger(type));
  AppendBigEndian<uint16_t>(message, 0);
  AppendBigEndian(message, kMagicCookie);
  AppendBytes(message, transaction_id);
  return message;
}

void FinishMessage(Bytes& message, std::string_view password) {
  SetLengthForNextAttribute(message, kIntegritySize);
  AppendAttribute(message, Attribute::kMessageIntegrity, ComputeHmacSha1(AsBytes(password), message));
  SetLengthForNextAttribute(message, sizeof(uint32_t));
  AppendIntegerAttribute(message, Attribute::kFingerprint, ComputeStunFingerprint(message));
}

}  // namespace

std::optional<StunMessage> StunMessage::Parse(ByteView datagram) {
  ByteReader reader(datagram);
  StunMessage message;
  message.type = StunType{reader.ReadInteger<uint16_t>()};
  const size_t length = reader.ReadInteger<uint16_t>();
  if (reader.ReadInteger<uint32_t>() != kMagicCookie || datagram.size() != kHeaderSize + length) {
    return std::nullopt;
  }
  std::ranges::copy(reader.ReadBytes(message.transaction_id.size()), message.transaction_id.begin());

  while (!reader.GetRemaining().empty()) {
    const ByteView preceding_bytes = datagram.first(datagram.size() - reader.GetRemaining().size());
    const Attribute attribute{reader.ReadInteger<uint16_t>()};
    const ByteView value = reader.ReadBytes(reader.ReadInteger<uint16_t>());
    reader.ReadBytes(GetPaddingSize(value.size()));
    if (reader.HasFailed()) return std::nullopt;

    if (attribute == Attribute::kFingerprint) {
      if (ByteReader(value).ReadInteger<uint32_t>() != ComputeStunFingerprint(preceding_bytes)) {
        return std::nullopt;
      }
    } else if (!message.signed_bytes.empty()) {
      continue;
    } else if (attribute == Attribute::kMessageIntegrity) {
      message.signed_bytes = preceding_bytes;
      message.integrity = value;
    } else if (attribute == Attribute::kUseCandidate) {
      message.has_use_candidate = true;
    } else if (attribute == Attribute::kUsername) {
      const std::string_view username = AsText(value);
      const size_t separator = username.find(':');
      message.recipient_ufrag = username.substr(0, separator);
      if (separator != std::string_view::npos) message.sender_ufrag = username.substr(separator + 1);
    }
  }
  if (message.integrity.size() != kIntegritySize) return std::nullopt;
  return message;
}

bool StunMessage::VerifyIntegrity(std::string_view password) const {
  Bytes message(signed_bytes.begin(), signed_bytes.end());
  SetLengthForNextAttribute(message, kIntegritySize);
  return AreEqualInConstantTime(ComputeHmacSha1(AsBytes(password), message), integrity);
}

Bytes WriteBindingRequest(const StunBindingRequest& request, std::string_view password) {
  Bytes message = StartMessage(StunType::kBindingRequest, request.transaction_id);
  AppendAttribute(message, Attribute::kUsername, AsBytes(request.username));
  AppendIntegerAttribute(message, Attribute::kPriority, kPeerReflexivePriority);
  AppendIntegerAttribute(message,
                         request.is_controlling ? Attribute::kIceControlling : Attribute::kIceControlled,
                         request.tie_breaker);
  if (request.has_use_candidate) AppendAttribute(message, Attribute::kUseCandidate, {});
  FinishMessage(message, password);
  return message;
}

Bytes WriteBindingResponse(const StunTransactionId& transaction_id, const SocketAddress& mapped_address,
                           std::string_view password) {
  Bytes message = StartMessage(StunType::kBindingResponse, transaction_id);
  // RFC 8489, section 14.2: the address is masked with the magic cookie and the transaction ID.
  const ByteView ip = ByteView(mapped_address.ip).last(mapped_address.IsIpv4() ? 4 : 16);
  Bytes value;
  AppendBigEndian<uint16_t>(value, mapped_address.IsIpv4() ? 1 : 2);
  AppendBigEndian<uint16_t>(value, mapped_address.port ^ (kMagicCookie >> 16));
  for (size_t index = 0; index < ip.size(); ++index)
    value.push_back(ip[index] ^ message[kCookieOffset + index]);
  AppendAttribute(message, Attribute::kXorMappedAddress, value);
  FinishMessage(message, password);
  return message;
}

}  // namespace ronde
