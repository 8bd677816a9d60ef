#include "rtc/bfcp/floor_session.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "testing/simulated_io/simulated_world.h"

namespace ronde {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Primitive = BfcpPrimitive;
using Type = BfcpAttributeType;

struct FakeStreams final : MessageStreams {
  void SetReceiver(Receiver new_receiver) override { receiver = std::move(new_receiver); }
  void SetCloseHandler(CloseHandler handler) override { close_handler = std::move(handler); }
  void SendMessage(const SocketAddress& destination, uint16_t fallback_port, std::string message) override {
    messages.push_back(
        fmt::format("{} {} {}", destination.port, fallback_port, message.empty() ? 0 : int{message[1]}));
  }

  Receiver receiver;
  CloseHandler close_handler;
  std::vector<std::string> messages;  // The port, the fallback port and the primitive.
};

class FloorSessionTest : public testing::Test {
 protected:
  FloorSessionTest() {
    client_socket_->SetReceiver([this](const SocketAddress&, MutableByteView datagram, Timestamp) {
      if (Result<BfcpMessage> message = BfcpMessage::Parse(datagram); message && message->version != 0)
        messages_.push_back(*std::move(message));
    });
    session_.SetClient({.peer = {false, client_socket_->GetLocalAddress()}, .version = 2});
  }

  BfcpMessage CreateRequest(Primitive primitive, std::vector<BfcpAttribute> attributes = {}) {
    return {
        2, false, primitive, state_.conference_id, ++transaction_id_, state_.user_id, std::move(attributes)};
  }
  BfcpMessage CreateFloorRequest() {
    return CreateRequest(Primitive::kFloorRequest, {BfcpAttribute::FromId(Type::kFloorId, 1)});
  }

  // Returns the primitive of each message that arrives, with its request status or its error code.
  std::vector<std::string> Receive(TimeDelta duration = 100ms) {
    messages_.clear();
    world_.RunFor(duration);
    std::vector<std::string> texts;
    for (const BfcpMessage& message : messages_) {
      std::string& text = texts.emplace_back(fmt::to_string(static_cast<int>(message.primitive)));
      for (const BfcpAttribute& attribute : message.attributes) {
        if (attribute.type == Type::kFloorRequestInformation)
          text += fmt::format(" {}", attribute.value.at(8));
        if (attribute.type == Type::kErrorCode) text += fmt::format(" {}", attribute.value.at(0));
      }
    }
    return texts;
  }
  std::vector<std::string> Send(const BfcpMessage& message) {
    client_socket_->SendDatagram(server_socket_->GetLocalAddress(), message.Encode());
    return Receive();
  }

  simulation::SimulatedWorld world_;
  simulation::SimulatedHost& host_ = world_.AddHost();
  const std::unique_ptr<DatagramSocket> server_socket_ = host_.BindDatagramSocket();
  const std::unique_ptr<DatagramSocket> client_socket_ = world_.AddHost().BindDatagramSocket();
  FakeStreams streams_;
  Counters counters_;
  BfcpTransport transport_{{server_socket_.get(), &streams_}, counters_};
  FloorState state_ = FloorState::Generate();
  bool may_grant_ = true;
  FloorSession session_{
      host_, transport_, state_, {[] { return true; }, [this] { return may_grant_; }, [] {}}};
  uint16_t transaction_id_ = 0;
  std::vector<BfcpMessage> messages_;
};

TEST(BfcpMessageTest, RefusesLengthsThatExceedTheInput) {
  const Bytes valid = {0x20, 1, 0, 1, 0, 0, 0, 9, 0, 7, 0, 8, 0x05, 4, 0, 3};
  EXPECT_EQ(*BfcpMessage::Parse(valid),
            (BfcpMessage{1, false, Primitive::kFloorRequest, 9, 7, 8, {{Type::kFloorId, {0, 3}, true}}}));
  for (const auto& [index, value] : {std::pair(3, 2), {2, 4}, {13, 5}, {13, 1}, {0, 0x48}}) {
    Bytes invalid = valid;
    invalid[index] = value;
    EXPECT_FALSE(BfcpMessage::Parse(invalid)) << index;
  }
  EXPECT_EQ(*MeasureBfcpMessage(AsText(valid).substr(0, 15)), 0);
}

TEST_F(FloorSessionTest, RepeatsItsResponseWithoutRepeatingTheRequest) {
  const BfcpMessage request = CreateFloorRequest();
  EXPECT_THAT(Send(request), ElementsAre("4 3"));
  EXPECT_THAT(Send(CreateRequest(Primitive::kFloorRelease)), ElementsAre("4 6"));
  EXPECT_THAT(Send(request), ElementsAre("4 3"));
  EXPECT_FALSE(session_.IsGranted());
}

TEST_F(FloorSessionTest, RefusesInvalidRequestsAndIgnoresOtherIds) {
  EXPECT_THAT(Send(CreateRequest(Primitive::kFloorRequest, {BfcpAttribute::FromId(Type::kFloorId, 2)})),
              ElementsAre("13 6"));
  EXPECT_THAT(Send(CreateRequest(Primitive::kHello, {{Type{100}, {}, true}})), ElementsAre("13 4"));
  EXPECT_THAT(Send(CreateRequest(Primitive::kHello, {{Type{100}, {}, false}})), ElementsAre("12"));
  EXPECT_THAT(Send(CreateRequest(Primitive{99})), ElementsAre("13 3"));
  BfcpMessage request = CreateFloorRequest();
  request.version = 3;
  EXPECT_THAT(Send(request), ElementsAre("13 12"));
  request = CreateFloorRequest();
  ++request.user_id;
  EXPECT_THAT(Send(request), IsEmpty());
  may_grant_ = false;
  EXPECT_THAT(Send(CreateFloorRequest()), ElementsAre("4 4"));
  EXPECT_FALSE(session_.IsGranted());
}

TEST_F(FloorSessionTest, RetransmitsOneNotificationAtATimeUntilItIsAcknowledged) {
  session_.Start();
  Send(CreateFloorRequest());
  session_.RevokeFloor();
  session_.SetOtherPresenter(true);
  EXPECT_THAT(Receive(2s), ElementsAre("4 7", "4 7", "4 7"));
  BfcpMessage acknowledgement = CreateRequest(Primitive::kFloorRequestStatusAck);
  acknowledgement.transaction_id = messages_.back().transaction_id;
  EXPECT_THAT(Send(acknowledgement), ElementsAre("8 3"));
  // The drafts' FloorStatusAck has the value of a Goodbye.
  acknowledgement = {
      1, false, Primitive{16}, state_.conference_id, messages_.back().transaction_id, state_.user_id};
  EXPECT_THAT(Send(acknowledgement), IsEmpty());
  EXPECT_THAT(Receive(60s), IsEmpty());
  session_.SetOtherPresenter(false);
  EXPECT_THAT(Receive(), ElementsAre("8 6"));
}

TEST_F(FloorSessionTest, ReleasesTheFloorAtTheGoodbyeOfTheRfcAndOfItsDrafts) {
  for (const auto& [version, goodbye] : {std::pair(2, 16), {1, 16}, {1, 17}}) {
    Send(CreateFloorRequest());
    BfcpMessage request = CreateRequest(static_cast<Primitive>(goodbye));
    request.version = version;
    EXPECT_THAT(Send(request), ElementsAre(fmt::to_string(goodbye + 1)));
    EXPECT_FALSE(session_.IsGranted());
  }
}

TEST_F(FloorSessionTest, ConnectsOnlyToAClientThatAcceptsConnections) {
  const SocketAddress address = SocketAddress::FromIpv4(0x0a000002, 5070);
  session_.SetClient({.peer = {true, address}});
  session_.Start();
  session_.SetOtherPresenter(true);
  world_.RunFor(1s);
  EXPECT_THAT(streams_.messages, IsEmpty());
  streams_.receiver({address.ip, 40'000}, AsText(CreateRequest(Primitive::kHello).Encode()));
  world_.RunFor(1s);
  EXPECT_THAT(std::exchange(streams_.messages, {}), ElementsAre("40000 0 12", "40000 0 8"));
  streams_.close_handler({address.ip, 40'000}, "");
  EXPECT_FALSE(session_.HasConnection());

  session_.SetClient({.peer = {true, {address.ip, 5072}}, .accepts_connection = true});
  world_.RunFor(1s);
  EXPECT_THAT(streams_.messages, ElementsAre("5072 5072 0", "5072 5072 8"));
}

TEST_F(FloorSessionTest, ReleasesOnlyTheRequestThatItNames) {
  const auto send_release = [&](uint16_t id) {
    return Send(CreateRequest(Primitive::kFloorRelease, {BfcpAttribute::FromId(Type::kFloorRequestId, id)}));
  };
  Send(CreateFloorRequest());
  EXPECT_THAT(send_release(1), ElementsAre("4 6"));
  Send(CreateFloorRequest());
  for (const uint16_t id : {1, 9999}) EXPECT_THAT(send_release(id), ElementsAre("13 7"));
  EXPECT_TRUE(session_.IsGranted());
  EXPECT_THAT(send_release(2), ElementsAre("4 6"));
  EXPECT_FALSE(session_.IsGranted());
}

TEST_F(FloorSessionTest, RepeatsARevocationWhenTheClientReturnsFromAnOutage) {
  session_.Start();
  Send(CreateFloorRequest());
  session_.RevokeFloor();
  Receive(16s);
  ASSERT_EQ(messages_.back().primitive, Primitive::kFloorStatus);
  BfcpMessage acknowledgement = CreateRequest(Primitive::kFloorStatusAck);
  acknowledgement.transaction_id = messages_.back().transaction_id;
  EXPECT_THAT(Send(acknowledgement), ElementsAre("4 7"));
}

TEST_F(FloorSessionTest, NamesTheOtherPresenterAgainAfterRevokingALostGrant) {
  const auto acknowledge = [this](Primitive primitive) {
    BfcpMessage acknowledgement = CreateRequest(primitive);
    acknowledgement.transaction_id = messages_.back().transaction_id;
    return Send(acknowledgement);
  };
  session_.Start();
  session_.SetOtherPresenter(true);
  ASSERT_THAT(Receive(), ElementsAre("8 3"));
  acknowledge(Primitive::kFloorStatusAck);
  session_.RevokeLostGrant();
  ASSERT_THAT(Receive(), ElementsAre("4 7"));
  EXPECT_THAT(acknowledge(Primitive::kFloorRequestStatusAck), ElementsAre("8 3"));
}

}  // namespace
}  // namespace ronde
