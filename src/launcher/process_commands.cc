#include "launcher/process_commands.h"

#include <fmt/ranges.h>

#include <ranges>

#include "launcher/process_config.h"

namespace ronde {
namespace {

std::string FormatAddresses(const std::vector<SocketAddress>& addresses) {
  return fmt::format("[\"{}\"]",
                     fmt::join(addresses | std::views::transform(&SocketAddress::ToString), "\", \""));
}

std::string FormatClusterAccess(const ClusterLayout& layout) {
  return fmt::format(
      "# Generated at each start of the cluster.\nkey_file = \"{}\"\n"
      "etcd_addresses = {}\nmonitor_addresses = {}\n",
      kKeyFileName, FormatAddresses(layout.etcd_client_addresses), FormatAddresses(layout.monitor_addresses));
}

}  // namespace

std::string GetNodeDiskPath(int node_index) { return fmt::format("node-{}/disk", node_index); }

std::string GetNodeFaultFilePath(int node_index) { return fmt::format("node-{}/faults.toml", node_index); }

std::string FormatNodeConfig(const LocalClusterOptions& options, const ClusterLayout& layout,
                             int node_index) {
  std::string text = FormatClusterAccess(layout);
  text += fmt::format("node_id = {}\nzone = \"zone-{}\"\ndata_directory = \"{}\"\n", node_index,
                      node_index % options.zone_count, GetNodeDiskPath(node_index));
  text +=
      fmt::format("http_address = \"{}\"\nmedia_address = \"{}\"\npeer_address = \"{}\"\n",
                  layout.http_addresses[node_index].ToString(), layout.media_addresses[node_index].ToString(),
                  layout.peer_addresses[node_index].ToString());
  text += fmt::format("encoder_slots = {}\nencoder = \"{}\"\nburn_ns_per_pixel = {}\n", options.encoder_slots,
                      kEncoderKindNames.at(ToInteger(options.encoder_kind)), options.burn_ns_per_pixel);
  text += fmt::format("media_threads = {}\n",
                      options.media_threads.value_or(GetDefaultMediaThreadCount(options.node_count)));
  if (options.enable_fault_injection)
    text += fmt::format("fault_file = \"{}\"\n", GetNodeFaultFilePath(node_index));
  return text;
}

std::string FormatMonitorConfig(const ClusterLayout& layout, int host_index) {
  return fmt::format("{}address = \"{}\"\n", FormatClusterAccess(layout),
                     layout.monitor_addresses[host_index].ToString());
}

std::vector<std::string> MakeEtcdCommand(const std::filesystem::path& data_directory,
                                         const ClusterLayout& layout, int host_index) {
  std::vector<std::string> members;
  members.reserve(layout.etcd_peer_addresses.size());
  for (const SocketAddress& address : layout.etcd_peer_addresses) {
    members.push_back(fmt::format("etcd-{}=http://{}", members.size(), address.ToString()));
  }
  const std::string name = fmt::format("etcd-{}", host_index);
  const std::string client_url = "http://" + layout.etcd_client_addresses[host_index].ToString();
  const std::string peer_url = "http://" + layout.etcd_peer_addresses[host_index].ToString();
  return {"etcd", "--name=" + name, "--data-dir=" + (data_directory / name).native(),
          "--listen-client-urls=" + client_url, "--advertise-client-urls=" + client_url,
          "--listen-peer-urls=" + peer_url, "--initial-advertise-peer-urls=" + peer_url,
          fmt::format("--initial-cluster={}", fmt::join(members, ",")), "--heartbeat-interval=30",
          "--election-timeout=300", "--pre-vote", "--auto-compaction-retention=5m",
          // Without TLS, the default lets any web page reach a loopback member through the user's browser.
          "--cors=" + client_url, "--host-whitelist=" + layout.etcd_client_addresses[host_index].FormatIp()};
}

}  // namespace ronde
