#pragma once

#include <memory>
#include <optional>

#include "base/io/datagram_socket.h"

namespace ronde {

// Sends the messages of a socket to a second destination too, after any encryption.
class MirroringSocket final : public DatagramSocket {
 public:
  // `socket` must outlive this object.
  explicit MirroringSocket(const std::unique_ptr<DatagramSocket>& socket) : socket_(socket) {}

  // Runs `queue_messages`, and repeats each message that it queues to `mirror_address`, if there is one.
  template <typename Function>
  void SendMirrored(const std::optional<SocketAddress>& mirror_address, Function queue_messages) {
    mirror_address_ = mirror_address;
    queue_messages();
    RepeatLastMessage();
    mirror_address_.reset();
  }

  SocketAddress GetLocalAddress() const override { return socket_->GetLocalAddress(); }
  void SetReceiver(Receiver receiver) override { socket_->SetReceiver(std::move(receiver)); }
  MutableByteView QueueMessage(const SocketAddress& destination, size_t size, size_t segment_size) override {
    RepeatLastMessage();
    const MutableByteView message = socket_->QueueMessage(destination, size, segment_size);
    if (mirror_address_) last_message_ = message;
    last_segment_size_ = segment_size;
    return message;
  }

 private:
  void RepeatLastMessage() {
    if (last_message_.empty()) return;
    // The next call to the socket may reuse the buffer.
    const Bytes copy(last_message_.begin(), last_message_.end());
    last_message_ = {};
    std::ranges::copy(copy, socket_->QueueMessage(*mirror_address_, copy.size(), last_segment_size_).begin());
  }

  const std::unique_ptr<DatagramSocket>& socket_;
  std::optional<SocketAddress> mirror_address_;
  ByteView last_message_;
  size_t last_segment_size_ = 0;
};

}  // namespace ronde
