#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>
#include <srtp2/srtp.h>

#include <numeric>

#include "rtc/srtp/srtp_receiver.h"
#include "rtc/srtp/srtp_sender.h"

namespace ronde {
namespace {

using testing::ElementsAre;

SrtpMasterKey MakeMasterKey(SrtpProfile profile) {
  SrtpMasterKey master_key{.profile = profile};
  std::iota(master_key.GetKey().begin(), master_key.GetKey().end(), 1);
  std::iota(master_key.salt.begin(), master_key.salt.begin() + GetSrtpSaltSize(profile), 101);
  return master_key;
}

// One direction of libsrtp2, the reference implementation.
class ReferenceSession {
 public:
  using Transform = srtp_err_status_t (*)(srtp_t, void*, int*);

  ReferenceSession(const SrtpMasterKey& master_key, srtp_ssrc_type_t direction) {
    static const srtp_err_status_t kInitializationStatus = srtp_init();
    EXPECT_EQ(kInitializationStatus, srtp_err_status_ok);
    Bytes key(master_key.GetKey().begin(), master_key.GetKey().end());
    AppendBytes(key, master_key.salt);
    srtp_policy_t policy{.ssrc = {.type = direction}, .key = key.data(), .window_size = 1024};
    // Indexed by SrtpProfile.
    constexpr std::array kProfiles = {srtp_profile_aead_aes_128_gcm, srtp_profile_aes128_cm_sha1_80,
                                      srtp_profile_aes128_cm_sha1_32, srtp_profile_aead_aes_256_gcm};
    if (const auto index = static_cast<size_t>(master_key.profile); index < kProfiles.size()) {
      srtp_crypto_policy_set_from_profile_for_rtp(&policy.rtp, kProfiles[index]);
      srtp_crypto_policy_set_from_profile_for_rtcp(&policy.rtcp, kProfiles[index]);
    } else {
      srtp_crypto_policy_set_aes_cm_256_hmac_sha1_80(&policy.rtp);
      policy.rtcp = policy.rtp;
      if (master_key.profile == SrtpProfile::kAes256CmHmacSha1ShortTag)
        srtp_crypto_policy_set_aes_cm_256_hmac_sha1_32(&policy.rtp);
    }
    if (!master_key.encrypts_rtcp) policy.rtcp.sec_serv = sec_serv_auth;
    EXPECT_EQ(srtp_create(&session_, &policy), srtp_err_status_ok);
  }
  ~ReferenceSession() { srtp_dealloc(session_); }

  // Returns an empty packet on failure.
  Bytes ApplyTransform(Transform transform, Bytes packet) {
    int size = static_cast<int>(packet.size());
    packet.resize(packet.size() + SRTP_MAX_TRAILER_LEN + kSrtcpIndexSize);
    packet.resize(transform(session_, packet.data(), &size) == srtp_err_status_ok ? size : 0);
    return packet;
  }

 private:
  srtp_t session_ = nullptr;
};

class RecordingSocket : public DatagramSocket {
 public:
  SocketAddress GetLocalAddress() const override { return {}; }
  void SetReceiver(Receiver) override {}
  MutableByteView QueueMessage(const SocketAddress&, size_t size, size_t segment_size) override {
    return messages_.emplace_back(Bytes(size), segment_size).first;
  }

  std::vector<size_t> GetSegmentCounts() const {
    std::vector<size_t> counts;
    counts.reserve(messages_.size());
    for (const auto& [message, segment_size] : messages_)
      counts.push_back((message.size() + segment_size - 1) / segment_size);
    return counts;
  }

  std::vector<Bytes> TakeDatagrams() {
    std::vector<Bytes> datagrams;
    for (const auto& [message, segment_size] : messages_) {
      for (size_t offset = 0; offset < message.size(); offset += segment_size) {
        datagrams.emplace_back(message.begin() + offset,
                               message.begin() + std::min(offset + segment_size, message.size()));
      }
    }
    messages_.clear();
    return datagrams;
  }

 private:
  std::vector<std::pair<Bytes, size_t>> messages_;
};

constexpr size_t kHeaderSize = 24;  // With one CSRC and one word of extensions.

Bytes MakeRtpPacket(uint16_t sequence_number, size_t payload_size, uint32_t ssrc = 0xA1B2C3D4) {
  Bytes packet = {0x91, 96};
  AppendBigEndian(packet, sequence_number);
  for (const uint32_t word : {90'000U, ssrc, 17U, 0xBEDE0001U, 0x31000100U}) AppendBigEndian(packet, word);
  packet.resize(kHeaderSize + payload_size);
  std::iota(packet.begin() + kHeaderSize, packet.end(), static_cast<uint8_t>(sequence_number));
  return packet;
}

const Bytes kRtcpPacket = {0x81, 206, 0, 2, 0xA1, 0xB2, 0xC3, 0xD4, 5, 6, 7, 8};

struct SrtpEndpoints {
  explicit SrtpEndpoints(SrtpProfile profile) : master_key(MakeMasterKey(profile)) {}

  void SendPackets(const std::vector<Bytes>& packets) {
    std::vector<OutgoingPacket> parts;
    for (const ByteView packet : packets) {
      const size_t prefix_size = std::min<size_t>(3, packet.size() - kHeaderSize);
      parts.push_back({packet.first(kHeaderSize), packet.subspan(kHeaderSize, prefix_size),
                       packet.subspan(kHeaderSize + prefix_size)});
    }
    sender.SendRtpPackets({}, parts);
  }

  Bytes EncryptPacket(const Bytes& packet) {
    SendPackets({packet});
    return socket.TakeDatagrams().at(0);
  }

  // Both return an empty packet on failure.
  Bytes DecryptRtp(Bytes datagram) {
    datagram.resize(receiver.DecryptRtpPacket(datagram).value_or(ByteView()).size());
    return datagram;
  }
  Bytes DecryptRtcp(Bytes datagram) {
    datagram.resize(receiver.DecryptRtcpPacket(datagram).value_or(ByteView()).size());
    return datagram;
  }

  SrtpMasterKey master_key;
  Counters counters;
  RecordingSocket socket;
  SrtpSender sender{master_key, socket, counters};
  SrtpReceiver receiver{master_key, counters};
};

class SrtpTest : public testing::TestWithParam<SrtpProfile>, protected SrtpEndpoints {
 protected:
  SrtpTest() : SrtpEndpoints(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(Profiles, SrtpTest,
                         testing::Values(SrtpProfile::kAeadAes128Gcm, SrtpProfile::kAes128CmHmacSha1),
                         [](const auto& info) { return info.index == 0 ? "AesGcm" : "AesCm"; });

TEST_P(SrtpTest, MatchesLibsrtpForRtpAcrossRollovers) {
  ReferenceSession reference(master_key, ssrc_any_outbound);
  for (uint32_t index = 65'000; index < 300'000; index += 499) {
    const Bytes packet = MakeRtpPacket(index, 1 + index % 1200);
    const Bytes expected_datagram = reference.ApplyTransform(srtp_protect, packet);
    ASSERT_EQ(EncryptPacket(packet), expected_datagram) << "index=" << index;
    ASSERT_EQ(DecryptRtp(expected_datagram), packet) << "index=" << index;
  }
}

TEST_P(SrtpTest, ExchangesRtcpWithLibsrtp) {
  ReferenceSession reference_sender(master_key, ssrc_any_outbound);
  ReferenceSession reference_receiver(master_key, ssrc_any_inbound);
  for (int index = 0; index < 5; ++index) {
    sender.SendRtcpPacket({}, kRtcpPacket);
    EXPECT_EQ(reference_receiver.ApplyTransform(srtp_unprotect_rtcp, socket.TakeDatagrams().at(0)),
              kRtcpPacket);
    const Bytes datagram = reference_sender.ApplyTransform(srtp_protect_rtcp, kRtcpPacket);
    EXPECT_EQ(DecryptRtcp(datagram), kRtcpPacket);
    EXPECT_EQ(DecryptRtcp(datagram), Bytes());
  }
  EXPECT_EQ(counters.GetCounter("srtp_replayed_packets"), 5);
}

TEST_P(SrtpTest, QueuesEachRunOfEqualSizesAsOneMessage) {
  std::vector<Bytes> packets;
  for (const size_t size : {1000, 1000, 1000, 400, 400, 1200, 1200, 0})
    packets.push_back(MakeRtpPacket(packets.size(), size));
  SendPackets(packets);
  EXPECT_THAT(socket.GetSegmentCounts(), ElementsAre(4, 1, 3));
  const std::vector<Bytes> datagrams = socket.TakeDatagrams();
  for (size_t index = 0; index < packets.size(); ++index)
    EXPECT_EQ(DecryptRtp(datagrams.at(index)), packets[index]);
}

TEST_P(SrtpTest, SplitsMessagesAtSegmentAndSizeLimits) {
  std::vector<Bytes> packets;
  while (packets.size() < 130)
    packets.push_back(MakeRtpPacket(packets.size(), packets.size() < 70 ? 100 : 1200));
  SendPackets(packets);
  EXPECT_THAT(socket.GetSegmentCounts(), ElementsAre(64, 6, 52, 8));
}

TEST_P(SrtpTest, RefusesToReuseKeyStream) {
  SendPackets({MakeRtpPacket(7, 10), MakeRtpPacket(7, 10), MakeRtpPacket(6, 10), MakeRtpPacket(7, 10, 2)});
  EXPECT_EQ(socket.TakeDatagrams().size(), 2);
  EXPECT_EQ(counters.GetCounter("srtp_nonce_reuse_refusals"), 2);
}

TEST_P(SrtpTest, EncryptsMarkedDuplicateIdentically) {
  const Bytes packet = MakeRtpPacket(65'535, 10);
  const Bytes expected_datagram = EncryptPacket(packet);
  EncryptPacket(MakeRtpPacket(0, 10));
  const OutgoingPacket duplicate{.header = ByteView(packet).first(kHeaderSize),
                                 .payload = ByteView(packet).subspan(kHeaderSize),
                                 .is_duplicate = true};
  sender.SendRtpPackets({}, {&duplicate, 1});
  EXPECT_THAT(socket.TakeDatagrams(), ElementsAre(expected_datagram));
}

TEST_P(SrtpTest, AcceptsReorderedPacketsOnceWithinWindow) {
  std::vector<Bytes> datagrams;
  while (datagrams.size() < 1200)
    datagrams.push_back(EncryptPacket(MakeRtpPacket(65'000 + datagrams.size(), 10)));
  for (const size_t index : {0, 1199, 176, 535, 536})
    EXPECT_NE(DecryptRtp(datagrams[index]), Bytes()) << index;
  for (const size_t index : {1199, 176, 175, 0}) EXPECT_EQ(DecryptRtp(datagrams[index]), Bytes()) << index;
  EXPECT_EQ(counters.GetCounter("srtp_replayed_packets"), 4);
}

TEST_P(SrtpTest, RejectsEveryBitFlipAndTruncationWithoutChangingState) {
  const Bytes rtp_datagram = EncryptPacket(MakeRtpPacket(1, 20));
  sender.SendRtcpPacket({}, kRtcpPacket);
  const Bytes rtcp_datagram = socket.TakeDatagrams().at(0);
  for (const auto& [datagram, decrypt] : {std::pair(rtp_datagram, &SrtpEndpoints::DecryptRtp),
                                          std::pair(rtcp_datagram, &SrtpEndpoints::DecryptRtcp)}) {
    for (size_t bit = 0; bit < 8 * datagram.size(); ++bit) {
      Bytes corrupted = datagram;
      corrupted[bit / 8] ^= 1 << (bit % 8);
      ASSERT_EQ((this->*decrypt)(corrupted), Bytes()) << "bit=" << bit;
      ASSERT_EQ((this->*decrypt)(Bytes(datagram.begin(), datagram.begin() + bit / 8)), Bytes());
    }
    EXPECT_NE((this->*decrypt)(datagram), Bytes());
  }
}

TEST_P(SrtpTest, BoundsStreamCount) {
  for (uint32_t ssrc = 0; ssrc <= SrtpReceiver::kMaxStreamCount; ++ssrc)
    DecryptRtp(EncryptPacket(MakeRtpPacket(1, 10, ssrc)));
  EXPECT_EQ(counters.GetCounter("srtp_stream_limit_drops"), 1);
  EXPECT_NE(DecryptRtp(EncryptPacket(MakeRtpPacket(2, 10, 0))), Bytes());
}

RC_GTEST_PROP(SrtpProperty, RejectsArbitraryDatagrams, (const Bytes& datagram, bool is_gcm)) {
  SrtpEndpoints endpoints(is_gcm ? SrtpProfile::kAeadAes128Gcm : SrtpProfile::kAes128CmHmacSha1);
  RC_ASSERT(endpoints.DecryptRtp(datagram).empty());
  RC_ASSERT(endpoints.DecryptRtcp(datagram).empty());
}

TEST(SdesSuitesTest, EachSuiteAgreesWithTheReferenceImplementation) {
  for (int index = 0; index <= static_cast<int>(SrtpProfile::kAes256CmHmacSha1ShortTag); ++index) {
    for (const bool encrypts_rtcp : {true, false}) {
      SrtpMasterKey key = MakeMasterKey(static_cast<SrtpProfile>(index));
      key.encrypts_rtcp = encrypts_rtcp || IsAeadProfile(key.profile);
      SCOPED_TRACE(testing::Message() << "profile=" << index << " encrypts_rtcp=" << encrypts_rtcp);
      Counters counters;
      RecordingSocket socket;
      SrtpSender sender(key, socket, counters);
      SrtpReceiver receiver(key, counters);
      ReferenceSession reference_sender(key, ssrc_any_outbound);
      ReferenceSession reference_receiver(key, ssrc_any_inbound);
      const Bytes packet = MakeRtpPacket(7, 100);
      sender.SendRtpPackets(
          {}, std::array{OutgoingPacket{
                  ByteView(packet).first(kHeaderSize), {}, ByteView(packet).subspan(kHeaderSize)}});
      sender.SendRtcpPacket({}, kRtcpPacket);
      const std::vector<Bytes> datagrams = socket.TakeDatagrams();
      EXPECT_EQ(reference_receiver.ApplyTransform(srtp_unprotect, datagrams.at(0)), packet);
      EXPECT_EQ(reference_receiver.ApplyTransform(srtp_unprotect_rtcp, datagrams.at(1)), kRtcpPacket);
      Bytes datagram = reference_sender.ApplyTransform(srtp_protect, packet);
      EXPECT_THAT(receiver.DecryptRtpPacket(datagram).value_or(ByteView()),
                  testing::ElementsAreArray(packet));
      datagram = reference_sender.ApplyTransform(srtp_protect_rtcp, kRtcpPacket);
      EXPECT_THAT(receiver.DecryptRtcpPacket(datagram).value_or(ByteView()),
                  testing::ElementsAreArray(kRtcpPacket));
    }
  }
}

}  // namespace
}  // namespace ronde
