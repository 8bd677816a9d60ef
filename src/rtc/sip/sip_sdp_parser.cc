#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/auth/base64.h"
#include "media/model/rendition.h"
#include "rtc/sdp/h264_parameters.h"
#include "rtc/sdp/sdp_attribute_values.h"
#include "rtc/sdp/session_description.h"
#include "rtc/sip/sip_sdp.h"
#include "rtc/sip/sip_sdp_limits.h"
#include "rtc/sip/sip_sdp_names.h"

namespace ronde {
namespace {

Error MakeCause(std::string cause) { return {ErrorCode::kInvalidArgument, std::move(cause)}; }

// Returns nothing if no rung fits.
std::optional<VideoFormat> SelectLargestRung(const H264Parameters& limits) {
  std::optional<VideoFormat> largest;
  for (const Rung rung : kRungs) {
    const VideoFormat format = RenditionKey{kCompositeSource, Codec::kH264, rung}.GetFormat();
    const uint32_t size = ((format.width + 15U) / 16) * ((format.height + 15U) / 16);
    if (size > limits.max_frame_size || size * format.frame_rate > limits.max_macroblock_rate ||
        format.frame_rate > std::ceil(limits.max_frame_rate.value_or(INFINITY)))
      break;
    largest = format;
  }
  return largest;
}

bool HasCodec(uint8_t payload_type, std::string_view encoding, const SipCodec& codec) {
  // An "rtpmap" is optional for a static payload type, and so is its channel count.
  if (encoding.empty()) return payload_type == codec.payload_type && payload_type < kFirstDynamicPayloadType;
  const std::vector<std::string_view> fields = SplitSdpFields(encoding, "/");
  // G.711 and G.722 would interleave two channels. Opus always names two.
  if (fields.size() > 2 && fields[2] != "1" && codec.codec != Codec::kOpus) return false;
  const auto get_name_and_rate = [](std::string_view text) {
    return text.substr(0, text.find('/', text.find('/') + 1));
  };
  return EqualsIgnoringCase(get_name_and_rate(encoding), get_name_and_rate(codec.encoding));
}

// The payload types of a media section, in order, and their attributes.
struct FormatTable {
  explicit FormatTable(const SdpMediaSection& section)
      : encodings(IndexByPayloadType(section.attributes, "rtpmap")),
        parameters(IndexByPayloadType(section.attributes, "fmtp")) {
    for (const std::string_view text : section.formats) {
      const auto payload_type = ParsePayloadType(text);
      if (payload_type && std::ranges::count(payload_types, *payload_type) == 0)
        payload_types.push_back(*payload_type);
    }
  }

  std::optional<Codec> FindCodec(uint8_t payload_type, MediaKind kind) const {
    for (const SipCodec& codec : kSipCodecs) {
      if (codec.kind == kind && HasCodec(payload_type, encodings[payload_type], codec)) return codec.codec;
    }
    return std::nullopt;
  }

  PayloadTypeValues encodings;
  PayloadTypeValues parameters;
  std::vector<uint8_t> payload_types;
};

Result<std::vector<SipFormat>> ParseAudioFormats(const FormatTable& table, SdpRole role) {
  std::vector<SipFormat> formats;
  for (const uint8_t payload_type : table.payload_types) {
    if (const auto codec = table.FindCodec(payload_type, MediaKind::kAudio))
      formats.push_back({{*codec, payload_type}});
  }
  if (formats.empty()) return MakeCause("no format is Opus, G.722, PCMU or PCMA");
  if (role == SdpRole::kAnswer) return formats;
  std::ranges::stable_sort(formats, {}, [](const SipFormat& format) {
    return std::ranges::find(kSipCodecs, format.payload.codec, &SipCodec::codec);
  });
  return formats;
}

Result<std::vector<SipFormat>> ParseVideoFormats(const FormatTable& table) {
  // Best first: Baseline, which every viewer decodes without a transcode, then by size, then mode 1.
  std::multimap<std::tuple<bool, int, bool>, SipFormat> ranking;
  Error cause = MakeCause("no format is H.264");
  for (const uint8_t payload_type : table.payload_types) {
    if (!table.FindCodec(payload_type, MediaKind::kVideo)) continue;
    Result<H264Parameters> h264 = H264Parameters::Parse(table.parameters[payload_type]);
    if (!h264) {
      cause = h264.GetError();
      continue;
    }
    // An answer must not raise the level (RFC 6184, section 8.2.2).
    const uint32_t level = std::min(h264->profile_level_id & 0xff, kLevelOf720p);
    ranking.emplace(
        std::tuple(h264->profile_class == H264ProfileClass::kMainOrHigh,
                   -SelectLargestRung(*h264).value_or(VideoFormat{}).height, h264->is_single_unit_mode),
        SipFormat{{.codec = Codec::kH264,
                   .payload_type = payload_type,
                   .is_single_unit_mode = h264->is_single_unit_mode},
                  (h264->profile_level_id & ~0xffU) | level,
                  std::move(h264->parameter_sets)});
  }
  if (ranking.empty()) return cause;
  std::vector<SipFormat> formats;
  for (auto& [rank, format] : ranking) formats.push_back(std::move(format));
  for (const uint8_t payload_type : table.payload_types) {
    if (!EqualsIgnoringCase(table.encodings[payload_type], kRtxEncoding)) continue;
    const auto original_type = ParsePayloadType(FindFormatParameter(table.parameters[payload_type], "apt"));
    for (SipFormat& format : formats) {
      if (format.payload.payload_type == original_type) format.payload.rtx_payload_type = payload_type;
    }
  }
  return formats;
}

// Prefers the one with the clock rate of `codec`.
std::optional<TelephoneEventFormat> FindTelephoneEvent(const FormatTable& table, Codec codec) {
  std::optional<TelephoneEventFormat> format;
  for (const uint8_t payload_type : table.payload_types) {
    const auto [name, suffix] = SplitSdpPair(table.encodings[payload_type], "/");
    const auto clock_rate = ParseSdpInteger<uint32_t>(SplitSdpPair(suffix, "/").first);
    if (EqualsIgnoringCase(name, kTelephoneEventName) && clock_rate &&
        (!format || *clock_rate == GetRtpClockRate(codec)))
      format = {payload_type, *clock_rate};
  }
  return format;
}

// RFC 4568, section 6.3. An unknown parameter makes the line invalid, unless it starts with a dash.
bool ApplySessionParameter(std::string_view parameter, SrtpMasterKey& key) {
  if (EqualsIgnoringCase(parameter, kUnencryptedRtcpParameter)) {
    key.encrypts_rtcp = false;
    return !IsAeadProfile(key.profile);
  }
  const auto [name, value] = SplitSdpPair(parameter, "=");
  return name.starts_with('-') || EqualsIgnoringCase(name, "WSH") || EqualsIgnoringCase(name, "FEC_ORDER") ||
         (EqualsIgnoringCase(name, "KDR") && value == "0");
}

// "<tag> <suite> inline:<key and salt>[|<lifetime>][|<MKI>:<length>] [<session parameters>]". No cause quotes
// the key.
Result<SipCrypto> ParseCryptoLine(std::span<const std::string_view> fields, SrtpProfile profile) {
  constexpr uint8_t kMaxKeyIdentifierSize = 128;
  if (fields[2].find(';') != std::string_view::npos) return MakeCause("a=crypto must have one key");
  const auto [method, key_info] = SplitSdpPair(fields[2], ":");
  const auto tag = ParseSdpInteger<uint32_t>(fields[0]);
  const std::string_view size_text = SplitSdpPair(key_info, ":").second;
  const auto identifier_size = ParseSdpInteger<uint8_t>(size_text.empty() ? "0" : size_text);
  if (!tag || !EqualsIgnoringCase(method, "inline") || !identifier_size ||
      *identifier_size > kMaxKeyIdentifierSize)
    return MakeCause("a=crypto is malformed");
  SipCrypto crypto{*tag, {profile}, *identifier_size};
  const std::string material = DecodeBase64(SplitSdpPair(key_info, "|").first).value_or("");
  const size_t key_size = GetSrtpKeySize(profile);
  if (material.size() != key_size + GetSrtpSaltSize(profile))
    return MakeCause(
        fmt::format("the key of a=crypto must have {} bytes", key_size + GetSrtpSaltSize(profile)));
  std::ranges::copy(AsBytes(material).first(key_size), crypto.key.key.begin());
  std::ranges::copy(AsBytes(material).subspan(key_size), crypto.key.salt.begin());
  for (const std::string_view parameter : fields.subspan(3)) {
    if (!ApplySessionParameter(parameter, crypto.key))
      return MakeCause(fmt::format("the a=crypto parameter {} is not supported",
                                   QuoteSdpText(SplitSdpPair(parameter, "=").first)));
  }
  return crypto;
}

Result<SipCrypto> ParseCrypto(const SdpAttributes& attributes) {
  Result<SipCrypto> crypto =
      MakeCause("no a=crypto has an AES-CM or AES-GCM suite with a 128-bit or 256-bit key");
  for (const SipCryptoSuite& suite : kSipCryptoSuites) {
    for (const std::string_view line : attributes.FindValues("crypto")) {
      const std::vector<std::string_view> fields = SplitSdpFields(line);
      if (fields.size() < 3 || !EqualsIgnoringCase(fields[1], suite.name)) continue;
      crypto = ParseCryptoLine(fields, suite.profile);
      if (crypto) return crypto;
    }
  }
  return crypto;
}

// "IN <IP4 or IP6> <address>". A host name and the unspecified address give port zero.
SocketAddress ParseConnection(std::string_view value, uint16_t port) {
  const std::vector<std::string_view> fields = SplitSdpFields(value);
  const Result<SocketAddress> address = SocketAddress::FromIp(fields.size() == 3 ? fields[2] : "", port);
  const bool is_usable =
      address && address->ip != SocketAddress().ip && address->ip != SocketAddress::FromIpv4(0, 0).ip;
  return is_usable ? *address : SocketAddress();
}

// RFC 8866, section 5.7: the address may have a TTL and a count.
bool IsMulticastConnection(std::string_view value) {
  const SocketAddress address = ParseConnection(SplitSdpPair(value, "/").first, 1);
  return address.IsIpv4() ? address.ip[12] >> 4 == 0xe : address.ip[0] == 0xff;
}

Status ParseTransport(const SdpMediaSection& section, const SdpAttributes& session_attributes,
                      SipStream& stream) {
  const SdpAttributes& attributes = section.attributes;
  const std::string_view connection =
      attributes.FindValue("c=").value_or(session_attributes.FindValue("c=").value_or(""));
  const auto [rtcp_port, rtcp_connection] =
      SplitSdpPair(attributes.FindValue("rtcp").value_or(""));  // RFC 3605.
  stream.rtp_address = ParseConnection(connection, section.port);
  stream.rtcp_address = ParseConnection(rtcp_connection.empty() ? connection : rtcp_connection,
                                        ParseSdpInteger<uint16_t>(rtcp_port).value_or(section.port + 1));
  stream.has_rtcp_mux = attributes.FindValue("rtcp-mux").has_value();
  stream.accepts_rtcp = AcceptsRtcp(attributes, session_attributes);
  // Kamailio and OpenSIPS add this when they correct an address.
  stream.is_behind_nat = attributes.FindValue("oldmediaip") || session_attributes.FindValue("oldmediaip");
  const std::string_view direction =
      FindDirection(attributes).value_or(FindDirection(session_attributes).value_or("sendrecv"));
  stream.is_sending = direction.starts_with("send");
  // The unspecified address is the older way to hold a call (RFC 3264, section 8.4).
  const bool is_held = connection.ends_with(" 0.0.0.0") || connection.ends_with(" ::");
  stream.is_receiving = direction.find("recv") != std::string_view::npos && !is_held;
  // Without an address, packets follow those of the peer, so one that only receives would get none.
  if (stream.rtp_address.port == 0 && stream.is_receiving && !stream.is_sending)
    return MakeCause(fmt::format("c={} of a recvonly stream is not an IP address", QuoteSdpText(connection)));
  if (IsMulticastConnection(connection))
    return MakeCause(fmt::format("c={} is multicast", QuoteSdpText(connection)));
  return kOk;
}

void ParseVideoLimits(const SdpAttributes& attributes, const SdpAttributes& session_attributes,
                      const FormatTable& table, SipStreamKind kind, SipStream& stream,
                      std::vector<std::string>& warnings) {
  SipEncoding& encoding = stream.encoding;
  const uint8_t payload_type = encoding.formats.front().payload.payload_type;
  for (const SipFeedbackType& type : kSipFeedbackTypes)
    encoding.*type.is_enabled = stream.accepts_rtcp && HasRtcpFeedback(attributes, payload_type, type.name);
  H264Parameters limits = *H264Parameters::Parse(table.parameters[payload_type]);
  ApplyPictureLimits(attributes, payload_type, limits);
  // A screen keeps its sender's rate, so a smaller rung would not lower it. Slides have at least 5 frames/s.
  constexpr double kMinSlidesFrameRate = 5;
  if (kind == SipStreamKind::kSlides && limits.max_frame_rate >= kMinSlidesFrameRate)
    limits.max_frame_rate.reset();
  const VideoFormat smallest = RenditionKey{kCompositeSource, Codec::kH264, kRungs.front()}.GetFormat();
  const std::optional<VideoFormat> rung = SelectLargestRung(limits);
  if (!rung && std::exchange(stream.is_receiving, false)) {
    warnings.push_back(
        fmt::format("no video is sent: {}x{} at {} frames/s exceeds max-fps, a=framerate, "
                    "a=imageattr or the H.264 level",
                    smallest.width, smallest.height, smallest.frame_rate));
  }
  stream.max_height = rung.value_or(smallest).height;
  stream.max_frame_size = limits.max_frame_size;
  stream.max_macroblock_rate = limits.max_macroblock_rate;
  stream.max_bitrate = std::min(ParseBandwidth(attributes).value_or(limits.max_bitrate), limits.max_bitrate);
  if (const std::optional<DataRate> total_rate = ParseBandwidth(session_attributes)) {
    constexpr DataRate kAudioRate = DataRate::FromKbps(64);
    const DataRate video_rate = std::max(*total_rate - kAudioRate, DataRate());
    stream.max_bitrate = std::min(*stream.max_bitrate, video_rate);
  }
  const DataRate min_rate = smallest.bitrate;
  if (*stream.max_bitrate < min_rate && std::exchange(stream.is_receiving, false)) {
    warnings.push_back(fmt::format("no video is sent: the limit of {} kbps is below {} kbps",
                                   stream.max_bitrate->GetKbps(), min_rate.GetKbps()));
  }
}

// An answer repeats a label, so any other text than a short token counts as none.
std::string ParseLabel(std::string_view text) {
  constexpr size_t kMaxLabelSize = 32;
  const auto is_visible = [](char character) { return character > ' ' && character <= '~'; };
  return text.size() <= kMaxLabelSize && std::ranges::all_of(text, is_visible) ? std::string(text) : "";
}

Result<SipFloorControl> ParseFloorControl(const SdpMediaSection& section,
                                          const SdpAttributes& session_attributes) {
  const SdpAttributes& attributes = section.attributes;
  const auto find_value = [&](std::string_view name) {
    return attributes.FindValue(name).value_or(session_attributes.FindValue(name).value_or(""));
  };
  SipFloorControl control{.address = ParseConnection(find_value("c="), section.port),
                          .is_tcp = EqualsIgnoringCase(section.protocol, "TCP/BFCP"),
                          .has_existing_connection = EqualsIgnoringCase(find_value("connection"), "existing"),
                          .is_server_only = EqualsIgnoringCase(find_value("floorctrl"), "s-only")};
  if (!control.is_tcp && !EqualsIgnoringCase(section.protocol, "UDP/BFCP"))
    return MakeCause(fmt::format("protocol={} is not UDP/BFCP or TCP/BFCP", QuoteSdpText(section.protocol)));
  if (IsMulticastConnection(find_value("c=")))
    return MakeCause(fmt::format("c={} is multicast", QuoteSdpText(find_value("c="))));
  for (size_t index = 0; index < kSetupNames.size(); ++index) {
    if (EqualsIgnoringCase(find_value("setup"), kSetupNames[index]))
      control.setup = static_cast<SipFloorControl::Setup>(index);
  }
  const std::vector<std::string_view> versions = SplitSdpFields(find_value("bfcpver"));
  for (const uint8_t version : {2, 1}) {
    if (std::ranges::count(versions, fmt::to_string(version)) > 0) control.versions.push_back(version);
  }
  if (!versions.empty() && control.versions.empty()) return MakeCause("a=bfcpver has neither 1 nor 2");
  // "<floor> mstrm:<label>". The examples of RFC 4583, and Poly's devices, have "m-stream".
  const std::vector<std::string_view> floor = SplitSdpFields(find_value("floorid"), " \t:");
  if (!floor.empty()) control.floor_id = ParseSdpInteger<uint16_t>(floor[0]).value_or(control.floor_id);
  if (floor.size() > 2) control.slides_label = ParseLabel(floor.back());
  return control;
}

Result<SipStream> ParseStream(const SdpMediaSection& section, const SdpAttributes& session_attributes,
                              SipStreamKind kind, SdpRole role, std::vector<std::string>& warnings) {
  const SdpAttributes& attributes = section.attributes;
  const auto has_protocol = [&](const std::string& name) {
    return EqualsIgnoringCase(section.protocol, name) || EqualsIgnoringCase(section.protocol, name + "F");
  };
  if (!has_protocol("RTP/AVP") && !has_protocol("RTP/SAVP"))
    return MakeCause(fmt::format("protocol={} is not RTP/AVP or RTP/SAVP", QuoteSdpText(section.protocol)));
  const FormatTable table(section);
  auto formats = kind == SipStreamKind::kAudio ? ParseAudioFormats(table, role) : ParseVideoFormats(table);
  if (!formats) return formats.GetError();
  SipStream stream{.encoding = {*std::move(formats)}};
  const Result<SipCrypto> crypto = ParseCrypto(attributes);
  if (!crypto && has_protocol("RTP/SAVP")) return crypto.GetError();
  if (crypto) stream.crypto = *crypto;
  for (const uint8_t payload_type : table.payload_types) stream.listed_payload_types.set(payload_type);
  if (const Status status = ParseTransport(section, session_attributes, stream); !status)
    return status.GetError();
  HeaderExtensionIds offered_ids;
  ParseExtensionIds(attributes, offered_ids);
  HeaderExtensionIds& ids = stream.encoding.extension_ids;
  if (kind != SipStreamKind::kAudio) {
    ParseVideoLimits(attributes, session_attributes, table, kind, stream, warnings);
  } else {
    if (const Status status = ApplyAudioLimits(attributes, session_attributes, stream, warnings); !status)
      return status.GetError();
    ids.audio_level = offered_ids.audio_level;
    stream.telephone_event = FindTelephoneEvent(table, stream.encoding.formats.front().payload.codec);
  }
  // The path is measured on the main video.
  if (kind == SipStreamKind::kSlides) stream.encoding.has_transport_feedback = false;
  stream.label = ParseLabel(attributes.FindValue("label").value_or(""));
  if (stream.encoding.has_transport_feedback)
    ids.transport_sequence_number = offered_ids.transport_sequence_number;
  return stream;
}

// Takes the first usable BFCP section.
void SelectFloorControl(const SdpDocument& document, SipDescription& description) {
  std::optional<std::string> cause;
  for (size_t index = 0; index < document.sections.size(); ++index) {
    const SdpMediaSection& section = document.sections[index];
    if (section.port == 0 || section.media != "application" || !IsBfcpProtocol(section.protocol)) continue;
    Result<SipFloorControl> control = ParseFloorControl(section, document.attributes);
    if (control) {
      description.floor_control.emplace(*std::move(control)).section_index = index;
      return;
    }
    if (!cause) cause = control.GetError().message;
  }
  if (cause) description.warnings.push_back(fmt::format("floor control is rejected: {}", *cause));
}

// Beside floor control, a second video section without "a=content" has them too.
bool HasSlides(const SdpMediaSection& section, size_t index, const SipDescription& description) {
  const std::vector<std::string_view> contents =
      SplitSdpFields(section.attributes.FindValue("content").value_or(""), ",");
  const std::optional<SipStream>& video = description.streams[SipStreamKind::kVideo];
  if (contents.empty()) return description.floor_control && video && index > video->section_index;
  return std::ranges::any_of(contents,
                             [](std::string_view name) { return EqualsIgnoringCase(name, "slides"); });
}

// Takes the first usable section of `kind`.
void SelectStream(const SdpDocument& document, SipStreamKind kind, SdpRole role,
                  SipDescription& description) {
  const bool is_slides = kind == SipStreamKind::kSlides;
  std::optional<std::string> cause;
  for (size_t index = 0; index < document.sections.size(); ++index) {
    const SdpMediaSection& section = document.sections[index];
    if (!EqualsIgnoringCase(section.media, GetSdpMediaName(kind)) || section.port == 0 ||
        HasSlides(section, index, description) != is_slides)
      continue;
    Result<SipStream> stream =
        is_slides && !description.floor_control
            ? MakeCause("it needs BFCP and main video")
            : ParseStream(section, document.attributes, kind, role, description.warnings);
    if (stream) {
      description.streams[kind].emplace(*std::move(stream)).section_index = index;
      return;
    }
    if (!cause) cause = stream.GetError().message;
  }
  if (cause) {
    description.warnings.push_back(
        fmt::format("{} is rejected: {}", is_slides ? "the slides stream" : GetSdpMediaName(kind), *cause));
  }
}

}  // namespace

Result<SipDescription> ParseSipDescription(std::string_view sdp, SdpRole role) {
  const Result<SdpDocument> document = SdpDocument::Parse(sdp);
  if (!document) return document.GetError();
  SipDescription description;
  for (const SdpMediaSection& section : document->sections) {
    description.sections.push_back(
        {std::string(section.media), std::string(section.protocol), std::string(section.formats.front())});
  }
  for (const SipStreamKind kind : kMainStreamKinds) SelectStream(*document, kind, role, description);
  if (description.streams[SipStreamKind::kVideo]) SelectFloorControl(*document, description);
  SelectStream(*document, SipStreamKind::kSlides, role, description);
  if (description.streams[MediaKind::kAudio] || description.streams[MediaKind::kVideo]) return description;
  return MakeSdpError(description.warnings.empty() ? "no audio or main video section has a port"
                                                   : fmt::to_string(fmt::join(description.warnings, "; ")));
}

}  // namespace ronde
