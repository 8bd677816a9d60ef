#include "rtc/sip/address_scope.h"

#include "rtc/sip/dial_target.h"

namespace ronde {
namespace {

// RFC 6890.
constexpr std::array<std::string_view, 8> kPrivateBlocks = {
    "10.0.0.0/8",   "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10",
    "192.0.0.0/24", "127.0.0.0/8",   "fc00::/7",       "::1"};
// Unspecified, link-local, multicast and reserved.
constexpr std::array<std::string_view, 6> kUnroutableBlocks = {"0.0.0.0/8", "169.254.0.0/16", "224.0.0.0/3",
                                                               "::",        "fe80::/9",       "ff00::/8"};

// Returns an empty text if no block has `address`.
std::string_view FindBlock(std::span<const std::string_view> blocks, const SocketAddress& address) {
  const auto block = std::ranges::find_if(
      blocks, [&](std::string_view text) { return IpNetwork::Parse(text)->Contains(address); });
  return block != blocks.end() ? *block : std::string_view();
}

}  // namespace

bool IsPublicAddress(const SocketAddress& address) {
  return FindBlock(kPrivateBlocks, address).empty() && FindBlock(kUnroutableBlocks, address).empty();
}

bool HaveSameScope(const SocketAddress& left, const SocketAddress& right) {
  const std::string_view block = FindBlock(kPrivateBlocks, left);
  if (!block.empty()) return block == FindBlock(kPrivateBlocks, right);
  return left.IsIpv4() == right.IsIpv4() && IsPublicAddress(left) && IsPublicAddress(right);
}

}  // namespace ronde
