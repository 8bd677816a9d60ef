#include "base/io/stale_media_filter.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

// Whether a datagram of that `age` is dropped from a standing queue.
bool IsDropped(uint8_t first_byte, uint8_t second_byte, size_t size, TimeDelta age) {
  Bytes datagram(size);
  datagram[0] = first_byte;
  datagram[1] = second_byte;
  StaleMediaFilter filter;
  Timestamp now(10s);
  filter.ShouldDrop(datagram, now - age, now);
  now += StaleInputFilter::kCatchUpTime;
  return filter.ShouldDrop(datagram, now - age, now);
}

TEST(StaleMediaFilterTest, KeepsAudioOfAnyAge) {
  for (const uint8_t marker_and_payload_type : {0, 63, 111, 0x80, 0x80 | 63, 0x80 | 96, 0x80 | 111})
    EXPECT_FALSE(IsDropped(0x90, marker_and_payload_type, 300, 5s)) << int{marker_and_payload_type};
}

TEST(StaleMediaFilterTest, DropsVideoBeforeFeedbackAndHandshakes) {
  EXPECT_FALSE(IsDropped(0x90, 96, 1200, 290ms));
  EXPECT_TRUE(IsDropped(0x90, 96, 1200, 310ms));
  // A receiver report, a STUN request and a DTLS handshake.
  for (const auto& [first_byte, second_byte] : {std::pair<uint8_t, uint8_t>{0x81, 201}, {0, 1}, {22, 254}}) {
    EXPECT_FALSE(IsDropped(first_byte, second_byte, 100, 440ms));
    EXPECT_TRUE(IsDropped(first_byte, second_byte, 100, 460ms));
  }
}

}  // namespace
}  // namespace ronde
