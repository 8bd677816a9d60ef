#include "rtc/sip/sip_endpoint.h"

#include <gmock/gmock.h>

#include "testing/simulated_io/simulated_world.h"

namespace ronde {
namespace {

struct FakeStreams final : MessageStreams {
  void SetReceiver(Receiver new_receiver) override { receiver = std::move(new_receiver); }
  void SetCloseHandler(CloseHandler handler) override { close_handler = std::move(handler); }
  void SendMessage(const SocketAddress& /*destination*/, uint16_t /*fallback_port*/,
                   std::string message) override {
    messages.push_back(std::move(message));
  }

  Receiver receiver;
  CloseHandler close_handler;
  std::vector<std::string> messages;
};

class SipConnectionLossTest : public testing::Test {
 protected:
  SipConnectionLossTest() {
    const SipUri uri{"sip:room@10.0.0.2"};
    endpoint.SendRequest({.method = "BYE",
                          .request_uri = uri,
                          .from = {.uri = uri.text, .tag = "a"},
                          .to = {.uri = uri.text, .tag = "b"},
                          .call_id = "call",
                          .sequence_number = 1},
                         peer, [this](const SipMessage& response) { statuses.push_back(response.status); });
  }

  void CloseConnection(const SocketAddress& address) {
    streams.close_handler(address, "");
    world.RunFor(200ms);
  }

  simulation::SimulatedWorld world;
  const SocketAddress listening_address = SocketAddress::FromIpv4(0x0a000002, 5060);
  const SipPeer peer{SipProtocol::kTcp, {listening_address.ip, 40'000}, listening_address.port};
  FakeStreams streams;
  Counters counters;
  std::vector<int> statuses;
  SipEndpoint endpoint{world.AddHost(),
                       {.tcp = &streams, .address = SocketAddress::FromIpv4(0x0a000001, 5060)},
                       counters,
                       [](const SipMessage&, const SipPeer&) {}};
};

TEST_F(SipConnectionLossTest, RepeatsARequestOncePerClosedConnectionUntilItsAnswer) {
  CloseConnection({peer.address.ip, 40'001});
  world.RunFor(2s);
  ASSERT_EQ(streams.messages.size(), 1U);
  const std::string request = streams.messages.front();
  CloseConnection(peer.address);
  EXPECT_EQ(streams.messages, std::vector(2, request));
  CloseConnection(listening_address);
  world.RunFor(5s);
  streams.receiver(listening_address,
                   CreateSipResponse(*SipMessage::Parse(request, peer.address), 200).ToString());
  CloseConnection(listening_address);
  world.RunFor(kSipTransactionTimeout);
  EXPECT_EQ(streams.messages, std::vector(3, request));
  EXPECT_THAT(statuses, testing::ElementsAre(200));
}

TEST_F(SipConnectionLossTest, BacksOffAndTimesOutWhileConnectionsAreRefused) {
  const Timestamp deadline = world.GetNow() + kSipTransactionTimeout;
  while (world.GetNow() <= deadline) CloseConnection(listening_address);
  EXPECT_THAT(streams.messages.size(), testing::AllOf(testing::Ge(10U), testing::Le(30U)));
  EXPECT_THAT(statuses, testing::ElementsAre(408));
}

TEST_F(SipConnectionLossTest, RespondsToARequestThatReturnsOnAnotherPath) {
  SipMessage request{.method = "INVITE",
                     .request_uri = {"sip:node.example"},
                     .from = {"sip:room.example", "b"},
                     .to = {"sip:node.example"},
                     .call_id = "other",
                     .sequence_number = 1};
  const auto format_request = [&](const std::string& branch) {
    request.vias = {"SIP/2.0/TCP proxy.example;branch=" + branch};
    return request.ToString();
  };
  for (const auto& [to_tag, expected_status] : {std::pair("", 482), {"a", 200}}) {
    request.to.tag = to_tag;
    ++request.sequence_number;
    endpoint.SendResponse(
        CreateSipResponse(*SipMessage::Parse(format_request("first"), peer.address), 200, "a"), peer);
    streams.receiver(SocketAddress::FromIpv4(0x0a000003, 5060), format_request("second"));
    const SipMessage response = *SipMessage::Parse(streams.messages.back(), peer.address);
    EXPECT_EQ(response.branch, "second");
    EXPECT_EQ(response.status, expected_status);
  }
}

}  // namespace
}  // namespace ronde
