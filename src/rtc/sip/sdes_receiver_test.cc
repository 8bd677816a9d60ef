#include "rtc/sip/sdes_receiver.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

constexpr uint32_t kSsrc = 7;

class SdesReceiverTest : public testing::Test {
 protected:
  bool ReceivePacket(SdesReceiver& receiver, const SipCrypto& crypto, uint64_t index) {
    Bytes header = {0x80, 0};
    AppendBigEndian<uint16_t>(header, index);
    AppendBigEndian<uint64_t>(header, kSsrc);
    const Bytes payload(160, 1);
    const auto cipher = SrtpCipher::Create(crypto.key);
    Bytes packet(header.size() + payload.size() + cipher->GetTagSize());
    cipher->EncryptRtp({kSsrc, index}, {header, {}, payload}, packet);
    packet.insert(packet.end() - (IsAeadProfile(crypto.key.profile) ? 0 : std::ssize(packet) - 172),
                  crypto.key_identifier_size, 9);
    now_ += 20ms;
    const std::optional<ByteView> plaintext = receiver.DecryptRtpPacket(packet, now_);
    return plaintext && std::ranges::equal(plaintext->subspan(header.size()), payload);
  }

  const SipCrypto crypto_ = GenerateSipCrypto({.key = {SrtpProfile::kAes128CmHmacSha1}});
  Timestamp now_{1000s};
  Counters counters_;
};

TEST_F(SdesReceiverTest, LosesNoPacketUnderANewKeyWhetherTheCounterIsKeptOrReset) {
  for (const uint64_t rollover_counter : {0, 700, 701}) {
    SdesReceiver receiver(crypto_, {{kSsrc, 700 << 16 | 65'000}}, counters_);
    receiver.HandleNegotiation(now_);
    for (uint64_t index = 5; index < 10; ++index)
      EXPECT_TRUE(ReceivePacket(receiver, crypto_, rollover_counter << 16 | index));
  }
}

TEST_F(SdesReceiverTest, AcceptsARestartOnlyOfASilentStreamSoonAfterANegotiation) {
  SdesReceiver receiver(crypto_, {}, counters_);
  receiver.HandleNegotiation(now_);
  ASSERT_TRUE(ReceivePacket(receiver, crypto_, 20'000));
  EXPECT_FALSE(ReceivePacket(receiver, crypto_, 12'000));
  now_ += 1s;
  EXPECT_TRUE(ReceivePacket(receiver, crypto_, 12'000));
  EXPECT_TRUE(ReceivePacket(receiver, crypto_, 12'001));
  now_ += 5s;
  EXPECT_FALSE(ReceivePacket(receiver, crypto_, 12'001));
  EXPECT_FALSE(ReceivePacket(receiver, crypto_, 3));
}

TEST_F(SdesReceiverTest, RemovesTheKeyIdentifierOfEachSuite) {
  for (const SrtpProfile profile : {SrtpProfile::kAes128CmHmacSha1, SrtpProfile::kAes128CmHmacSha1ShortTag,
                                    SrtpProfile::kAeadAes256Gcm}) {
    SipCrypto crypto = GenerateSipCrypto({.key = {profile}});
    crypto.key_identifier_size = 4;
    SdesReceiver receiver(crypto, {}, counters_);
    EXPECT_TRUE(ReceivePacket(receiver, crypto, 1));
  }
}

}  // namespace
}  // namespace ronde
