#include "rtc/sip/outgoing_invite.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "testing/simulated_io/simulated_world.h"

namespace ronde {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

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

// The proxy is on TCP, unless a test changes that. It gets no datagram.
class OutgoingInviteTest : public testing::Test {
 protected:
  void StartInvite() {
    SipMessage invite{.method = "INVITE", .from = {"sip:ronde@node.example", "a"}, .call_id = "call"};
    invite.SetBody(kSdpContentType, std::string(1500, 'x'));
    invite_.emplace(
        endpoint_, policy_, std::move(invite), "ronde",
        OutgoingInvite::Callbacks{[](int, const SipCancellation&) {},
                                  [this](OutgoingInvite::Answer answer) { answer_ = std::move(answer); },
                                  [this](const OutgoingInvite::Failure& failure) { failure_ = failure; },
                                  [] { return true; }});
    invite_->Start(*DialTarget::Parse("sip:room@listed.example"));
  }

  const std::string& GetLastInvite() const {
    return *std::ranges::find_if(streams_.messages.rbegin(), streams_.messages.rend(),
                                 [](const std::string& text) { return text.starts_with("INVITE"); });
  }
  SipMessage ParseLastInvite() const { return *SipMessage::Parse(GetLastInvite(), proxy_address_); }

  void Respond(int status, std::vector<std::pair<std::string, std::string>> headers = {}) {
    SipMessage response = CreateSipResponse(ParseLastInvite(), status, "b");
    response.extra_headers = std::move(headers);
    streams_.receiver(proxy_address_, response.ToString());
  }
  void SendChallenge(int status, std::string_view nonce) {
    Respond(status, {{status == 407 ? "Proxy-Authenticate" : "WWW-Authenticate",
                      fmt::format(R"(Digest realm="trunk", nonce="{}", qop="auth")", nonce)}});
  }

  simulation::SimulatedWorld world_;
  const SocketAddress proxy_address_ = SocketAddress::FromIpv4(0x0a000002, 5060);
  DialPolicy policy_{.destinations = {*DialPattern::Parse("*@listed.example")},
                     .proxy = SipPeer{SipProtocol::kTcp, proxy_address_, proxy_address_.port},
                     .realm = "trunk",
                     .credentials = {"ronde", "secret"}};
  FakeStreams streams_;
  Counters counters_;
  simulation::SimulatedHost& host_ = world_.AddHost();
  const std::unique_ptr<DatagramSocket> socket_ = host_.BindDatagramSocket(5060);
  SipEndpoint endpoint_{
      host_,
      {.udp = socket_.get(), .tcp = &streams_, .address = SocketAddress::FromIpv4(0x0a000001, 5060)},
      counters_,
      [](const SipMessage&, const SipPeer&) {}};
  std::optional<OutgoingInvite> invite_;
  std::optional<OutgoingInvite::Answer> answer_;
  std::optional<OutgoingInvite::Failure> failure_;
};

TEST_F(OutgoingInviteTest, CountsTheUsesOfEachNonceAndAnswersANewOne) {
  StartInvite();
  SendChallenge(407, "proxy");
  EXPECT_THAT(GetLastInvite(), HasSubstr("nc=00000001"));
  Respond(422, {{"Min-SE", "600"}});
  EXPECT_THAT(GetLastInvite(), HasSubstr("nc=00000002"));
  SendChallenge(401, "server");
  EXPECT_THAT(GetLastInvite(), testing::AllOf(HasSubstr("nc=00000003"), HasSubstr("nc=00000001")));
  SendChallenge(407, "renewed");
  EXPECT_THAT(GetLastInvite(), HasSubstr("renewed"));
  ASSERT_FALSE(failure_);
  SendChallenge(407, "refused");
  EXPECT_THAT(failure_.value().reason, HasSubstr("refused sip_dial_username"));
}

TEST_F(OutgoingInviteTest, GivesNoDigestToAContactOnAnotherHost) {
  StartInvite();
  SendChallenge(407, "proxy");
  Respond(200, {{"Contact", "<sip:10.0.0.3>"}});
  EXPECT_THAT(answer_.value().ack.ToString(), Not(HasSubstr("Authorization")));
}

TEST_F(OutgoingInviteTest, CopiesOnlyTheHarmlessPartsOfARedirect) {
  StartInvite();
  Respond(422, {{"Min-SE", "600"}});
  Respond(302, {{"Contact",
                 "<sip:+1555;npdi@listed.example;ob;alias=10.0.0.9~5060~1;cause=302"
                 "?Identity=abc%3Bppt%0D%0A&Route=%3Csip:other.example%3E&X-Ronde-Node-Id=1>"}});
  EXPECT_EQ(ParseLastInvite().request_uri.text, "sip:+1555@listed.example;ob;cause=302");
  EXPECT_THAT(GetLastInvite(),
              testing::AllOf(HasSubstr("\r\nIdentity: abc;ppt\r\n"), HasSubstr("Min-SE: 600")));
  for (const char* text : {"10.0.0.9", "Route", "X-Ronde"})
    EXPECT_THAT(GetLastInvite(), Not(HasSubstr(text)));
  Respond(302, {{"Contact", "<sip:second@listed.example>"}});
  EXPECT_THAT(GetLastInvite(), Not(HasSubstr("Identity")));
  Respond(302, {{"Contact", "<sip:third@listed.example;maddr=10.0.0.9>"}});
  EXPECT_THAT(failure_.value().reason, HasSubstr("the redirect was not followed"));
}

TEST_F(OutgoingInviteTest, TriesTheContactsOfARedirectInOrderUntilA6xx) {
  StartInvite();
  Respond(300, {{"Contact", "<sip:last@listed.example>;q=0.1, <sip:second@listed.example>;q=0.5"},
                {"Contact", "<sip:a@unlisted.example>, <sip:first@listed.example>;q=0.9"}});
  EXPECT_EQ(ParseLastInvite().request_uri.user, "first");
  Respond(480);
  EXPECT_EQ(ParseLastInvite().request_uri.user, "second");
  Respond(603);
  EXPECT_EQ(failure_.value().status, 603);
}

TEST_F(OutgoingInviteTest, ReportsWhyItsConnectionCannotOpen) {
  StartInvite();
  streams_.close_handler(proxy_address_, "Connection refused");
  world_.RunFor(1ms);
  EXPECT_EQ(failure_.value().reason,
            "the TCP connection to address=10.0.0.2:5060 has failed: Connection refused");
  EXPECT_EQ(failure_->status, 0);
}

TEST_F(OutgoingInviteTest, ReportsAPeerThatClosesEachConnection) {
  StartInvite();
  for (int count = 0; count < 3; ++count) {
    ASSERT_FALSE(failure_);
    streams_.close_handler(proxy_address_, "");
    world_.RunFor(1s);
  }
  EXPECT_THAT(failure_.value().reason, HasSubstr("closes it without a response"));
}

TEST_F(OutgoingInviteTest, ContinuesOverTcpIfALargeDatagramIsLost) {
  policy_.proxy->protocol = SipProtocol::kUdp;
  StartInvite();
  world_.RunFor(4s);
  ASSERT_THAT(streams_.messages, ElementsAre(HasSubstr("Via: SIP/2.0/TCP")));
  Respond(180);
  invite_->Cancel();
  EXPECT_THAT(streams_.messages.back(),
              testing::AllOf(testing::StartsWith("CANCEL"), HasSubstr("SIP/2.0/TCP")));
  Respond(200);
  EXPECT_TRUE(answer_);
}

TEST_F(OutgoingInviteTest, OutlastsTheFailureOfItsTcpCopy) {
  policy_.proxy->protocol = SipProtocol::kUdp;
  StartInvite();
  world_.RunFor(2s);
  Respond(482);
  streams_.close_handler(proxy_address_, "Connection refused");
  world_.RunFor(10s);
  EXPECT_FALSE(failure_);
}

TEST_F(OutgoingInviteTest, OutlastsACalleeThatTakesTheForwardedTcpCopyForAMergedRequest) {
  policy_.proxy->protocol = SipProtocol::kUdp;
  StartInvite();
  world_.RunFor(1s);
  EXPECT_THAT(streams_.messages, testing::IsEmpty());
  world_.RunFor(1s);
  Respond(100);
  Respond(482);
  EXPECT_THAT(streams_.messages.back(), testing::StartsWith("ACK"));
  EXPECT_FALSE(failure_);
}

TEST_F(OutgoingInviteTest, KeepsRingingIfTheProxyTimesTheOtherCopyOut) {
  policy_.proxy->protocol = SipProtocol::kUdp;
  StartInvite();
  world_.RunFor(2s);
  const auto respond_over_udp = [&, socket = world_.AddHost().BindDatagramSocket(5060)](int status) {
    socket->SendDatagram(host_.GetAddress(5060),
                         AsBytes(CreateSipResponse(ParseLastInvite(), status, "b").ToString()));
    world_.RunFor(1s);
  };
  respond_over_udp(180);
  Respond(100);
  Respond(408);
  EXPECT_FALSE(failure_);
  respond_over_udp(486);
  EXPECT_EQ(failure_.value().status, 486);
}

TEST(DialPolicyTest, TakesARequestForTheTrunksOwnOnlyIfNoOtherHostHasSentIt) {
  const SocketAddress trunk = *SocketAddress::FromIp("10.0.2.1", 5060);
  const DialPolicy policy{.authorized_peers = {*IpNetwork::Parse("10.0.2.0/28")}};
  const auto is_sent_by_trunk = [&](std::vector<std::string> vias, const SocketAddress& source) {
    for (std::string& via : vias) via = fmt::format("SIP/2.0/UDP {};branch=z9hG4bK1", via);
    const SipMessage invite{.method = "INVITE",
                            .request_uri = {"sip:node"},
                            .vias = std::move(vias),
                            .from = {"sip:pbx", "a"},
                            .to = {"sip:node"},
                            .call_id = "call",
                            .sequence_number = 1};
    return policy.IsSentByTrunk(*SipMessage::Parse(invite.ToString(), source), source);
  };
  EXPECT_TRUE(is_sent_by_trunk({"pbx.example"}, trunk));
  EXPECT_TRUE(is_sent_by_trunk({"10.0.2.1", "10.0.2.2"}, trunk));
  EXPECT_FALSE(is_sent_by_trunk({"10.0.2.1"}, *SocketAddress::FromIp("10.0.3.1", 5060)));
  EXPECT_FALSE(is_sent_by_trunk({"10.0.2.1", "10.0.2.2;received=10.0.3.1"}, trunk));
  EXPECT_FALSE(is_sent_by_trunk({"10.0.2.1", "caller.example"}, trunk));
}

// The expected values are from Python's hashlib.
TEST(DigestResponseTest, ComputesSessionAlgorithmsAndCoversTheBody) {
  const SipMessage request{.method = "INVITE", .request_uri = {"sip:a"}, .from = {.tag = "c"}, .body = "v=0"};
  const auto answer_challenge = [&](const char* algorithm, const char* qop) {
    return CreateDigestResponse(
        request, {{"realm", "r"}, {"nonce", "n"}, {"algorithm", algorithm}, {"qop", qop}}, {"u", "p"}, 10);
  };
  EXPECT_THAT(answer_challenge("MD5-sess", "auth"), HasSubstr("daadcb4bba452879d894ed1bdb26c941"));
  EXPECT_THAT(answer_challenge("MD5", "auth-int"), HasSubstr("252749db4f550912187e311f60ead4de"));
}

}  // namespace
}  // namespace ronde
