#include "tools/bench/external_cluster.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include <algorithm>

#include "platform/http_client.h"
#include "platform/native_address.h"
#include "tools/loadgen/node_sampler.h"
#include "tools/signalling_client/json_fields.h"

namespace ronde::tools {
namespace {

constexpr TimeDelta kRequestTimeout = 5s;
constexpr int kClockProbeCount = 10;
// The clock is known to within half of the shortest round trip. The error adds to resume times.
constexpr TimeDelta kMaxClockRoundTrip = 100ms;

template <typename... Arguments>
Error MakeArgumentError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {ErrorCode::kInvalidArgument, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

Result<std::string> RequestNodeStatus(HttpClient& client, const ClusterEndpoints& endpoints,
                                      size_t node_index) {
  const Result<HttpResponse> response =
      client.SendRequestAndWait(endpoints.http_addresses[node_index],
                                {"GET", "/v1/node", "Bearer " + endpoints.keys.api_key}, kRequestTimeout);
  if (!response) return response.GetError();
  if (response->status == 401) return MakeArgumentError("the node rejects the api_key of --key-file");
  if (response->status != 200) return MakeArgumentError("GET /v1/node: status={}", response->status);
  return response->body;
}

Status ValidateNode(const ClusterEndpoints& endpoints, size_t node_index, WorkloadCluster& cluster) {
  EventLoop loop;
  HttpClient client(loop);
  const Result<std::string> body = RequestNodeStatus(client, endpoints, node_index);
  const Result<SampledNodeStatus> status = body ? ParseNodeStatus(*body) : body.GetError();
  if (!status) return status.GetError();
  const NodeSampleRecord& sample = status->sample;
  if (ToInteger(sample.node.id) != node_index) {
    return MakeArgumentError("node_id={}, expected {}: list the servers by node ID, from 0",
                             ToInteger(sample.node.id), node_index);
  }
  if (!std::exchange(cluster.has_explicit_encoder_slots, true))
    cluster.encoder_slots = static_cast<int>(sample.slots_total);
  if (std::cmp_not_equal(sample.slots_total, cluster.encoder_slots)) {
    return MakeArgumentError("encoder_slots={}, but the workload has cluster.encoder_slots={}",
                             sample.slots_total, cluster.encoder_slots);
  }
  if (!sample.has_lease) return Error{ErrorCode::kUnavailable, "the node has no lease"};
  return kOk;
}

}  // namespace

Status ValidateExternalCluster(const ClusterEndpoints& endpoints, RunHistory& history) {
  const RunPlan& plan = history.plan;
  for (const WorkloadEvent& event : plan.workload.events) {
    if (IsClientAction(event.action)) continue;
    return MakeArgumentError(
        "{}: action={} cannot be applied with --server: apply it and list it in --faults", event.location,
        GetName(event.action));
  }
  WorkloadCluster& cluster = history.plan.workload.cluster;
  if (cluster.node_core_count || cluster.node_link_rate)
    return MakeArgumentError("cluster.node_cores and cluster.node_link_mbps cannot be applied with --server");
  if (std::ssize(endpoints.http_addresses) != cluster.node_count) {
    return MakeArgumentError("--server has {} addresses, but the workload has cluster.nodes={}",
                             endpoints.http_addresses.size(), cluster.node_count);
  }
  if (endpoints.sip_addresses.empty() &&
      std::ranges::count(plan.clients, ClientKind::kRoom, &PlannedClient::kind) > 0) {
    return MakeArgumentError("the workload has rooms, which need --sip-server");
  }
  if (!endpoints.sip_addresses.empty() && std::ssize(endpoints.sip_addresses) != cluster.node_count) {
    return MakeArgumentError("--sip-server has {} addresses, but the workload has cluster.nodes={}",
                             endpoints.sip_addresses.size(), cluster.node_count);
  }
  for (size_t node_index = 0; node_index < endpoints.http_addresses.size(); ++node_index) {
    if (!history.share.HasNode(node_index)) continue;
    const Status status = ValidateNode(endpoints, node_index, cluster);
    if (status) continue;
    return Error{status.GetError().code,
                 fmt::format("--server {}: {}", endpoints.http_addresses[node_index].ToString(),
                             status.GetError().message)};
  }
  return kOk;
}

Result<Timestamp> ConvertClusterTime(const ClusterEndpoints& endpoints, TimeDelta unix_time) {
  EventLoop loop;
  HttpClient client(loop);
  TimeDelta min_round_trip = TimeDelta::max();
  Timestamp local_time;
  for (int probe_index = 0; probe_index < kClockProbeCount; ++probe_index) {
    const Timestamp send_time = ReadMonotonicClock();
    const Result<std::string> body = RequestNodeStatus(client, endpoints, 0);
    if (!body) return body.GetError();
    const TimeDelta round_trip = ReadMonotonicClock() - send_time;
    if (round_trip >= min_round_trip) continue;
    min_round_trip = round_trip;
    const Status status = ReadJson(*body, [&](const boost::json::value& node) {
      local_time = send_time + round_trip / 2 + unix_time - TimeDelta(GetInteger(node, "unix_time_us"));
    });
    if (!status) return status.GetError();
  }
  if (min_round_trip > kMaxClockRoundTrip) {
    return Error{
        ErrorCode::kUnavailable,
        fmt::format("--start-time: reading the clock of node 0 takes {:.0f} ms, above the limit of {} ms",
                    ToMilliseconds(min_round_trip), ToMilliseconds(kMaxClockRoundTrip))};
  }
  if (const TimeDelta lateness = ReadMonotonicClock() - local_time; lateness > 0us) {
    return MakeArgumentError("--start-time={:.3f} passed {:.3f} s ago on the clock of node 0",
                             ToSeconds(unix_time), ToSeconds(lateness));
  }
  return local_time;
}

Result<SocketAddress> FindLocalAddress(const SocketAddress& server) {
  const int family = server.IsIpv4() ? AF_INET : AF_INET6;
  const FileDescriptor descriptor(socket(family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  NativeAddress native = ToNativeAddress(server, family);
  socklen_t address_size = sizeof(native);
  if (!descriptor.IsValid() || connect(descriptor.GetValue(), &native.generic, address_size) != 0 ||
      getsockname(descriptor.GetValue(), &native.generic, &address_size) != 0) {
    return MakeSystemError("find a route to", server.ToString());
  }
  return SocketAddress{FromNativeAddress(native).ip};
}

}  // namespace ronde::tools
