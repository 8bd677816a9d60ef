#include "platform/address_dialer.h"

#include <algorithm>
#include <boost/asio/steady_timer.hpp>
#include <list>

#include "base/units.h"

namespace ronde {
namespace {

using boost::asio::ip::tcp;
using ErrorValue = boost::system::error_code;

// RFC 8305, section 5.
constexpr TimeDelta kAttemptDelay = 250ms;
constexpr size_t kMaxRecentAddressCount = 256;

// Alternates between IPv6 and IPv4, and keeps the order within each (RFC 8305, section 4).
void InterleaveFamilies(std::vector<tcp::endpoint>& addresses) {
  for (auto next = addresses.begin() + 1; next != addresses.end(); ++next) {
    const auto other = std::find_if(next, addresses.end(), [&](const tcp::endpoint& address) {
      return address.protocol() != next[-1].protocol();
    });
    if (other == addresses.end()) return;
    std::rotate(next, other, other + 1);
  }
}

}  // namespace

// Each completion handler starts the next attempt, which is no recursion.
// NOLINTBEGIN(misc-no-recursion)
class AddressDialer::Race : public std::enable_shared_from_this<Race> {
 public:
  Race(const boost::asio::any_io_executor& executor, std::vector<Endpoint> addresses, Callback callback)
      : addresses_(std::move(addresses)), callback_(std::move(callback)), timer_(executor) {}

  void StartNextAttempt() {
    if (sockets_.size() == addresses_.size() || !callback_) return;
    const Endpoint& address = addresses_[sockets_.size()];
    tcp::socket& socket = sockets_.emplace_back(timer_.get_executor());
    socket.async_connect(address, [race = weak_from_this(), &socket](const ErrorValue& error) {
      if (const auto self = race.lock()) self->HandleResult(error, socket);
    });
    timer_.expires_after(kAttemptDelay);
    timer_.async_wait([race = weak_from_this()](const ErrorValue& error) {
      if (const auto self = race.lock(); self && !error) self->StartNextAttempt();
    });
  }

 private:
  void HandleResult(const ErrorValue& error, tcp::socket& socket) {
    if (!callback_) return;
    if (error && ++failure_count_ < addresses_.size()) return StartNextAttempt();
    tcp::socket result = std::move(socket);
    sockets_.clear();
    std::exchange(callback_, nullptr)(error, std::move(result));
  }

  const std::vector<Endpoint> addresses_;
  Callback callback_;  // Null after the result.
  boost::asio::steady_timer timer_;
  std::list<tcp::socket> sockets_;  // One for each attempt.
  size_t failure_count_ = 0;
};
// NOLINTEND(misc-no-recursion)

std::shared_ptr<void> AddressDialer::Connect(const boost::asio::any_io_executor& executor,
                                             std::vector<Endpoint> addresses, Callback callback) const {
  InterleaveFamilies(addresses);
  for (const Endpoint& recent : *recent_addresses_)
    std::ranges::stable_partition(addresses, [&](const Endpoint& address) { return address != recent; });
  auto race =
      std::make_shared<Race>(executor, std::move(addresses),
                             [recent_addresses = recent_addresses_, callback = std::move(callback)](
                                 const ErrorValue& error, tcp::socket socket) {
                               ErrorValue peer_error;
                               if (const Endpoint address = socket.remote_endpoint(peer_error); !peer_error) {
                                 std::erase(*recent_addresses, address);
                                 if (recent_addresses->size() == kMaxRecentAddressCount)
                                   recent_addresses->pop_front();
                                 recent_addresses->push_back(address);
                               }
                               callback(error, std::move(socket));
                             });
  race->StartNextAttempt();
  return race;
}

}  // namespace ronde
