#pragma once

#include <bitset>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/crypto/aes_gcm.h"
#include "base/crypto/key_ring.h"

namespace ronde {

// Processes of different versions exchange nothing. Messages have tagged fields, so a release that only adds
// fields and message types keeps the version, and replaces its predecessor node by node.
inline constexpr uint8_t kPeerProtocolVersion = 3;
// Of release 0.2, which has the same header and encryption.
inline constexpr uint8_t kOldPeerProtocolVersion = 2;

// Encryption, replay protection and restart detection between two processes that share the cluster key.
//
//   version:8 has_handshake:8 sender_id:64 receiver_id:64 packet_number:48 [challenge:64 echo:64]
//   ciphertext tag:128
//
// Each session object has a random ID, from which its sending key is derived, so a restart never reuses a
// nonce. It accepts a new remote ID only from a packet that echoes its current challenge, so a recorded
// packet is worthless after a restart too. The handshake takes one round trip and is symmetric.
class PeerSession {
 public:
  enum class Outcome {
    kInvalid,   // Malformed, another version or another cluster key.
    kReplayed,  // Also a duplicate made by the network.
    kAuthentic,
  };

  struct OpenedPacket {
    Outcome outcome = Outcome::kInvalid;
    // The packet starts a session with a new remote process, which has none of the earlier state.
    bool is_remote_new = false;
    // Empty unless the packet is fresh and was meant for this object.
    ByteView payload;
    uint64_t packet_number = 0;
  };

  // The session follows a rotation of `cluster_key` without a handshake, and loses no packet.
  explicit PeerSession(KeyRing cluster_key, uint8_t version = kPeerProtocolVersion);

  OpenedPacket OpenPacket(MutableByteView packet);

  // Returns false if the packet has been accepted before, or is too old to tell.
  bool AcceptPacketNumber(uint64_t packet_number);

  uint64_t GetNextPacketNumber() const { return next_packet_number_; }
  // The bytes that `SealPacket` adds. Constant between `OpenPacket` and `ClearReplyRequest`.
  size_t GetOverhead() const;
  // `packet` has `GetOverhead()` bytes more than `payload`.
  void SealPacket(ByteView payload, MutableByteView packet);

  static constexpr size_t kMaxOverhead = 56;

  // Whether the remote process can accept payloads.
  bool IsEstablished() const { return remote_id_ != 0; }
  // Whether the handshake needs a packet from this side, with or without a payload.
  bool IsReplyRequested() const { return is_reply_requested_; }
  void ClearReplyRequest() { is_reply_requested_ = false; }
  // Frees the expanded keys, which are over half of an idle link's memory. The next packet derives them
  // again.
  void ReleaseKeys();

 private:
  static constexpr size_t kReplayWindowSize = 1024;

  bool HasHandshake() const { return !is_confirmed_ || is_reply_requested_; }
  void FollowKeyRotation();

  const KeyRing cluster_key_;
  const uint8_t version_;
  uint32_t key_version_;
  const uint64_t local_id_;
  std::optional<AesGcm> local_key_;
  uint64_t next_packet_number_ = 0;
  uint64_t challenge_;
  uint64_t remote_challenge_ = 0;
  bool is_confirmed_ = false;  // The remote process has accepted `local_id_`.
  bool is_reply_requested_ = false;

  uint64_t remote_id_ = 0;
  std::vector<AesGcm> remote_keys_;  // One for each accepted cluster key; the last successful one is first.
  uint64_t highest_packet_number_ = 0;
  std::bitset<kReplayWindowSize> received_packets_;  // Bit i is packet `highest_packet_number_ - i`.
};

}  // namespace ronde
