#include "rtc/sip/sip_message.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <boost/algorithm/string/erase.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <set>

#include "rtc/sip/sip_credentials.h"
#include "rtc/sip/sip_dialog.h"
#include "rtc/sip/sip_endpoint.h"
#include "testing/simulated_io/simulated_world.h"

namespace ronde {
namespace {

using ::testing::HasSubstr;

constexpr std::string_view kKey = "key";
constexpr WallTime kNow{1'800'000'000s};
// Compact and oddly cased names, a folded line, and two hops in one Via.
constexpr std::string_view kInvite =
    "INVITE sip:call%2A12@node SIP/2.0\r\n"
    "v: SIP/2.0/UDP 10.0.0.1;rport;branch=z9hG4bK1, SIP/2.0/TCP 192.168.0.2;received=203.0.113.7\r\n"
    "Record-Route: <sip:10.0.0.1:5080;lr>\r\n"
    "f: \"Salle \\\"A\\\" \xff\"\r\n <sip:room@example.com>;tag=1\r\n"
    "TO: sip:call@node\r\ni: id\r\ncseq: 7 INVITE\r\nm: <sip:room@192.168.0.2>\r\nx: 120;refresher=UAS\r\n"
    "k: replaces, timer\r\nc: Application/SDP\r\nl: 5\r\n\r\nv=0\r\n";

SocketAddress GetSource() { return *SocketAddress::Parse("10.0.0.1:4000"); }
SipMessage ParseMessage(std::string_view text) { return *SipMessage::Parse(text, GetSource()); }

TEST(SipMessageTest, ReadsHeadersInEveryPermittedForm) {
  const SipMessage invite = ParseMessage(kInvite);
  EXPECT_EQ(invite.request_uri.user, "call*12");
  EXPECT_EQ(invite.display_name, "Salle \"A\" ");
  EXPECT_EQ(invite.via_addresses.at(1).FormatIp(), "203.0.113.7");
  EXPECT_EQ(invite.session_expires->refresher, "uas");
  EXPECT_TRUE(invite.supports_session_timer && invite.HasSdp());
  EXPECT_THAT(CreateSipResponse(invite, 200, "2").ToString(),
              ::testing::AllOf(HasSubstr("rport=4000"), HasSubstr("To: <sip:call@node>;tag=2\r\n"),
                               HasSubstr("Record-Route")));
  EXPECT_FALSE(SipMessage::Parse(boost::erase_first_copy(std::string(kInvite), "i: id\r\n"), GetSource()));
  EXPECT_EQ(ParseMessage(kInvite.substr(0, kInvite.size() - 1)).defect->status, 400);
}

TEST(SipMessageTest, RoutesRequestsThroughTheProxyAndNeverToAThirdParty) {
  SipMessage invite = ParseMessage(kInvite);
  SipDialog dialog = SipDialog::CreateForCallee(invite, {SipProtocol::kUdp, GetSource()}, "2");
  EXPECT_EQ(dialog.next_hop.address.ToString(), "10.0.0.1:5080");
  EXPECT_THAT(dialog.CreateRequest("BYE").ToString(), HasSubstr("Route: <sip:10.0.0.1:5080;lr>"));
  invite.record_routes.clear();
  EXPECT_EQ(SipDialog::CreateForCallee(invite, {SipProtocol::kUdp, GetSource()}, "2").next_hop.address,
            GetSource());
}

TEST(SipMessageTest, FollowsAStrictRouteAndASecureUri) {
  SipMessage invite = ParseMessage(boost::erase_first_copy(std::string(kInvite), ";lr"));
  EXPECT_FALSE(SipDialog::CreateForCallee(invite, {}, "2").is_secure);
  invite.request_uri.text = "SIPS:call@node";
  SipDialog dialog = SipDialog::CreateForCallee(invite, {SipProtocol::kTls, GetSource()}, "2");
  EXPECT_TRUE(dialog.is_secure);
  EXPECT_THAT(
      dialog.CreateRequest("BYE").ToString(),
      ::testing::AllOf(HasSubstr("BYE sip:10.0.0.1:5080 SIP"), HasSubstr("Route: <sip:room@192.168.0.2>")));
}

TEST(SipMessageTest, ReadsAnyTokenAsAMethod) {
  const std::string method = "!A-b_*+`.%c'~";
  const SipMessage request = ParseMessage(boost::replace_all_copy(std::string(kInvite), "INVITE", method));
  EXPECT_FALSE(request.defect);
  EXPECT_THAT(CreateSipResponse(request, 405).ToString(), HasSubstr("CSeq: 7 " + method));
}

RC_GTEST_PROP(SipMessageTest, KeepsAnyTextInsideItsHeader, (const std::string& text)) {
  SipMessage response = CreateSipResponse(ParseMessage(kInvite), 400);
  response.AddHeader("X-Text", text + "\r\nX-Injected: 1");
  RC_ASSERT(ParseMessage(response.ToString()).FindHeader("X-Injected").empty());
}

TEST(SipMessageTest, FramesAStream) {
  for (size_t size = 0; size < kInvite.size(); ++size)
    EXPECT_EQ(*MeasureSipMessage(kInvite.substr(0, size)), 0);
  EXPECT_EQ(*MeasureSipMessage(std::string(kInvite) + "BYE"), kInvite.size());
  EXPECT_EQ(*MeasureSipMessage("\r\nINVITE"), 2);
  EXPECT_FALSE(MeasureSipMessage("A\r\nContent-Length: 40000\r\n\r\n"));
  EXPECT_FALSE(MeasureSipMessage("A\r\nContent-Length: -1\r\n\r\n"));
  EXPECT_FALSE(MeasureSipMessage(std::string(kMaxSipMessageSize + 1, 'a')));
}

// Answers the challenge that a node issues at `kNow`.
SipMessage CreateAuthorizedInvite(const std::string& call_id, const SipCredentials& credentials) {
  SipMessage invite = ParseMessage(kInvite);
  invite.request_uri.text = "sip:" + call_id + "@node";
  SipMessage challenge = CreateSipResponse(invite, 401);
  challenge.AddHeader("WWW-Authenticate", CreateDigestChallenge(invite, GetSource(), kKey, kNow));
  invite.AddHeader(
      "Authorization",
      CreateDigestResponse(invite, ParseMessage(challenge.ToString()).digests.at(0), credentials));
  return ParseMessage(invite.ToString());
}

TEST(SipCredentialsTest, BindsADigestToItsClaimsSourceAndTime) {
  JoinClaims claims{"call", "san.1", "", "speaker", NodeId{3}, kNow + 30s};
  const SipCredentials credentials = *CreateSipCredentials(claims, kKey);
  const SipMessage invite = CreateAuthorizedInvite("call", credentials);
  EXPECT_EQ(*AuthenticateInvite(invite, GetSource(), kKey, kNow), claims);
  const auto get_code = [](const SipMessage& message, WallTime now, SocketAddress source = GetSource()) {
    return AuthenticateInvite(message, source, kKey, now).GetError().code;
  };
  EXPECT_EQ(get_code(invite, kNow + 30s), ErrorCode::kPermissionDenied);
  EXPECT_EQ(get_code(invite, kNow + 61s), ErrorCode::kUnauthenticated);
  EXPECT_EQ(get_code(invite, kNow, SocketAddress::FromIpv4(1, 1)), ErrorCode::kUnauthenticated);
  EXPECT_EQ(get_code(CreateAuthorizedInvite("other", credentials), kNow), ErrorCode::kPermissionDenied);
  EXPECT_EQ(
      get_code(CreateAuthorizedInvite("call", {boost::replace_first_copy(credentials.username, "s", "as"),
                                               credentials.password}),
               kNow),
      ErrorCode::kPermissionDenied);
  claims.call_id = kAnyCallId;
  EXPECT_EQ(AuthenticateInvite(CreateAuthorizedInvite("other", *CreateSipCredentials(claims, kKey)),
                               GetSource(), kKey, kNow)
                ->call_id,
            "other");
}

TEST(SipCredentialsTest, ExpiresAPinWithItsDay) {
  const SipMessage invite{.request_uri = {.user = "call*" + CreateSipPin("call", kNow, kKey)}};
  EXPECT_TRUE(AuthenticateInvite(invite, GetSource(), kKey, kNow));
  EXPECT_FALSE(AuthenticateInvite(invite, GetSource(), kKey, kNow + 24h));
  EXPECT_FALSE(AuthenticateInvite(invite, GetSource(), "other key", kNow));
}

TEST(SipEndpointTest, CompletesEachTransactionOnceOverALossyNetwork) {
  simulation::SimulatedWorld world(1);
  world.GetNetwork().SetDefaultConditions({.delay = 10ms, .loss_probability = 0.2});
  simulation::SimulatedHost& caller_host = world.AddHost();
  simulation::SimulatedHost& callee_host = world.AddHost();
  const auto caller_socket = caller_host.BindDatagramSocket();
  const auto callee_socket = callee_host.BindDatagramSocket();
  Counters counters;
  std::multiset<uint32_t> invited;
  std::set<uint32_t> acknowledged;
  std::multiset<int> statuses;
  SipEndpoint caller(caller_host, {.udp = caller_socket.get(), .address = caller_socket->GetLocalAddress()},
                     counters, [](const SipMessage&, const SipPeer&) {});
  SipEndpoint callee(callee_host, {.udp = callee_socket.get()}, counters,
                     [&](const SipMessage& request, const SipPeer& peer) {
                       if (request.method == "ACK") return void(acknowledged.insert(request.sequence_number));
                       invited.insert(request.sequence_number);
                       callee.SendResponse(
                           CreateSipResponse(request, request.sequence_number % 2 == 0 ? 200 : 486, "2"),
                           peer);
                     });
  SipMessage invite = ParseMessage(kInvite);
  for (invite.sequence_number = 0; invite.sequence_number <= 50; ++invite.sequence_number) {
    const SocketAddress destination =
        invite.sequence_number < 50 ? callee_socket->GetLocalAddress() : callee_host.GetAddress(1);
    caller.SendRequest(invite, {SipProtocol::kUdp, destination},
                       [&](const SipMessage& response) { statuses.insert(response.status); });
  }
  world.RunFor(70s);
  EXPECT_EQ(invited.size(), 50);
  EXPECT_EQ(acknowledged.size(), 50);
  EXPECT_THAT((std::array{statuses.count(200), statuses.count(486), statuses.count(408)}),
              ::testing::ElementsAre(25, 25, 1));
}

}  // namespace
}  // namespace ronde
