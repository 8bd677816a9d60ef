#include "server/local_cluster/process_commands.h"

#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <ranges>
#include <sstream>

#include "platform/core_count.h"
#include "server/configuration/etcd_certificates.h"
#include "server/configuration/process_config.h"

namespace ronde {
namespace {

std::string FormatAddresses(const std::vector<SocketAddress>& addresses) {
  return fmt::format("[\"{}\"]",
                     fmt::join(addresses | std::views::transform(&SocketAddress::ToString), "\", \""));
}

std::string QuoteText(const std::string& text) { return (std::ostringstream() << toml::value(text)).str(); }
std::string QuotePath(const std::filesystem::path& path) { return QuoteText(absolute(path)); }

std::string FormatClusterAccess(const LocalClusterOptions& options, const ClusterLayout& layout) {
  std::string text = fmt::format(
      "# Generated at each start of the cluster.\nkey_file = \"{}\"\n"
      "etcd_addresses = {}\nmonitor_addresses = {}\n",
      kKeyFileName, FormatAddresses(layout.etcd_client_addresses), FormatAddresses(layout.monitor_addresses));
  if (options.enable_etcd_tls)
    text += fmt::format("etcd_tls_directory = \"{}/{}\"\n", kEtcdTlsDirectoryName, kEtcdClientDirectoryName);
  return text;
}

std::string FormatNetworkConfig(const LocalNetworkOptions& options, const ClusterLayout& layout,
                                int node_index) {
  std::vector<SocketAddress> media_addresses = options.ips;
  if (media_addresses.empty()) media_addresses = {layout.media_addresses[node_index]};
  for (SocketAddress& address : media_addresses) address.port = layout.media_addresses[node_index].port;
  std::string text = fmt::format("media_address = {}\n", FormatAddresses(media_addresses));
  const auto format_sip_address = [&](const std::vector<SocketAddress>& addresses) {
    return SocketAddress{media_addresses.front().ip, addresses[node_index].port}.ToString();
  };
  text += fmt::format("sip_address = \"{}\"\n", format_sip_address(layout.sip_addresses));
  if (!options.external_ip.empty()) text += fmt::format("external_ip = {}\n", QuoteText(options.external_ip));
  if (!options.tls_certificate_file.empty()) {
    const SocketAddress address{media_addresses.front().ip, layout.https_addresses[node_index].port};
    text += fmt::format("https_address = \"{}\"\ntls_certificate_file = {}\ntls_key_file = {}\n",
                        address.ToString(), QuotePath(options.tls_certificate_file),
                        QuotePath(options.tls_key_file));
    text += fmt::format("sip_tls_address = \"{}\"\n", format_sip_address(layout.sip_tls_addresses));
    if (!options.host_name.empty())
      text += fmt::format("public_url = {}\n",
                          QuoteText(fmt::format("https://{}:{}", options.host_name, address.port)));
  }
  if (!options.turn_urls.empty()) {
    text += fmt::format("turn_urls = [{}]\nturn_secret_file = {}\n",
                        fmt::join(options.turn_urls | std::views::transform(QuoteText), ", "),
                        QuotePath(options.turn_secret_file));
  }
  return text;
}

}  // namespace

std::string GetNodeDiskPath(int node_index) { return fmt::format("node-{}/disk", node_index); }

std::string GetNodeFaultFilePath(int node_index) { return fmt::format("node-{}/faults.toml", node_index); }

std::string FormatNodeConfig(const LocalClusterOptions& options, const ClusterLayout& layout,
                             int node_index) {
  std::string text = FormatClusterAccess(options, layout);
  text += fmt::format("node_id = {}\nzone = \"zone-{}\"\ndata_directory = \"{}\"\n", node_index,
                      node_index % options.zone_count, GetNodeDiskPath(node_index));
  text +=
      fmt::format("http_address = \"{}\"\npeer_address = \"{}\"\n",
                  layout.http_addresses[node_index].ToString(), layout.peer_addresses[node_index].ToString());
  text += FormatNetworkConfig(options.network, layout, node_index);
  const double core_count = CountAvailableCores() / options.node_count;
  const int encoder_slots = options.encoder_slots.value_or(
      GetDefaultEncoderSlots(core_count, options.encoder_kind, options.burn_ns_per_pixel));
  text += fmt::format("encoder_slots = {}\nencoder = \"{}\"\nburn_ns_per_pixel = {}\n", encoder_slots,
                      kEncoderKindNames.at(ToInteger(options.encoder_kind)), options.burn_ns_per_pixel);
  text += fmt::format("placement = \"{}\"\n", kPlacementStrategyNames.at(ToInteger(options.placement)));
  // The nodes share the cores with each other, the control hosts and the clients.
  text += fmt::format("media_threads = {}\n",
                      options.media_threads.value_or(GetDefaultMediaThreadCount(core_count / 2)));
  if (!options.enable_overload_control) text += "overload_control = false\n";
  if (!options.settings_by_node.empty()) text += options.settings_by_node.at(node_index);
  if (options.enable_speech_stamps) text += "enable_speech_stamps = true\n";
  if (options.enable_thinned_calls) text += "enable_thinned_calls = true\n";
  if (!options.webhook_url.empty()) {
    text += fmt::format("webhook_url = {}\nwebhook_secret_file = {}\n", QuoteText(options.webhook_url),
                        QuotePath(options.webhook_secret_file));
  }
  if (options.enable_fault_injection)
    text += fmt::format("fault_file = \"{}\"\n", GetNodeFaultFilePath(node_index));
  return text + options.node_settings;
}

std::string FormatMonitorConfig(const LocalClusterOptions& options, const ClusterLayout& layout,
                                int host_index) {
  return fmt::format("{}address = \"{}\"\n", FormatClusterAccess(options, layout),
                     layout.monitor_addresses[host_index].ToString());
}

std::vector<std::string> MakeEtcdCommand(const std::filesystem::path& data_directory,
                                         const ClusterLayout& layout, int host_index,
                                         EtcdTlsScope tls_scope) {
  const std::string client_scheme = tls_scope == EtcdTlsScope::kNone ? "http://" : "https://";
  const std::string peer_scheme = tls_scope == EtcdTlsScope::kClientsAndPeers ? "https://" : "http://";
  std::vector<std::string> members;
  members.reserve(layout.etcd_peer_addresses.size());
  for (const SocketAddress& address : layout.etcd_peer_addresses) {
    members.push_back(fmt::format("etcd-{}={}{}", members.size(), peer_scheme, address.ToString()));
  }
  const std::string name = fmt::format("etcd-{}", host_index);
  const std::string client_url = client_scheme + layout.etcd_client_addresses[host_index].ToString();
  const std::string peer_url = peer_scheme + layout.etcd_peer_addresses[host_index].ToString();
  // With more threads, Go's scheduler spins after each message. See journal/packet_cost.md.
  std::vector<std::string> command = {
      "env", "GOMAXPROCS=1", "etcd", "--name=" + name, "--data-dir=" + (data_directory / name).native(),
      "--listen-client-urls=" + client_url, "--advertise-client-urls=" + client_url,
      "--listen-peer-urls=" + peer_url, "--initial-advertise-peer-urls=" + peer_url,
      fmt::format("--initial-cluster={}", fmt::join(members, ",")), "--heartbeat-interval=30",
      "--election-timeout=300", "--pre-vote", "--auto-compaction-retention=5m",
      // Without TLS, the default lets any web page reach a loopback member through the user's browser.
      "--cors=" + client_url, "--host-whitelist=" + layout.etcd_client_addresses[host_index].FormatIp()};
  if (tls_scope != EtcdTlsScope::kNone) {
    std::ranges::copy(ListEtcdTlsOptions(data_directory / kEtcdTlsDirectoryName /
                                         layout.etcd_client_addresses[host_index].FormatIp()),
                      std::back_inserter(command));
  }
  return command;
}

}  // namespace ronde
