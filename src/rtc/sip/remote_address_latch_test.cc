#include "rtc/sip/remote_address_latch.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

class RemoteAddressLatchTest : public testing::Test {
 protected:
  void SignalAddress(std::string_view address) {
    latch_.SetSignalledAddress(*SocketAddress::Parse(address), now_);
  }
  bool AcceptPacket(std::string_view source, uint32_t ssrc) {
    return latch_.AcceptSource(*SocketAddress::Parse(source), ssrc, RemoteAddressLatch::Trust::kPeerAddress,
                               now_);
  }

  Timestamp now_{1h};
  RemoteAddressLatch latch_;
};

TEST_F(RemoteAddressLatchTest, FollowsItsPeerButNoOtherStreamOfTheSameNat) {
  SignalAddress("192.168.0.2:6000");
  EXPECT_TRUE(AcceptPacket("203.0.113.1:1000", 1));
  now_ += 10s;
  EXPECT_FALSE(AcceptPacket("203.0.113.1:2000", 2));
  EXPECT_TRUE(AcceptPacket("203.0.113.1:3000", 1));
  EXPECT_EQ(latch_.GetAddress().port, 3000);
  now_ += 10s;
  SignalAddress("192.168.0.2:6000");
  EXPECT_TRUE(AcceptPacket("203.0.113.1:4000", 3));
}

TEST_F(RemoteAddressLatchTest, LatePacketDoesNotRestoreThePreviousSignalledAddress) {
  SignalAddress("203.0.113.1:6000");
  EXPECT_TRUE(AcceptPacket("203.0.113.1:6000", 1));
  SignalAddress("203.0.113.1:7000");
  now_ += 10s;
  EXPECT_FALSE(AcceptPacket("203.0.113.1:6000", 1));
  EXPECT_EQ(latch_.GetAddress().port, 7000);
  SignalAddress("203.0.113.1:6000");
  EXPECT_TRUE(AcceptPacket("203.0.113.1:6000", 1));
}

TEST_F(RemoteAddressLatchTest, RefusesThePreviousMappingOnlyWhileItsPacketsMayBeLate) {
  SignalAddress("192.168.0.2:6000");
  EXPECT_TRUE(AcceptPacket("203.0.113.1:1000", 1));
  SignalAddress("192.168.0.2:7000");
  EXPECT_FALSE(AcceptPacket("203.0.113.1:1000", 1));
  now_ += 1s;
  EXPECT_TRUE(AcceptPacket("203.0.113.1:1000", 1));
}

TEST_F(RemoteAddressLatchTest, ReturnsToAPreviousSignalledAddressThatKeepsSending) {
  SignalAddress("203.0.113.1:6000");
  EXPECT_TRUE(AcceptPacket("203.0.113.1:6000", 1));
  SignalAddress("192.168.0.2:6000");
  for (int index = 0; index < 75; ++index, now_ += 20ms) AcceptPacket("203.0.113.1:6000", 1);
  EXPECT_TRUE(AcceptPacket("203.0.113.1:6000", 1));
}

TEST_F(RemoteAddressLatchTest, FollowsAStreamThatRestartsAtTheAnswer) {
  for (int index = 0; index < 2; ++index) {
    SignalAddress("192.168.0.2:6000");
    EXPECT_TRUE(AcceptPacket("203.0.113.1:1000", 1));
  }
  now_ += 1s;
  EXPECT_TRUE(AcceptPacket("203.0.113.1:2000", 2));
}

}  // namespace
}  // namespace ronde
