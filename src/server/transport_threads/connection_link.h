#pragma once

#include <memory>
#include <mutex>
#include <unordered_map>
#include <unordered_set>

#include "rtc/webrtc/send_queue.h"
#include "rtc/webrtc/webrtc_transport.h"

namespace ronde {

class ConnectionProxy;
class MediaThread;

// What the two halves of one connection share. Tasks refer to it by pointer: the last task to the media
// thread destroys `connection`, and its reply, the last task back, frees the link.
struct ConnectionLink {
  // Used on the main thread. Null once the proxy is destroyed.
  ConnectionProxy* proxy = nullptr;
  // Used on the media thread.
  std::unique_ptr<PeerConnection> connection;

  // Guarded by `ConnectionDirectory::mutex`. The owner takes the offer at the first STUN check. Without
  // one, the thread that receives that check becomes the owner.
  std::optional<AnsweredOffer> offer;
  MediaThread* owner = nullptr;
  std::optional<DataRate> initial_desired_rate;
};

// Finds the thread of a connection for a datagram that the kernel has delivered to another one. It is not
// consulted for datagrams that arrive at the right thread.
struct ConnectionDirectory {
  std::mutex mutex;
  std::unordered_map<std::string, ConnectionLink*> links_by_ufrag;
  std::unordered_map<SocketAddress, MediaThread*, SocketAddressHash> threads_by_address;
  // The UDP addresses of `threads_by_address` that the kernel's hash assigns to another thread.
  std::unordered_set<SocketAddress, SocketAddressHash> steered_addresses;
  std::atomic<bool> has_steering_changed = false;
  // Whether the kernel has refused some of them.
  std::atomic<bool> is_steering_full = false;
};

// Runs on the media thread.
struct SendFrameTask {
  SendQueue* queue;
  PeerConnection* connection;
  OutgoingFrame frame;

  void operator()() { queue->AddFrame(*connection, std::move(frame)); }
};

// Runs on the main thread.
struct ReceiveFrameTask {
  ConnectionLink* link;
  ReceivedFrame frame;

  void operator()();
};

}  // namespace ronde
