// The least work that serves the clients of peer_load: decrypt a packet once, replace its SSRC and encrypt it
// for each subscriber, with one GSO message per frame and subscriber. It has no feedback, retransmission,
// keyframe requests or congestion control. It prints its port and process ID as JSON.

#include <fmt/format.h>
#include <unistd.h>

#include <boost/json/object.hpp>
#include <boost/json/serialize.hpp>
#include <list>
#include <regex>

#include "platform/http_server.h"
#include "platform/udp_socket.h"
#include "rtc/ice/datagram_kind.h"
#include "rtc/ice/ice_lite_agent.h"
#include "rtc/srtp/srtp_receiver.h"
#include "rtc/srtp/srtp_sender.h"
#include "rtc/webrtc/webrtc_transport.h"
#include "tools/signalling_client/json_fields.h"

namespace ronde::tools {
namespace {

struct Member;

struct Subscription {
  Member* member;
  uint32_t ssrc;
};

struct Source {
  uint32_t ssrc = 0;
  MediaKind kind = MediaKind::kVideo;
  std::vector<Subscription> subscriptions;
  Bytes frame;  // The packets since the last marker bit.
  std::vector<size_t> packet_sizes;
};

struct Member {
  std::optional<SrtpSender> sender;
  SocketAddress address;
  std::optional<SrtpReceiver> receiver;
  std::vector<Source> sources;
  std::unique_ptr<WebSocket> web_socket;
  AnsweredOffer offer;
  std::optional<IceLiteAgent> ice_agent;
  std::optional<DtlsTransport> dtls;
};

class BareForwarder final : public HttpService, private WebRtcTransport {
 public:
  BareForwarder(EventLoop& loop, DatagramSocket& socket, Counters& counters)
      : WebRtcTransport(loop, {socket.GetLocalAddress()}), loop_(loop), socket_(socket), counters_(counters) {
    socket.SetReceiver([this](const SocketAddress& source, MutableByteView datagram, Timestamp) {
      ReceiveDatagram(source, datagram);
    });
  }

  void HandleRequest(HttpRequest /*request*/, HttpResponder /*responder*/) override {}

  void AcceptWebSocket(std::string_view /*target*/, std::unique_ptr<WebSocket> web_socket) override {
    Member& member = members_.emplace_back();
    member.web_socket = std::move(web_socket);
    member.web_socket->SetCallbacks(
        {[this, &member](std::string_view text) {
           RONDE_CHECK(ReadJson(text, [&](const boost::json::value& join) { HandleJoin(member, join); }));
         },
         [] {}});
  }

 private:
  std::unique_ptr<MediaConnection> CreateConnection(AnsweredOffer /*offer*/,
                                                    PeerConnectionCallbacks /*callbacks*/) override {
    return nullptr;
  }

  void HandleJoin(Member& member, const boost::json::value& join) {
    // Without header extensions, each header has the fixed size, and the clients send no transport feedback.
    static const std::regex kExtensionLine("a=extmap:.*\r\n");
    member.offer = *AnswerOffer(std::regex_replace(GetString(join, "sdp"), kExtensionLine, ""));
    members_by_ufrag_[member.offer.local_credentials.ufrag] = &member;
    member.ice_agent.emplace(socket_, member.offer.local_credentials, member.offer.remote_credentials,
                             IceLiteAgent::Callbacks{[this, &member](const SocketAddress& address) {
                                                       member.address = address;
                                                       members_by_address_[address] = &member;
                                                     },
                                                     [](const SocketAddress&) {}});
    member.dtls.emplace(
        GetDtlsContext(), member.offer.session.dtls_role, member.offer.session.remote_fingerprint,
        [this, &member](ByteView datagram) { socket_.SendDatagram(member.address, datagram); });
    for (const TrackParameters& track : member.offer.session.rtp_parameters.tracks) {
      if (track.direction == TrackDirection::kReceive)
        member.sources.push_back({*track.layers[0].ssrc, track.kind});
    }
    std::vector<Member*>& call = calls_[GetString(join, "call_id")];
    call.push_back(&member);
    if (call.size() < GetInteger<size_t>(join, "call_size")) return;
    for (Member* subscriber : call) SubscribeAndAnswer(*subscriber, call);
  }

  static void SubscribeAndAnswer(Member& subscriber, const std::vector<Member*>& call) {
    std::vector<TrackParameters>& slots = subscriber.offer.session.rtp_parameters.tracks;
    for (Member* publisher : call) {
      if (publisher == &subscriber) continue;
      for (Source& source : publisher->sources) {
        const auto slot = std::ranges::find_if(slots, [&](const TrackParameters& track) {
          return track.direction == TrackDirection::kSend && track.kind == source.kind;
        });
        source.subscriptions.push_back({&subscriber, *slot->layers[0].ssrc});
        slots.erase(slot);
      }
    }
    subscriber.web_socket->SendMessage(boost::json::serialize(boost::json::object{
        {"type", "joined"}, {"participant_id", 0}, {"node_id", 0}, {"sdp", subscriber.offer.answer_sdp}}));
  }

  void ReceiveDatagram(const SocketAddress& address, MutableByteView datagram) {
    const DatagramKind kind = ClassifyDatagram(datagram);
    if (kind == DatagramKind::kRtp) {
      Member& member = *members_by_address_.at(address);
      if (const auto packet = member.receiver->DecryptRtpPacket(datagram)) ForwardPacket(member, *packet);
    } else if (kind == DatagramKind::kStun) {
      const std::optional<StunMessage> message = StunMessage::Parse(datagram);
      Member& member = *members_by_ufrag_.at(std::string(message->recipient_ufrag));
      RONDE_CHECK(member.ice_agent->HandleMessage(*message, address, loop_.GetNow()));
      RONDE_CHECK(member.dtls->StartHandshake(loop_.GetNow()));
    } else if (kind == DatagramKind::kDtls) {
      Member& member = *members_by_address_.at(address);
      if (const std::optional<SrtpKeys> keys = *member.dtls->HandleDatagram(datagram, loop_.GetNow())) {
        member.sender.emplace(keys->send, socket_, counters_);
        member.receiver.emplace(keys->receive, counters_);
      }
    }
  }

  void ForwardPacket(Member& publisher, ByteView packet) {
    const auto source = std::ranges::find(publisher.sources,
                                          LoadBigEndian<uint32_t>(&packet[kSrtpSsrcOffset]), &Source::ssrc);
    if (source == publisher.sources.end()) return;
    AppendBytes(source->frame, packet);
    source->packet_sizes.push_back(packet.size());
    const bool has_marker = (packet[1] & 0x80) != 0;
    if (source->kind == MediaKind::kVideo && !has_marker) return;
    for (const auto& [member, ssrc] : source->subscriptions) {
      packets_.clear();
      MutableByteView remaining = source->frame;
      for (const size_t size : source->packet_sizes) {
        StoreBigEndian(&remaining[kSrtpSsrcOffset], ssrc);
        packets_.push_back({.header = remaining.first(kSrtpFixedHeaderSize),
                            .payload = remaining.first(size).subspan(kSrtpFixedHeaderSize)});
        remaining = remaining.subspan(size);
      }
      member->sender->SendRtpPackets(member->address, packets_);
    }
    source->frame.clear();
    source->packet_sizes.clear();
  }

  EventLoop& loop_;
  DatagramSocket& socket_;
  Counters& counters_;
  std::list<Member> members_;
  std::map<std::string, std::vector<Member*>> calls_;
  std::map<std::string, Member*> members_by_ufrag_;
  std::unordered_map<SocketAddress, Member*, SocketAddressHash> members_by_address_;
  std::vector<OutgoingPacket> packets_;
};

}  // namespace
}  // namespace ronde::tools

int main() {
  ronde::EventLoop loop;
  ronde::Counters counters;
  const ronde::SocketAddress address = *ronde::SocketAddress::FromIp("127.0.0.1", 0);
  const std::unique_ptr<ronde::DatagramSocket> socket = *ronde::CreateUdpSocket(loop, counters, address);
  ronde::tools::BareForwarder forwarder(loop, *socket, counters);
  const std::unique_ptr<ronde::HttpServer> server = *ronde::HttpServer::Start(loop, address, forwarder);
  fmt::print("{{\"port\": {}, \"processId\": {}}}\n", server->GetLocalAddress().port, getpid());
  std::fflush(stdout);
  loop.Run();
  return 0;
}
