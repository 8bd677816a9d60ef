#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "rtc/sdp/media_section_parser.h"
#include "rtc/sdp/session_description.h"

namespace ronde {
namespace {

constexpr size_t kMaxCandidateCount = 16;

// The attribute lists that may describe the bundled transport, in order of precedence.
using TransportScopes = std::vector<const SdpAttributes*>;

std::vector<std::string_view> FindTransportValues(const TransportScopes& scopes, std::string_view name) {
  for (const SdpAttributes* attributes : scopes) {
    if (std::vector<std::string_view> values = attributes->FindValues(name); !values.empty()) return values;
  }
  return {};
}

std::optional<std::string_view> FindTransportValue(const TransportScopes& scopes, std::string_view name) {
  const std::vector<std::string_view> values = FindTransportValues(scopes, name);
  return values.empty() ? std::nullopt : std::optional(values.front());
}

// Returns the MIDs of the first BUNDLE group.
std::vector<std::string_view> ParseBundle(const SdpAttributes& attributes) {
  for (const std::string_view line : attributes.FindValues("group")) {
    const auto [semantics, mids] = SplitSdpPair(line);
    if (EqualsIgnoringCase(semantics, "BUNDLE")) return SplitSdpFields(mids);
  }
  return {};
}

Result<std::vector<MediaDescription>> ParseSections(const SdpDocument& document) {
  const std::vector<std::string_view> bundle = ParseBundle(document.attributes);
  if (bundle.empty() && document.sections.size() > 1) {
    return MakeSdpError("a=group:BUNDLE is missing; all media sections must share one transport");
  }
  std::vector<MediaDescription> sections;
  for (const SdpMediaSection& section : document.sections) {
    const std::string_view mid = section.attributes.FindValue("mid").value_or("");
    if (!mid.empty() && std::ranges::count(sections, mid, &MediaDescription::mid) > 0) {
      return MakeSdpError(fmt::format("mid={} is used by two media sections", QuoteSdpText(mid)));
    }
    auto description = ParseMediaSection(section, document.attributes,
                                         bundle.empty() || std::ranges::count(bundle, mid) > 0);
    if (!description) return description.GetError();
    sections.push_back(*std::move(description));
  }
  return sections;
}

// RFC 9143, section 12.
Status ValidateExtensionIds(const std::vector<MediaDescription>& sections) {
  // Of the MID and the RIDs, by which packets are routed. They come first.
  std::map<uint8_t, std::string_view> uris_by_id;
  for (const HeaderExtension& extension : kHeaderExtensions) {
    uint8_t bundle_id = 0;
    for (const MediaDescription& section : sections) {
      const uint8_t id = section.track ? section.track->extension_ids.*extension.id : 0;
      if (bundle_id == 0) bundle_id = id;
      if (id != 0 && id != bundle_id) {
        return MakeSdpError(fmt::format("header extension {} has the IDs {} and {} in one bundle",
                                        extension.uri, bundle_id, id));
      }
    }
    if (uris_by_id.contains(bundle_id)) {
      return MakeSdpError(fmt::format("header extension ID {} is used for {} and {} in one bundle", bundle_id,
                                      uris_by_id[bundle_id], extension.uri));
    }
    if (bundle_id != 0 && extension.uri.find(":sdes:") != std::string_view::npos)
      uris_by_id[bundle_id] = extension.uri;
  }
  return kOk;
}

// The packets of a bundle are routed by their SSRC (RFC 9143, section 9.1).
Status ValidateSsrcs(const std::vector<MediaDescription>& sections) {
  std::set<uint32_t> ssrcs;
  for (const MediaDescription& section : sections) {
    if (!section.track) continue;
    const LayerParameters& layer = section.track->layers.front();
    for (const std::optional<uint32_t>& ssrc : {layer.ssrc, layer.rtx_ssrc}) {
      if (ssrc && !ssrcs.insert(*ssrc).second)
        return MakeSdpError(fmt::format("ssrc={} is used for two streams in one bundle", *ssrc));
    }
  }
  return kOk;
}

// "a=fingerprint:sha-256 4A:AD:...". Uses the first supported algorithm, and each of its lines.
Result<CertificateFingerprint> ParseFingerprint(const std::vector<std::string_view>& lines) {
  constexpr std::array<std::pair<std::string_view, size_t>, 3> kDigestSizes = {
      {{"sha-256", 32}, {"sha-384", 48}, {"sha-512", 64}}};
  CertificateFingerprint fingerprint;
  for (const std::string_view line : lines) {
    const auto [algorithm, digest_text] = SplitSdpPair(line);
    for (const auto& [name, digest_size] : kDigestSizes) {
      if (!EqualsIgnoringCase(algorithm, name) ||
          (!fingerprint.digest.empty() && fingerprint.algorithm != name))
        continue;
      fingerprint.algorithm = name;
      Bytes& digest =
          fingerprint.digest.empty() ? fingerprint.digest : fingerprint.alternative_digests.emplace_back();
      const std::vector<std::string_view> fields = SplitSdpFields(digest_text, ":");
      for (const std::string_view field : fields) {
        if (const auto byte = ParseSdpInteger<uint8_t>(field, 16)) digest.push_back(*byte);
      }
      if (fields.size() != digest_size || digest.size() != digest_size)
        return MakeSdpError(
            fmt::format("a=fingerprint:{} must have {} hexadecimal bytes", name, digest_size));
    }
  }
  if (!fingerprint.digest.empty()) return fingerprint;
  return MakeSdpError("a=fingerprint with sha-256, sha-384 or sha-512 is missing");
}

// "a=candidate:<foundation> <component> <transport> <priority> <IP> <port> typ ..." (RFC 8839, section 5.1).
// Skips TCP candidates and host names.
std::vector<SocketAddress> ParseCandidates(const std::vector<std::string_view>& lines) {
  std::vector<SocketAddress> candidates;
  for (const std::string_view line : lines) {
    const std::vector<std::string_view> fields = SplitSdpFields(line);
    if (fields.size() < 6 || fields[1] != "1" || !EqualsIgnoringCase(fields[2], "udp")) continue;
    const auto address = SocketAddress::FromIp(fields[4], ParseSdpInteger<uint16_t>(fields[5]).value_or(0));
    if (address && address->port != 0 && candidates.size() < kMaxCandidateCount)
      candidates.push_back(*address);
  }
  return candidates;
}

Result<std::string> ParseIceCredential(const TransportScopes& scopes, std::string_view name) {
  constexpr size_t kMaxCredentialSize = 256;  // RFC 8839, section 5.4.
  const std::string_view value = FindTransportValue(scopes, name).value_or("");
  if (value.empty() || value.size() > kMaxCredentialSize) {
    return MakeSdpError(fmt::format("a={} must have 1 to {} characters", name, kMaxCredentialSize));
  }
  return std::string(value);
}

Status ParseTransport(const TransportScopes& scopes, SessionDescription& description) {
  auto ufrag = ParseIceCredential(scopes, "ice-ufrag");
  if (!ufrag) return ufrag.GetError();
  auto password = ParseIceCredential(scopes, "ice-pwd");
  if (!password) return password.GetError();
  auto fingerprint = ParseFingerprint(FindTransportValues(scopes, "fingerprint"));
  if (!fingerprint) return fingerprint.GetError();
  if (!FindTransportValue(scopes, "rtcp-mux")) return MakeSdpError("a=rtcp-mux is missing");

  const std::string_view setup = FindTransportValue(scopes, "setup").value_or("actpass");
  if (EqualsIgnoringCase(setup, "holdconn"))
    return MakeSdpError("a=setup:holdconn forbids the DTLS handshake");
  description.setup_role = EqualsIgnoringCase(setup, "active")    ? SetupRole::kActive
                           : EqualsIgnoringCase(setup, "passive") ? SetupRole::kPassive
                                                                  : SetupRole::kEither;
  description.ice_credentials = {*std::move(ufrag), *std::move(password)};
  description.is_ice_lite = FindTransportValue(scopes, "ice-lite").has_value();
  description.candidates = ParseCandidates(FindTransportValues(scopes, "candidate"));
  description.fingerprint = *std::move(fingerprint);
  description.is_reduced_size_rtcp = FindTransportValue(scopes, "rtcp-rsize").has_value();
  description.allows_two_byte_extensions = FindTransportValue(scopes, "extmap-allow-mixed").has_value();
  return kOk;
}

}  // namespace

Result<SessionDescription> ParseSessionDescription(std::string_view sdp) {
  const Result<SdpDocument> document = SdpDocument::Parse(sdp);
  if (!document) return document.GetError();
  auto sections = ParseSections(*document);
  if (!sections) return sections.GetError();
  if (const Status status = ValidateExtensionIds(*sections); !status) return status.GetError();
  if (const Status status = ValidateSsrcs(*sections); !status) return status.GetError();
  SessionDescription description{.sections = *std::move(sections)};

  TransportScopes scopes;
  for (size_t index = 0; index < description.sections.size(); ++index) {
    if (description.sections[index].track) scopes.push_back(&document->sections[index].attributes);
  }
  if (scopes.empty()) {
    return MakeSdpError(
        "no active media section has a=mid, DTLS-SRTP and one of Opus, VP8, VP9, AV1 or H.264 (Baseline, "
        "Main or High, "
        "packetization-mode=1)");
  }
  scopes.push_back(&document->attributes);
  // The other sections of a bundle may leave the transport attributes to the first one.
  scopes.push_back(&document->sections.front().attributes);
  if (const Status status = ParseTransport(scopes, description); !status) return status.GetError();
  return description;
}

}  // namespace ronde
