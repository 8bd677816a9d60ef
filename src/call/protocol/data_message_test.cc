#include "call/protocol/data_message.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

// Offers one message per millisecond for 10 s.
int CountAdmittedMessages(size_t payload_size, size_t participant_count) {
  DataLimiter limiter;
  const DataMessage message{.payload = std::string(payload_size, 'x')};
  int admitted_count = 0;
  for (Timestamp now(1h); now < Timestamp(1h + 10s); now += 1ms)
    admitted_count += limiter.AdmitMessage(message, participant_count, now).IsOk() ? 1 : 0;
  return admitted_count;
}

TEST(DataLimiterTest, AdmitsFewerMessagesWhenTheyOrTheCallAreLarger) {
  // The burst adds one second's worth.
  EXPECT_NEAR(CountAdmittedMessages(0, 2), 11 * 488, 11);
  EXPECT_NEAR(CountAdmittedMessages(4096, 2), 11 * 98, 11);
  EXPECT_NEAR(CountAdmittedMessages(0, 2000), 11 * 7.8, 2);
}

TEST(DataLimiterTest, AdmitsOneMessageInAnyCallAndNamesTheCauseOfARefusal) {
  DataLimiter limiter;
  EXPECT_TRUE(limiter.AdmitMessage({}, 100'000, Timestamp(1h)));
  const Status status = limiter.AdmitMessage({}, 100'000, Timestamp(1h));
  ASSERT_FALSE(status);
  EXPECT_EQ(status.GetError().code, ErrorCode::kResourceExhausted);
  EXPECT_NE(status.GetError().message.find("participant_count=100000"), std::string::npos);
}

}  // namespace
}  // namespace ronde
