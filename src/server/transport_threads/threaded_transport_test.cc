#include "server/transport_threads/threaded_transport.h"

#include <gmock/gmock.h>

#include "base/failover_budget.h"
#include "media/stamp/synthetic_video_stream.h"
#include "platform/tcp_test_client.h"
#include "platform/udp_socket.h"
#include "rtc/ice/datagram_kind.h"
#include "rtc/webrtc/client_offer.h"
#include "server/local_cluster/port_reservations.h"

namespace ronde {
namespace {

constexpr int kCameraTrack = 0;
constexpr int kSlotTrack = 1;
constexpr int kThreadCount = 4;
constexpr TimeDelta kTimeout = 20s;

std::unique_ptr<DatagramSocket> BindLoopbackSocket(EventLoop& loop, Counters& counters) {
  return *CreateUdpSocket(loop, counters, *SocketAddress::FromIp("127.0.0.1", 0));
}

// A client's socket behind a NAT whose mapping can change.
class RemappedSocket : public DatagramSocket {
 public:
  RemappedSocket(EventLoop& loop, Counters& counters)
      : loop_(loop), counters_(counters), socket_(BindLoopbackSocket(loop, counters)) {}

  // Repeats the last STUN check from the new address, as a client does that notices the change.
  // Returns the socket of the released address.
  std::unique_ptr<DatagramSocket> ChangeMapping(const SocketAddress& server,
                                                std::unique_ptr<DatagramSocket> socket = nullptr) {
    if (!socket) socket = BindLoopbackSocket(loop_, counters_);
    std::swap(socket, socket_);
    socket_->SetReceiver(receiver_);
    socket_->SendDatagram(server, last_check_);
    return socket;
  }

  SocketAddress GetLocalAddress() const override { return socket_->GetLocalAddress(); }
  void SetReceiver(Receiver receiver) override { socket_->SetReceiver(receiver_ = std::move(receiver)); }
  MutableByteView QueueMessage(const SocketAddress& destination, size_t size, size_t segment_size) override {
    FlushMessage();
    message_.resize(size);
    send_message_ = [=, this] {
      std::ranges::copy(message_, socket_->QueueMessage(destination, size, segment_size).begin());
    };
    flush_timer_.StartAfter({});
    return message_;
  }

 private:
  void FlushMessage() {
    if (!send_message_) return;
    if (ClassifyDatagram(message_) == DatagramKind::kStun) last_check_ = message_;
    std::exchange(send_message_, nullptr)();
  }

  EventLoop& loop_;
  Counters& counters_;
  std::unique_ptr<DatagramSocket> socket_;
  Receiver receiver_;
  Bytes message_;
  Bytes last_check_;
  std::function<void()> send_message_;
  Timer flush_timer_{loop_, [this] { FlushMessage(); }};
};

void BlockMediaThread(TimeDelta duration) {
  EventLoop loop;
  Counters counters;
  const auto transport =
      *ThreadedTransport::Start(loop, counters, {{*SocketAddress::FromIp("127.0.0.1", 0)}}, 1);
  RtpLoop& media_loop = *transport->ListRtpLoops().front();
  std::atomic<bool> has_returned = false;
  // A payload of this size does not fit an iteration of the main loop.
  media_loop.PostSendTask(10 << 20, [&] {
    std::this_thread::sleep_for(duration);
    has_returned = true;
  });
  loop.RunUntil([&] { return has_returned.load(); }, kTimeout);
}

void BlockPeriodically(Scheduler& scheduler) {
  std::this_thread::sleep_for(5ms);
  scheduler.ScheduleTask(ReadMonotonicClock() + 5ms, [&scheduler] { BlockPeriodically(scheduler); });
}

TEST(ThreadedTransportDeathTest, AbortsWithinFailoverDeadlineIfMediaThreadHangs) {
  EXPECT_DEATH(BlockMediaThread(kFailoverDeadline), "is_media_thread_hung");
}

class ThreadedTransportTest : public testing::Test {
 protected:
  // A client, and the server's connection that echoes its camera.
  struct Client {
    RemappedSocket socket;
    // Replaces `socket` if it is set.
    std::unique_ptr<DatagramSocket> other_socket;
    SyntheticVideoStream stream{Codec::kVp8, {320, 180, 30, 1, DataRate::FromKbps(300)}, 1};
    std::unique_ptr<MediaConnection> server_connection;
    std::unique_ptr<PeerConnection> connection;
    std::vector<Bytes> sent_payloads;
    std::vector<Bytes> echoed_payloads;
  };

  Client& AddClient(std::unique_ptr<DatagramSocket> other_socket = nullptr) {
    Client& client = *clients_.emplace_back(new Client{{loop_, client_counters_}, std::move(other_socket)});
    const ClientOffer offer(loop_, client_context_,
                            {{MediaKind::kVideo, TrackDirection::kSend, {Codec::kVp8}},
                             {MediaKind::kVideo, TrackDirection::kReceive, {Codec::kVp8}}});
    AnsweredOffer answered = *transport_->AnswerOffer(offer.GetSdp());
    answered.affinity_key = affinity_key_;
    DatagramSocket& socket = client.other_socket ? *client.other_socket : client.socket;
    client.connection = *offer.AcceptAnswer(answered.answer_sdp, socket, client_counters_, {},
                                            {.on_frame = [&client](const ReceivedFrame& received) {
                                              client.echoed_payloads.push_back(received.frame->payload);
                                            }});
    client.server_connection = transport_->CreateConnection(
        std::move(answered), {.on_frame = [&client](const ReceivedFrame& received) {
          client.server_connection->SendFrame(kSlotTrack, 0, received.frame, received.rtp_timestamp);
        }});
    return client;
  }

  bool WaitForAllClients(const std::function<bool(const Client&)>& condition) {
    return loop_.RunUntil(
        [&] { return std::ranges::all_of(clients_, [&](const auto& client) { return condition(*client); }); },
        kTimeout);
  }

  bool WaitUntilConnected() {
    return WaitForAllClients([](const Client& client) {
      return client.connection->IsConnected() && client.server_connection->IsConnected();
    });
  }

  // Sends frames until each client has received `frame_count` more, and compares them.
  void ExpectEcho(size_t frame_count) {
    const size_t expected_count = clients_.front()->sent_payloads.size() + frame_count;
    Timer timer(loop_, [&] {
      for (const auto& client : clients_) {
        const auto frame = std::make_shared<Frame>(client->stream.GenerateFrame({}, false));
        client->sent_payloads.push_back(frame->payload);
        client->connection->SendFrame(kCameraTrack, 0, frame, 3000 * client->sent_payloads.size());
      }
    });
    timer.StartPeriodic(33ms);
    ASSERT_TRUE(WaitForAllClients(
        [&](const Client& client) { return client.echoed_payloads.size() >= expected_count; }));
    for (const auto& client : clients_) {
      EXPECT_TRUE(std::equal(client->echoed_payloads.begin(), client->echoed_payloads.end(),
                             client->sent_payloads.begin()));
    }
  }

  // Returns whether the clients' datagrams have come to reach their own threads.
  bool WaitUntilNothingIsForwarded() {
    for (const Timestamp deadline = loop_.GetNow() + kTimeout; !HasFailure() && loop_.GetNow() < deadline;) {
      const uint64_t forwarded_count = counters_.GetCounter("media_thread_forwarded_datagrams");
      // The threads report their counters twice in this time.
      ExpectEcho(15);
      if (counters_.GetCounter("media_thread_forwarded_datagrams") == forwarded_count) return true;
    }
    return false;
  }

  std::string affinity_key_;
  EventLoop loop_;
  Counters counters_;
  Counters client_counters_;
  PortReservations reservations_;
  // Free for both UDP and TCP.
  const SocketAddress address_ = *reservations_.ReserveFreeAddress(18000);
  std::unique_ptr<ThreadedTransport> transport_ =
      *ThreadedTransport::Start(loop_, counters_, {{address_}}, kThreadCount);
  DtlsContext client_context_;
  std::vector<std::unique_ptr<Client>> clients_;
};

TEST_F(ThreadedTransportTest, FollowsClientsWhoseNewAddressesReachOtherThreads) {
  for (int index = 0; index < 16; ++index) AddClient();
  ASSERT_TRUE(WaitUntilConnected());
  ExpectEcho(10);
  EXPECT_EQ(counters_.GetCounter("media_thread_forwarded_datagrams"), 0);
  for (const auto& client : clients_) client->socket.ChangeMapping(address_);
  ExpectEcho(10);
  EXPECT_TRUE(
      loop_.RunUntil([&] { return counters_.GetCounter("media_thread_forwarded_datagrams") > 0; }, kTimeout));
}

TEST_F(ThreadedTransportTest, FollowsClientsThatTakeTheAddressesThatOthersHaveReleased) {
  for (int index = 0; index < 16; ++index) AddClient();
  ASSERT_TRUE(WaitUntilConnected());
  ExpectEcho(5);
  std::unique_ptr<DatagramSocket> released_socket;
  for (const auto& client : clients_)
    released_socket = client->socket.ChangeMapping(address_, std::move(released_socket));
  released_socket.reset();
  ExpectEcho(10);
}

TEST_F(ThreadedTransportTest, SteersClientsOfOneCallToOneThread) {
  affinity_key_ = "call";
  for (int index = 0; index < 8; ++index) AddClient();
  ASSERT_TRUE(WaitUntilConnected());
  EXPECT_TRUE(WaitUntilNothingIsForwarded());
  for (const auto& client : clients_) client->socket.ChangeMapping(address_);
  EXPECT_TRUE(WaitUntilNothingIsForwarded());
  const auto has_sent = [](const EventLoop* loop) {
    return loop->GetMeter().sent_message_count.GetValue() > 0;
  };
  const std::vector<const EventLoop*> loops = transport_->ListEventLoops();
  // The first is the main loop, which runs the clients.
  EXPECT_EQ(std::count_if(loops.begin() + 1, loops.end(), has_sent), 1);
}

TEST_F(ThreadedTransportTest, BusyThreadsDriveThemselves) {
  const std::vector<RtpLoop*> loops = transport_->ListRtpLoops();
  // Each thread is then half busy.
  for (RtpLoop* loop : loops) loop->PostTask([loop] { BlockPeriodically(loop->GetScheduler()); });
  const auto is_self_driven = [](RtpLoop* loop) {
    return dynamic_cast<MediaThread&>(*loop).GetDriver().IsSelfDriven();
  };
  ASSERT_TRUE(loop_.RunUntil([&] { return std::ranges::all_of(loops, is_self_driven); }, kTimeout));
  for (const char* call_id : {"a", "a", "b", "b"}) {
    affinity_key_ = call_id;
    AddClient();
  }
  ASSERT_TRUE(WaitUntilConnected());
  ExpectEcho(15);
}

TEST_F(ThreadedTransportTest, MainLoopPollsMoreOftenDuringLargeCall) {
  affinity_key_ = "large";
  for (int index = 0; index < 24; ++index) AddClient();
  EXPECT_TRUE(
      loop_.RunUntil([&] { return loop_.GetPollInterval() < EventLoop::kDefaultPollInterval; }, kTimeout));
  clients_.pop_back();
  EXPECT_TRUE(
      loop_.RunUntil([&] { return loop_.GetPollInterval() == EventLoop::kDefaultPollInterval; }, kTimeout));
}

TEST_F(ThreadedTransportTest, ConnectionsEndAtAnyStageWithoutDisturbingOthers) {
  AddClient();
  for (int index = 0; index < 40; ++index) {
    affinity_key_ = index % 2 == 0 ? "call" : "";
    AddClient();
    loop_.RunUntil(nullptr, 250us * index);
    clients_.pop_back();
  }
  ASSERT_TRUE(WaitUntilConnected());
  ExpectEcho(5);
}

TEST_F(ThreadedTransportTest, MovesTcpConnectionsToThreadOfTheirPeerConnection) {
  for (int index = 0; index < 16; ++index) AddClient();
  ASSERT_TRUE(WaitUntilConnected());
  ExpectEcho(5);
  for (const auto& client : clients_)
    client->socket.ChangeMapping(address_, std::make_unique<TcpTestClient>(loop_, address_));
  ExpectEcho(10);
  EXPECT_TRUE(loop_.RunUntil(
      [&] { return counters_.GetCounter("media_thread_transferred_tcp_connections") > 0; }, kTimeout));
  EXPECT_EQ(counters_.GetCounter("media_thread_forwarded_datagrams"), 0);
}

TEST_F(ThreadedTransportTest, TcpConnectionsEndAtAnyStageWithoutDisturbingOthers) {
  AddClient(std::make_unique<TcpTestClient>(loop_, address_));
  for (int index = 0; index < 40; ++index) {
    affinity_key_ = index % 2 == 0 ? "call" : "";
    AddClient(std::make_unique<TcpTestClient>(loop_, address_));
    loop_.RunUntil(nullptr, 250us * index);
    clients_.pop_back();
  }
  ASSERT_TRUE(WaitUntilConnected());
  ExpectEcho(5);
}

TEST_F(ThreadedTransportTest, RefusesPortOfAnotherNode) {
  const auto second = ThreadedTransport::Start(loop_, counters_, {{address_}}, 2);
  ASSERT_FALSE(second);
  EXPECT_THAT(second.GetError().message, testing::HasSubstr(address_.ToString()));
}

}  // namespace
}  // namespace ronde
