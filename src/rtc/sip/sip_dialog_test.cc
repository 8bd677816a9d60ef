#include "rtc/sip/sip_dialog.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace ronde {
namespace {

SipPeer CreatePeer(std::string_view ip, SipProtocol protocol = SipProtocol::kUdp) {
  return {protocol, *SocketAddress::FromIp(ip, 5060), 5060};
}

SipMessage ParseMessage(std::string_view start_line, std::string_view headers, const SipPeer& peer) {
  return *SipMessage::Parse(
      fmt::format("{}\r\nVia: SIP/2.0/UDP {};branch=z9hG4bK1\r\n{}\r\nFrom: <sip:a@a.example>;tag=a\r\n"
                  "To: <sip:b@b.example>\r\nCall-ID: call\r\nCSeq: 1 INVITE\r\n\r\n",
                  start_line, peer.address.ToString(), headers),
      peer.address);
}

std::string DescribeHop(const SipDialog& dialog) {
  return fmt::format("{} {}", std::array{"udp", "tcp", "tls"}[static_cast<size_t>(dialog.next_hop.protocol)],
                     dialog.next_hop.address.ToString());
}

TEST(SipDialogTest, CallerFollowsTheRouteOrContactWithinTheScopeOfItsPeer) {
  for (const auto& [peer, headers, expected_hop] : std::vector<std::tuple<SipPeer, std::string, std::string>>{
           {CreatePeer("10.0.0.1"), "Contact: <sip:b@10.1.0.2:5070>", "udp 10.1.0.2:5070"},
           {CreatePeer("198.51.100.1"), "Contact: <sip:203.0.113.2;transport=TCP>", "tcp 203.0.113.2:5060"},
           {CreatePeer("10.0.0.1"), "Contact: <sip:10.0.0.1:5070;transport=tcp>", "tcp 10.0.0.1:5070"},
           {CreatePeer("10.0.0.1"),
            "Contact: <sip:10.0.0.2>\r\nRecord-Route: <sip:10.0.0.3;lr>, <sip:10.0.0.4;lr>",
            "udp 10.0.0.4:5060"},
           {CreatePeer("10.0.0.1", SipProtocol::kTls), "Contact: <sips:10.0.0.2>", "tls 10.0.0.2:5061"},
           {CreatePeer("10.0.0.1", SipProtocol::kTls), "Contact: <sip:10.0.0.2>", "tls 10.0.0.1:5060"},
           {CreatePeer("10.0.0.1", SipProtocol::kTcp), "Contact: <sip:10.0.0.1:5070>", "tcp 10.0.0.1:5060"},
           {CreatePeer("10.0.0.1"), "Contact: <sip:192.168.0.2>", "udp 10.0.0.1:5060"},
           {CreatePeer("10.0.0.1"), "Contact: <sip:gateway.example>", "udp 10.0.0.1:5060"},
           {CreatePeer("198.51.100.1"), "Contact: <sip:10.0.0.2>", "udp 198.51.100.1:5060"},
           {CreatePeer("198.51.100.1"), "Contact: <sip:127.0.0.1>", "udp 198.51.100.1:5060"},
           {CreatePeer("198.51.100.1"), "Contact: <sip:169.254.0.1>", "udp 198.51.100.1:5060"},
           {CreatePeer("198.51.100.1"), "Contact: <sip:[2001:db8::1]>", "udp 198.51.100.1:5060"}}) {
    EXPECT_EQ(
        DescribeHop(SipDialog::CreateForCaller({}, ParseMessage("SIP/2.0 200 OK", headers, peer), peer)),
        expected_hop)
        << headers;
  }
}

TEST(SipDialogTest, CalleeBypassesAProxyThatDoesNotRecordItsRoute) {
  const SipPeer proxy = CreatePeer("10.0.0.1");
  for (const auto& [headers, expected_hop] :
       {std::pair("Via: SIP/2.0/UDP 10.0.0.2", "udp 10.0.0.2:5060"),
        {"Via: SIP/2.0/UDP 10.0.0.2\r\nRecord-Route: <sip:10.0.0.1;lr>", "udp 10.0.0.1:5060"},
        {"Via: SIP/2.0/UDP 10.0.0.2;received=10.0.0.3", "udp 10.0.0.1:5060"}}) {
    const SipMessage invite = ParseMessage("INVITE sip:b@b.example SIP/2.0",
                                           fmt::format("{}\r\nContact: <sip:10.0.0.2>", headers), proxy);
    EXPECT_EQ(DescribeHop(SipDialog::CreateForCallee(invite, proxy, "b")), expected_hop) << headers;
  }
}

TEST(SipDialogTest, FollowsANewContactInTheResponseToAReinvite) {
  const SipPeer peer = CreatePeer("10.0.0.1");
  SipDialog dialog =
      SipDialog::CreateForCaller({}, ParseMessage("SIP/2.0 200 OK", "Contact: <sip:10.0.0.1>", peer), peer);
  dialog.HandleRefreshResponse(ParseMessage("SIP/2.0 200 OK", "Contact: <sip:10.0.0.2:5070>", peer));
  EXPECT_EQ(DescribeHop(dialog), "udp 10.0.0.2:5070");
}

}  // namespace
}  // namespace ronde
