#include "tests/integration/calls/rtmp_server_test_support.h"

namespace ronde::tools {
namespace {

constexpr TimeDelta kTransferInterval = 5ms;
constexpr size_t kHandshakePartSize = 1536;

}  // namespace

struct SimulatedRtmpServer::Session {
  simulation::SimulatedHost& client_host;
  std::weak_ptr<TcpConnection::Callbacks> callbacks;
  int index = 0;
  Bytes queue;
  bool lingers = false;
  size_t remaining_handshake_size = 1 + 2 * kHandshakePartSize;
  RtmpChunkReader reader{kMaxFrameSize};
  Channel* channel = nullptr;

  void SendData(Bytes data) const {
    client_host.ScheduleTask(client_host.GetNow(), [weak_callbacks = callbacks, data = std::move(data)] {
      if (const auto locked = weak_callbacks.lock()) locked->on_data(data);
    });
  }
  void SendCommand(const std::vector<AmfValue>& values) const {
    Bytes chunks;
    AppendRtmpChunks(chunks, {RtmpMessageType::kCommand, 0, 0, WriteAmfValues(values)},
                     kDefaultRtmpChunkSize);
    SendData(std::move(chunks));
  }
};

class SimulatedRtmpServer::Connection final : public TcpConnection {
 public:
  Connection(std::shared_ptr<Session> session, Callbacks callbacks)
      : session_(std::move(session)), callbacks_(std::make_shared<Callbacks>(std::move(callbacks))) {
    session_->callbacks = callbacks_;
  }

  void SendData(Bytes data) override { AppendBytes(session_->queue, data); }
  size_t GetQueuedSize() const override { return session_->queue.size(); }
  void LingerOnClose() override { session_->lingers = true; }

 private:
  const std::shared_ptr<Session> session_;
  const std::shared_ptr<Callbacks> callbacks_;
};

class SimulatedRtmpServer::Connector final : public TcpConnector {
 public:
  Connector(SimulatedRtmpServer& server, simulation::SimulatedHost& host) : server_(server), host_(host) {}

  std::unique_ptr<TcpConnection> Connect(const TcpServer& /*server*/,
                                         TcpConnection::Callbacks callbacks) override {
    server_.sessions_.push_back(std::make_shared<Session>(Session{host_, {}, server_.connection_count_++}));
    return std::make_unique<Connection>(server_.sessions_.back(), std::move(callbacks));
  }

 private:
  SimulatedRtmpServer& server_;
  simulation::SimulatedHost& host_;
};

SimulatedRtmpServer::SimulatedRtmpServer(SimulatedCluster& cluster, int node_count,
                                         simulation::SimulatedHost& host)
    : host_(host), timer_(host, [this] { TransferData(); }) {
  for (int index = 0; index < node_count; ++index) {
    connectors_.push_back(std::make_unique<Connector>(*this, cluster.GetNodeHost(index)));
    cluster.GetLiveStreamNetwork(index) = {connectors_.back().get(),
                                           {*RtmpServerPattern::Parse("rtmp://stream.test")}};
  }
  timer_.StartPeriodic(kTransferInterval);
}

SimulatedRtmpServer::~SimulatedRtmpServer() = default;

void SimulatedRtmpServer::CloseConnections() {
  for (const std::shared_ptr<Session>& session : sessions_) {
    if (const auto callbacks = session->callbacks.lock())
      callbacks->on_closed({ErrorCode::kUnavailable, "the server has closed the connection"});
  }
}

void SimulatedRtmpServer::TransferData() {
  std::erase_if(sessions_, [this](const std::shared_ptr<Session>& session) {
    const bool is_closed = session->callbacks.expired();
    size_t size = is_closed && !session->lingers ? 0 : session->queue.size();
    if (Channel* channel = session->channel) {
      channel->max_queued_size = std::max(channel->max_queued_size, size);
      if (channel->max_rate)
        size = std::min<size_t>(size, channel->max_rate->GetKbps() * (kTransferInterval / 1ms) / 8);
    }
    HandleData(*session, ByteView(session->queue).first(size));
    session->queue.erase(session->queue.begin(), session->queue.begin() + static_cast<ptrdiff_t>(size));
    if (is_closed && session->channel != nullptr) --session->channel->publisher_count;
    return is_closed;
  });
}

void SimulatedRtmpServer::HandleData(Session& session, ByteView data) {
  if (!data.empty() && session.remaining_handshake_size > 2 * kHandshakePartSize) {
    Bytes handshake(session.remaining_handshake_size);
    handshake.front() = 3;
    session.SendData(std::move(handshake));
  }
  const size_t handshake_size = std::min(data.size(), session.remaining_handshake_size);
  session.remaining_handshake_size -= handshake_size;
  const Result<std::vector<RtmpMessage>> messages = session.reader.ReadMessages(data.subspan(handshake_size));
  for (const RtmpMessage& message : *messages) HandleMessage(session, message);
}

void SimulatedRtmpServer::HandleMessage(Session& session, const RtmpMessage& message) {
  const bool is_video = message.type == RtmpMessageType::kVideo;
  if ((is_video || message.type == RtmpMessageType::kAudio) && message.payload.at(1) == 1) {
    session.channel->packets.push_back({session.index, host_.GetNow(), message.timestamp_ms * 1ms, is_video,
                                        message.payload[0] == 0x17, message.payload.size()});
  }
  if (message.type != RtmpMessageType::kCommand) return;
  const std::vector<AmfValue> values = *ReadAmfValues(message.payload);
  const auto& name = std::get<std::string>(values.at(0));
  if (name == "connect" || name == "createStream") session.SendCommand({"_result", values.at(1), {}, 1.0});
  if (name != "publish") return;
  const auto& key = std::get<std::string>(values.at(3));
  AmfObject status = {{"code", "NetStream.Publish.BadName"}, {"level", "error"}, {"description", key}};
  if (!channels[key].is_refused) {
    status = {{"code", "NetStream.Publish.Start"}};
    session.channel = &channels[key];
    ++session.channel->publisher_count;
  }
  session.SendCommand({"onStatus", 0.0, {}, status});
}

}  // namespace ronde::tools
