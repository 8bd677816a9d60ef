#include "server/configuration/process_config.h"

#include <fmt/format.h>

#include <algorithm>

#include "platform/core_count.h"
#include "platform/files.h"
#include "platform/toml_file.h"
#include "server/configuration/address_conflicts.h"
#include "server/configuration/etcd_certificates.h"
#include "server/configuration/object_storage_config.h"
#include "server/configuration/webhook_config.h"

namespace ronde {
namespace {

using Path = std::filesystem::path;

std::string ReadNonEmptyString(TomlReader& reader, std::string_view key) {
  std::string text = reader.ReadString(key);
  if (text.empty() && reader.HasKey(key)) reader.ReportError(key, "must not be empty");
  return text;
}

ClusterAccess ReadClusterAccess(TomlReader& reader, const Path& directory) {
  ClusterAccess access{directory / ReadNonEmptyString(reader, "key_file"),
                       ReadHostAddresses(reader, "etcd_addresses"),
                       ReadAddresses(reader, "monitor_addresses")};
  if (reader.HasKey("etcd_tls_directory")) {
    const auto tls = LoadEtcdTls(directory / ReadNonEmptyString(reader, "etcd_tls_directory"));
    if (tls) access.etcd_tls = *tls;
    if (!tls) reader.ReportError("etcd_tls_directory", tls.GetError().message);
  } else if (!std::ranges::all_of(access.etcd_addresses, &HostAddress::IsLoopback)) {
    reader.ReportError("etcd_addresses",
                       "an address other than loopback needs mutual TLS: set etcd_tls_directory to the "
                       "directory \"client\" from `ronde config generate-etcd-certificates`");
  }
  return access;
}

// The node creates the directory and its parents if they are absent.
void CheckDataDirectory(TomlReader& reader, const Path& directory) {
  std::error_code error;
  Path path = std::filesystem::absolute(directory, error);
  while (path.has_relative_path() && !std::filesystem::exists(path, error)) path = path.parent_path();
  if (!std::filesystem::is_directory(path, error))
    reader.ReportError("data_directory", fmt::format("{:?} is not a directory", path.native()));
}

}  // namespace

Result<NodeProcessConfig> LoadNodeProcessConfig(const Path& path) {
  Result<TomlReader> reader = LoadTomlFile(path);
  if (!reader) return reader.GetError();
  NodeProcessConfig config{
      .cluster = ReadClusterAccess(*reader, path.parent_path()),
      .data_directory = path.parent_path() / ReadNonEmptyString(*reader, "data_directory")};
  NodeConfig& node = config.node;
  node.node_id = static_cast<NodeId>(reader->ReadInteger("node_id", 0, INT32_MAX));
  node.zone = ReadNonEmptyString(*reader, "zone");
  config.network = ReadNetworkConfig(*reader, path.parent_path());
  config.sip = ReadSipConfig(*reader, config.network, path.parent_path());
  if (const std::optional<WebhookConfig> webhook = ReadWebhookConfig(*reader, path.parent_path())) {
    config.webhook_url = webhook->url;
    node.webhook_secret = webhook->secret;
  }
  config.object_storage = ReadObjectStorageConfig(*reader, path.parent_path(), node.upload);
  node.public_url = config.network.public_url;
  node.turn = config.network.turn;
  node.peer_address = ReadAddress(*reader, "peer_address");
  node.monitor_addresses = config.cluster.monitor_addresses;
  node.encoder_kind = static_cast<EncoderKind>(reader->ReadChoice(
      "encoder", {kEncoderKindNames.begin(), kEncoderKindNames.end()}, ToInteger(node.encoder_kind)));
  node.burn_ns_per_pixel = reader->ReadNumber("burn_ns_per_pixel", 0, 1000, node.burn_ns_per_pixel);
  const double core_count = CountAvailableCores();
  node.unmeasured_encoder_slots =
      GetUnmeasuredEncoderSlots(core_count, node.encoder_kind, node.burn_ns_per_pixel);
  node.encoder_slots = static_cast<int>(
      reader->ReadInteger("encoder_slots", 0, 10'000,
                          GetDefaultEncoderSlots(core_count, node.encoder_kind, node.burn_ns_per_pixel)));
  if (reader->HasKey("link_mbps"))
    node.link_rate = DataRate::FromKbps(1000 * reader->ReadInteger("link_mbps", 1, 1'000'000));
  node.enable_overload_control = reader->ReadBoolean("overload_control", true);
  node.placement = static_cast<PlacementStrategy>(
      reader->ReadChoice("placement", {kPlacementStrategyNames.begin(), kPlacementStrategyNames.end()},
                         ToInteger(node.placement)));
  if (reader->HasKey("recording_retention_days"))
    node.recording_retention = 24h * reader->ReadInteger("recording_retention_days", 1, 36'500);
  config.media_threads =
      static_cast<int>(reader->ReadInteger("media_threads", 0, 64, GetDefaultMediaThreadCount(core_count)));
  if (reader->HasKey("keyframe_burst_mbps"))
    config.burst_rate = DataRate::FromKbps(1000 * reader->ReadInteger("keyframe_burst_mbps", 10, 1'000'000));
  config.enable_speech_stamps =
      reader->ReadBoolean("enable_speech_stamps", node.encoder_kind == EncoderKind::kSynthetic);
  config.enable_thinned_calls = reader->ReadBoolean("enable_thinned_calls", false);
  if (reader->HasKey("fault_file"))
    config.fault_file = path.parent_path() / ReadNonEmptyString(*reader, "fault_file");
  if (reader->Finish()) {
    CheckAddressConflicts(*reader, config);
    CheckDataDirectory(*reader, config.data_directory);
  }
  if (const Status status = reader->Finish(); !status) return status.GetError();
  return config;
}

Result<std::string> LoadLocalNodeUrl(const Path& data_directory, size_t node_index) {
  const auto config = LoadNodeProcessConfig(data_directory / fmt::format("node-{}.toml", node_index));
  if (!config) return config.GetError();
  return config->node.public_url;
}

Result<MonitorProcessConfig> LoadMonitorProcessConfig(const Path& path) {
  Result<TomlReader> reader = LoadTomlFile(path);
  if (!reader) return reader.GetError();
  MonitorProcessConfig config{ReadAddress(*reader, "address"),
                              ReadClusterAccess(*reader, path.parent_path())};
  if (reader->Finish() && std::ranges::count(config.cluster.monitor_addresses, config.address) == 0) {
    reader->ReportError("address", fmt::format("{} is not in monitor_addresses", config.address.ToString()));
  }
  if (const Status status = reader->Finish(); !status) return status.GetError();
  return config;
}

Result<ClusterKeys> LoadClusterKeys(const Path& key_file) {
  const Result<std::string> text = ReadWholeFile(key_file);
  return text ? ParseClusterKeys(*text, key_file) : text.GetError();
}

}  // namespace ronde
