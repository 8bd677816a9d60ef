#include "rtc/ice/stun_message.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <boost/algorithm/hex.hpp>

namespace ronde {
namespace {

constexpr std::string_view kPassword = "VOkJxbRl1RmTxUk/WvJxBt";
constexpr StunTransactionId kTransactionId = {0xB7, 0xE7, 0xA7, 0x01, 0xBC, 0x34,
                                              0xD6, 0x86, 0xFA, 0x87, 0xDF, 0xAE};

Bytes DecodeHex(std::string_view text) {
  Bytes bytes;
  boost::algorithm::unhex(text, std::back_inserter(bytes));
  return bytes;
}

// The test vector of RFC 5769, section 2.1. It has an unknown attribute and pads with spaces.
Bytes GetReferenceRequest() {
  return DecodeHex(
      "000100582112a442b7e7a701bc34d686fa87dfae802200105354554e207465737420636c69656e74002400046e0001ff"
      "80290008932ff9b151263b36000600096576746a3a68367659202020000800149aeaa70cbfd8cb56781ef2b5b2d3f249"
      "c1b571a280280004e57a3bcf");
}

TEST(StunMessageTest, AuthenticatesReferenceRequest) {
  const Bytes datagram = GetReferenceRequest();
  const std::optional<StunMessage> message = StunMessage::Parse(datagram);
  ASSERT_TRUE(message);
  EXPECT_EQ(message->type, StunType::kBindingRequest);
  EXPECT_EQ(message->transaction_id, kTransactionId);
  EXPECT_EQ(message->recipient_ufrag, "evtj");
  EXPECT_EQ(message->sender_ufrag, "h6vY");
  EXPECT_FALSE(message->has_use_candidate);
  EXPECT_TRUE(message->VerifyIntegrity(kPassword));
  EXPECT_FALSE(message->VerifyIntegrity("another password"));
}

// The expected attributes are those of RFC 5769, sections 2.2 and 2.3.
TEST(StunMessageTest, MasksMappedAddressesLikeReferenceResponses) {
  for (const auto& [address, expected_attribute] :
       {std::pair("192.0.2.1:32853", "002000080001a147e112a643"),
        std::pair("[2001:db8:1234:5678:11:2233:4455:6677]:32853",
                  "002000140002a1470113a9faa5d3f179bc25f4b5bed2b9d9")}) {
    const Bytes response = WriteBindingResponse(kTransactionId, *SocketAddress::Parse(address), kPassword);
    EXPECT_FALSE(std::ranges::search(response, DecodeHex(expected_attribute)).empty()) << address;
    EXPECT_TRUE(StunMessage::Parse(response)->VerifyIntegrity(kPassword));
  }
}

TEST(StunMessageTest, IgnoresNominationThatIntegrityDoesNotCover) {
  Bytes datagram = GetReferenceRequest();
  datagram.resize(datagram.size() - 8);  // Without FINGERPRINT.
  AppendBytes(datagram, DecodeHex("00250000"));
  StoreBigEndian<uint16_t>(&datagram[2], datagram.size() - 20);
  const std::optional<StunMessage> message = StunMessage::Parse(datagram);
  ASSERT_TRUE(message && message->VerifyIntegrity(kPassword));
  EXPECT_FALSE(message->has_use_candidate);
}

RC_GTEST_PROP(StunMessageProperty, ParsesWhatItWrites,
              (const StunTransactionId& transaction_id, const std::string& sender_ufrag,
               bool has_use_candidate)) {
  const std::string username = "server:" + sender_ufrag;
  const Bytes datagram = WriteBindingRequest({transaction_id, username, 1, has_use_candidate}, kPassword);
  const std::optional<StunMessage> message = StunMessage::Parse(datagram);
  RC_ASSERT(message && message->VerifyIntegrity(kPassword));
  RC_ASSERT(message->transaction_id == transaction_id);
  RC_ASSERT(std::string(message->sender_ufrag) == sender_ufrag);
  RC_ASSERT(message->has_use_candidate == has_use_candidate);
}

RC_GTEST_PROP(StunMessageProperty, RejectsChangesToSignedBytes, (const std::map<uint8_t, uint8_t>& masks)) {
  const Bytes original = GetReferenceRequest();
  Bytes datagram = original;
  for (const auto& [offset, mask] : masks) datagram[offset % (datagram.size() - 8)] ^= mask;
  const std::optional<StunMessage> message = StunMessage::Parse(datagram);
  RC_ASSERT((message && message->VerifyIntegrity(kPassword)) == (datagram == original));
}

}  // namespace
}  // namespace ronde
