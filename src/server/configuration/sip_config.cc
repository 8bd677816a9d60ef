#include "server/configuration/sip_config.h"

#include "gateway/sip/room_network.h"

namespace ronde {

std::optional<SipConfig> ReadSipConfig(TomlReader& reader, const NetworkConfig& network,
                                       const std::filesystem::path& directory) {
  if (!reader.HasKey("sip_address") && !reader.HasKey("sip_tls_address")) return std::nullopt;
  SipConfig config{ReadAddress(reader, "sip_address")};
  if (reader.HasKey("sip_tls_address")) {
    config.tls_address = ReadAddress(reader, "sip_tls_address");
    if (network.https) config.tls_files = network.https->files;
    if (!network.https)
      reader.ReportError("sip_tls_address", "needs https_address, whose certificate it uses");
    config.tls_authority_file = ReadAuthorityPath(reader, "sip_tls_authority_file", directory);
  }
  config.rtp_ports.first = static_cast<uint16_t>(
      reader.ReadInteger("sip_first_rtp_port", 1024, UINT16_MAX, config.rtp_ports.first));
  config.rtp_ports.last =
      static_cast<uint16_t>(reader.ReadInteger("sip_last_rtp_port", 1024, UINT16_MAX, config.rtp_ports.last));
  // Two pairs that start at an even port.
  if (config.rtp_ports.last < config.rtp_ports.first + 4)
    reader.ReportError(reader.HasKey("sip_last_rtp_port") ? "sip_last_rtp_port" : "sip_first_rtp_port",
                       "sip_last_rtp_port must exceed sip_first_rtp_port by at least 4");
  config.wrong_pins_per_minute =
      static_cast<int>(reader.ReadInteger("sip_wrong_pins_per_minute", 1, 6000, kDefaultWrongPinsPerMinute));
  return config;
}

}  // namespace ronde
