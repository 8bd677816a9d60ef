#include "rtc/sip/sip_request_limiter.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

constexpr uint32_t kFirstIp = 0x0a000000;

TEST(SipRequestLimiterTest, LimitsGuessesThatComeFromManyAddresses) {
  SipRequestLimiter limiter;
  SipMessage invite;
  invite.request_uri.user = "call*1234";
  int guess_count = 0;
  for (uint32_t index = 0; index < 10'000; ++index) {
    const SocketAddress source = SocketAddress::FromIpv4(kFirstIp + index, 5060);
    if (!limiter.AdmitRequest(invite, source, {})) continue;
    limiter.RecordWrongSecret(invite, source, {});
    ++guess_count;
  }
  EXPECT_EQ(guess_count, SipRequestLimiter::kWrongPinsPerCall.burst);
}

TEST(SipRequestLimiterTest, AdmitsThousandsOfRoomsBehindOneAddressUpToTheBurst) {
  SipRequestLimiter limiter;
  SipMessage invite;
  invite.request_uri.user = "call*1234";
  const SocketAddress source = SocketAddress::FromIpv4(kFirstIp, 5060);
  for (int index = 0; index < kClientRequestLimit.burst; ++index)
    ASSERT_TRUE(limiter.AdmitRequest(invite, source, {}));
  EXPECT_EQ(limiter.AdmitRequest(invite, source, {}).GetError().code, ErrorCode::kResourceExhausted);
  EXPECT_TRUE(limiter.AdmitRequest(invite, SocketAddress::FromIpv4(kFirstIp + 1, 5060), {}));
}

TEST(SipRequestLimiterTest, AdmitsARoomWhileOtherAddressesKeepGuessing) {
  SipRequestLimiter limiter;
  SipMessage invite;
  invite.request_uri.user = "call*1234";
  for (Timestamp now; now < Timestamp(120s); now += 100ms) {
    for (uint32_t index = 1; index <= 100; ++index) {
      const SocketAddress source = SocketAddress::FromIpv4(kFirstIp + index, 5060);
      if (limiter.AdmitRequest(invite, source, now)) limiter.RecordWrongSecret(invite, source, now);
    }
    ASSERT_TRUE(limiter.AdmitRequest(invite, SocketAddress::FromIpv4(kFirstIp, 5060), now));
  }
}

}  // namespace
}  // namespace ronde
