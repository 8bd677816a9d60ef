#include "cluster/transport/peer_session.h"

#include <algorithm>
#include <utility>

#include "base/crypto/hmac.h"
#include "base/crypto/secure_random.h"

namespace ronde {
namespace {

constexpr size_t kFixedHeaderSize = 24;
constexpr size_t kHandshakeSize = 16;
static_assert(kFixedHeaderSize + kHandshakeSize + AesGcm::kTagSize == PeerSession::kMaxOverhead);

// Zero means "none" on the wire.
uint64_t GenerateNonzeroId() { return GenerateSecureInteger() | 1; }

AesGcm DeriveKey(std::string_view cluster_key, uint64_t sender_id) {
  Bytes context;
  AppendBytes(context, AsBytes("ronde peer key"));
  AppendBigEndian(context, sender_id);
  const auto digest = ComputeHmacSha256(AsBytes(cluster_key), context);
  return AesGcm(ByteView(digest).first(AesGcm::kKeySize));
}

AesGcm::Nonce MakeNonce(uint64_t packet_number) {
  AesGcm::Nonce nonce{};
  StoreBigEndian(nonce.data(), packet_number);
  return nonce;
}

std::vector<AesGcm> DeriveAcceptedKeys(const KeyRing& cluster_key, uint64_t sender_id) {
  std::vector<AesGcm> keys;
  for (const std::string& key : cluster_key.GetAcceptedKeys()) keys.push_back(DeriveKey(key, sender_id));
  return keys;
}

// Moves the matching key to the front. A failure destroys `body`, so it is copied if there are several keys.
bool DecryptWithAnyKey(std::vector<AesGcm>& keys, const AesGcm::Nonce& nonce, ByteView header,
                       MutableByteView body) {
  if (keys.size() == 1) return keys.front().DecryptInPlace(nonce, header, body);
  const Bytes ciphertext(body.begin(), body.end());
  for (auto key = keys.begin(); key != keys.end(); ++key) {
    if (key->DecryptInPlace(nonce, header, body)) {
      std::rotate(keys.begin(), key, key + 1);
      return true;
    }
    std::ranges::copy(ciphertext, body.begin());
  }
  return false;
}

}  // namespace

PeerSession::PeerSession(KeyRing cluster_key, uint8_t version)
    : cluster_key_(std::move(cluster_key)),
      version_(version),
      key_version_(cluster_key_.GetVersion()),
      local_id_(GenerateNonzeroId()),
      challenge_(GenerateNonzeroId()) {}

// Packet numbers continue, so a key that becomes current again repeats no nonce.
void PeerSession::FollowKeyRotation() {
  if (std::exchange(key_version_, cluster_key_.GetVersion()) != cluster_key_.GetVersion()) ReleaseKeys();
}

void PeerSession::ReleaseKeys() {
  local_key_.reset();
  remote_keys_ = std::vector<AesGcm>();
}

size_t PeerSession::GetOverhead() const {
  return kFixedHeaderSize + (HasHandshake() ? kHandshakeSize : 0) + AesGcm::kTagSize;
}

void PeerSession::SealPacket(ByteView payload, MutableByteView packet) {
  FollowKeyRotation();
  const uint64_t packet_number = next_packet_number_++;
  packet[0] = version_;
  packet[1] = HasHandshake() ? 1 : 0;
  StoreBigEndian(&packet[2], local_id_);
  StoreBigEndian(&packet[10], remote_id_);
  StoreBigEndian<uint64_t, 6>(&packet[18], packet_number);
  if (HasHandshake()) {
    StoreBigEndian(&packet[24], challenge_);
    StoreBigEndian(&packet[32], remote_challenge_);
  }
  const size_t header_size = GetOverhead() - AesGcm::kTagSize;
  if (!local_key_) local_key_ = DeriveKey(cluster_key_.GetCurrentKey(), local_id_);
  local_key_->Encrypt(MakeNonce(packet_number), packet.first(header_size), {&payload, 1},
                      packet.subspan(header_size));
}

PeerSession::OpenedPacket PeerSession::OpenPacket(MutableByteView packet) {
  FollowKeyRotation();
  ByteReader reader(packet);
  const auto version = reader.ReadInteger<uint8_t>();
  const bool has_handshake = reader.ReadInteger<uint8_t>() != 0;
  const auto sender_id = reader.ReadInteger<uint64_t>();
  const auto receiver_id = reader.ReadInteger<uint64_t>();
  const auto packet_number = reader.ReadInteger<uint64_t, 6>();
  const uint64_t challenge = has_handshake ? reader.ReadInteger<uint64_t>() : 0;
  const uint64_t echo = has_handshake ? reader.ReadInteger<uint64_t>() : 0;
  if (reader.HasFailed() || version != version_ || sender_id == 0 || sender_id == local_id_) return {};

  const size_t header_size = packet.size() - reader.GetRemaining().size();
  const MutableByteView body = packet.subspan(header_size);
  const bool is_sender_new = sender_id != remote_id_;
  std::vector<AesGcm> new_keys;
  std::vector<AesGcm>& keys = is_sender_new ? new_keys : remote_keys_;
  if (keys.empty()) keys = DeriveAcceptedKeys(cluster_key_, sender_id);
  if (!DecryptWithAnyKey(keys, MakeNonce(packet_number), packet.first(header_size), body)) {
    return {};
  }
  if (!is_sender_new && !AcceptPacketNumber(packet_number)) return {.outcome = Outcome::kReplayed};

  OpenedPacket opened{.outcome = Outcome::kAuthentic, .packet_number = packet_number};
  if (has_handshake) remote_challenge_ = challenge;
  if (is_sender_new) {
    if (echo != challenge_) {
      is_reply_requested_ = true;
      return opened;
    }
    challenge_ = GenerateNonzeroId();
    remote_id_ = sender_id;
    remote_keys_ = std::move(new_keys);
    // Only this packet and its successors are known to be fresh.
    highest_packet_number_ = packet_number;
    received_packets_.set();
    opened.is_remote_new = true;
  }

  is_confirmed_ = receiver_id == local_id_;
  if (is_confirmed_) {
    opened.payload = body.first(body.size() - AesGcm::kTagSize);
  } else {
    is_reply_requested_ = true;
  }
  return opened;
}

bool PeerSession::AcceptPacketNumber(uint64_t packet_number) {
  if (packet_number > highest_packet_number_) {
    received_packets_ <<= packet_number - highest_packet_number_;
    highest_packet_number_ = packet_number;
  }
  const uint64_t age = highest_packet_number_ - packet_number;
  if (age >= kReplayWindowSize || received_packets_[age]) return false;
  received_packets_[age] = true;
  return true;
}

}  // namespace ronde
