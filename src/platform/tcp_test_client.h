#pragma once

#include <netinet/tcp.h>

#include <array>

#include "base/io/datagram_socket.h"
#include "platform/event_loop.h"
#include "platform/native_address.h"

namespace ronde {

// For tests: the active side of ICE-TCP, with blocking writes. It sends every message to its one server.
class TcpTestClient final : public DatagramSocket {
 public:
  TcpTestClient(EventLoop& loop, const SocketAddress& server)
      : loop_(loop), server_(server), descriptor_(socket(AF_INET6, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    const NativeAddress address = ToNativeAddress(server, AF_INET6);
    RONDE_CHECK(SetSocketOption(descriptor_, IPPROTO_TCP, TCP_NODELAY, 1) &&
                SetSocketOption(descriptor_, SOL_SOCKET, SO_RCVBUF, 64 << 10) &&
                connect(descriptor_.GetValue(), &address.generic, sizeof(address)) == 0);
    SetReading(true);
  }

  void SetReading(bool is_reading) {
    watch_ =
        is_reading ? loop_.WatchReadable(descriptor_.GetValue(), [this] { ReadInput(); }) : Registration();
  }
  void WriteBytes(ByteView bytes) { send(descriptor_.GetValue(), bytes.data(), bytes.size(), MSG_NOSIGNAL); }
  bool IsClosed() const { return is_closed_; }

  SocketAddress GetLocalAddress() const override { return {server_.ip}; }
  void SetReceiver(Receiver receiver) override { receiver_ = std::move(receiver); }
  MutableByteView QueueMessage(const SocketAddress&, size_t size, size_t segment_size) override {
    const auto message = std::make_shared<Bytes>(size);
    loop_.PostTask(guard_.Bind([this, message, segment_size] {
      Bytes stream;
      for (size_t offset = 0; offset < message->size(); offset += segment_size) {
        const ByteView datagram =
            ByteView(*message).subspan(offset, std::min(segment_size, message->size() - offset));
        AppendBigEndian(stream, static_cast<uint16_t>(datagram.size()));
        AppendBytes(stream, datagram);
      }
      WriteBytes(stream);
    }));
    return *message;
  }

 private:
  void ReadInput() {
    std::array<uint8_t, 65536> buffer;
    const ssize_t size = recv(descriptor_.GetValue(), buffer.data(), buffer.size(), 0);
    is_closed_ = size <= 0;
    if (is_closed_) return SetReading(false);
    AppendBytes(input_, ByteView(buffer).first(size));
    while (true) {
      ByteReader reader(input_);
      const ByteView view = reader.ReadBytes(reader.ReadInteger<uint16_t>());
      if (reader.HasFailed()) return;
      Bytes datagram(view.begin(), view.end());
      input_.erase(input_.begin(), input_.end() - std::ssize(reader.GetRemaining()));
      if (receiver_) receiver_(server_, datagram, loop_.GetNow());
    }
  }

  EventLoop& loop_;
  const SocketAddress server_;
  const FileDescriptor descriptor_;
  Receiver receiver_;
  Bytes input_;
  bool is_closed_ = false;
  Registration watch_;
  CallbackGuard guard_;
};

}  // namespace ronde
