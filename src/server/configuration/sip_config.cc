#include "server/configuration/sip_config.h"

#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>
#include <set>

#include "gateway/sip/room_network.h"
#include "platform/files.h"
#include "server/configuration/secret_file.h"

namespace ronde {
namespace {

std::optional<DialTarget> ReadUri(TomlReader& reader, std::string_view key) {
  if (!reader.HasKey(key)) return std::nullopt;
  const Result<DialTarget> target = DialTarget::Parse(reader.ReadString(key));
  if (!target) reader.ReportError(key, target.GetError().message);
  return target ? std::optional(*target) : std::nullopt;
}

DialPolicy ReadDialPolicy(TomlReader& reader, const std::filesystem::path& directory) {
  DialPolicy policy;
  for (const std::string& text : reader.ReadStrings("sip_dial_destinations")) {
    const Result<DialPattern> pattern = DialPattern::Parse(text);
    pattern ? policy.destinations.push_back(*pattern)
            : reader.ReportError("sip_dial_destinations", pattern.GetError().message);
  }
  if (const std::optional<DialTarget> from = ReadUri(reader, "sip_dial_from")) policy.from_uri = from->text;
  if (const std::optional<DialTarget> proxy = ReadUri(reader, "sip_outbound_proxy")) {
    policy.proxy = proxy->FindPeer();
    if (!policy.proxy)
      reader.ReportError("sip_outbound_proxy", "must have an IP address, as in sip:10.0.2.1:5060");
    if (proxy->protocol == SipProtocol::kTls && !reader.HasKey("sip_tls_address"))
      reader.ReportError("sip_outbound_proxy", "uses TLS, which needs sip_tls_address");
  }
  if (!reader.HasKey("sip_dial_realm") && !reader.HasKey("sip_dial_username") &&
      !reader.HasKey("sip_dial_password_file"))
    return policy;
  policy.realm = reader.ReadString("sip_dial_realm");
  policy.credentials.username = reader.ReadString("sip_dial_username");
  const Result<std::string> password =
      ReadSecretFile(directory / reader.ReadString("sip_dial_password_file"));
  if (password) policy.credentials.password = *password;
  if (policy.credentials.password.empty() && reader.HasKey("sip_dial_password_file"))
    reader.ReportError("sip_dial_password_file",
                       password ? "the file is empty" : password.GetError().message);
  return policy;
}

Status ReplacePrompts(const std::filesystem::path& directory, VoicePrompts& prompts) {
  // The longest prompt, in stereo at 192 kHz with 32 bits per sample.
  constexpr size_t kMaxFileSize = 48 << 20;
  std::error_code error;
  std::set<std::string> names;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(directory, error)) {
    const auto refuse = [&](std::string_view cause) {
      return Error{ErrorCode::kInvalidArgument, fmt::format("{}: {}", path.native(), cause)};
    };
    const std::string name = boost::to_lower_copy(path.stem().native());
    const auto* const known_name = std::ranges::find(kVoicePromptNames, name);
    const bool is_known = known_name != kVoicePromptNames.end();
    const bool is_wav = boost::iequals(path.extension().native(), ".wav");
    // Such as a note, an editor's project, or the metadata that macOS adds.
    if (name.starts_with('.') ||
        (!is_wav && (!is_known || exists(std::filesystem::path(path).replace_extension(".wav")))))
      continue;
    if (!is_wav) return refuse(fmt::format("convert it to {}.wav", name));
    if (!is_known)
      return refuse(fmt::format("the name must be one of {}", fmt::join(kVoicePromptNames, ", ")));
    if (!names.insert(name).second) return refuse("another file has this name in another letter case");
    const Result<std::string> content = ReadWholeFile(path, kMaxFileSize);
    if (!content) return content.GetError();
    const auto prompt = static_cast<VoicePrompt>(known_name - kVoicePromptNames.begin());
    if (const Status status = prompts.ReplacePrompt(prompt, *content); !status)
      return refuse(status.GetError().message);
  }
  if (!names.empty()) return kOk;
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("{}: {}", directory.native(),
                           error ? error.message() : "it has no prompt, such as enter_pin.wav")};
}

std::shared_ptr<const VoicePrompts> ReadPrompts(TomlReader& reader, const std::filesystem::path& directory) {
  if (!reader.HasKey("sip_prompt_directory")) return VoicePrompts::GetDefaults();
  const auto prompts = std::make_shared<VoicePrompts>(*VoicePrompts::GetDefaults());
  if (const Status status = ReplacePrompts(directory / reader.ReadString("sip_prompt_directory"), *prompts);
      !status)
    reader.ReportError("sip_prompt_directory", status.GetError().message);
  return prompts;
}

}  // namespace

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
  config.dial_policy = ReadDialPolicy(reader, directory);
  for (const std::string& text : reader.ReadStrings("sip_trunk_addresses")) {
    const Result<IpNetwork> network = IpNetwork::Parse(text);
    network ? config.trunks.push_back(*network)
            : reader.ReportError("sip_trunk_addresses", network.GetError().message);
  }
  config.dial_policy.authorized_peers = config.trunks;
  config.prompts = ReadPrompts(reader, directory);
  return config;
}

}  // namespace ronde
