#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "base/lifetime.h"
#include "base/units.h"

namespace ronde::simulation {

class SimulatedHost;

// One end of a TCP connection. It transports callbacks instead of bytes: each runs on the peer's host, in
// order. Destruction or a crash of the host closes it after the callbacks that were sent.
class SimulatedConnection {
 public:
  using Pointer = std::shared_ptr<SimulatedConnection>;

  // Returns the client's end. `on_accept` receives the other end on the server's host. A server that has
  // crashed closes the connection, and one that is paused accepts it when it resumes.
  static Pointer Connect(SimulatedHost& client, SimulatedHost& server,
                         std::function<void(const Pointer& server_end)> on_accept);

  ~SimulatedConnection() { Close(); }

  // `on_arrival` is dropped if the peer's end is closed by then. It stands for `size` bytes.
  void Send(size_t size, std::function<void(SimulatedConnection& peer)> on_arrival);
  void Close();

  std::function<void(std::string_view message)> on_message;
  // Called when the peer has closed its end.
  std::function<void()> on_close;
  // How long ago the running `on_arrival` reached this end's host, which may have been paused.
  TimeDelta message_age{};

 private:
  class Channel;

  void Open(SimulatedHost& host, SimulatedHost& peer_host, std::weak_ptr<SimulatedConnection> peer);

  std::shared_ptr<Channel> channel_;  // Null once closed.
  std::weak_ptr<SimulatedConnection> peer_;
  Registration crash_observer_;
};

}  // namespace ronde::simulation
