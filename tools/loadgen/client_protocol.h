#pragma once

// The messages and failover constants of docs/integrate/protocol.md, for clients with and without media.

#include <fmt/format.h>

#include <stdexcept>

#include "base/auth/tokens.h"
#include "base/failover_budget.h"
#include "tools/loadgen/client_media.h"
#include "tools/loadgen/reconnect_backoff.h"

namespace ronde::tools {

inline constexpr size_t kParallelReconnectCount = 2;

JoinClaims CreateJoinClaims(const ClientEnvironment& environment, ClientIndex client_index);
// Returns the `view` field of a `join` message, and its `token` or, given a `resume_token`, its `resume`.
boost::json::object CreateJoinCredentials(const ClientEnvironment& environment, ClientIndex client_index,
                                          const std::string& resume_token, uint32_t generation,
                                          boost::json::array positions);
std::string FormatJoin(boost::json::object credentials, const std::string& sdp, const ClientMedia& media);

// Throws, for `ReadJson`, if the field's text did not parse.
template <typename Parsed>
auto RequireValue(const Parsed& parsed, std::string_view key) {
  if (!parsed) throw std::invalid_argument(fmt::format("field {:?} is invalid", key));
  return *parsed;
}

// These throw, for `ReadJson`, if a field is missing or invalid.
SessionFailure ReadFailure(const boost::json::value& error_message);
SourceId GetSource(const boost::json::value& object);
std::vector<SocketAddress> ReadStandbys(const boost::json::value& message);
std::vector<SocketAddress> ReadRedirect(const boost::json::value& message, std::string_view key = "url");
// Returns the request with which the application server finds the client's node, if it does.
std::optional<HttpRequest> CreatePlacementLookup(const ClientEnvironment& environment,
                                                 ClientIndex client_index);
SlotsMessageRecord ReadSlotsMessage(const boost::json::value& message, RunTime time);

}  // namespace ronde::tools
