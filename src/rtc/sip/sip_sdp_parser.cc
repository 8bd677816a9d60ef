#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

#include "base/auth/base64.h"
#include "rtc/sdp/sdp_attribute_values.h"
#include "rtc/sdp/session_description.h"
#include "rtc/sip/sip_sdp.h"
#include "rtc/sip/sip_sdp_names.h"

namespace ronde {
namespace {

// Limits in macroblocks (H.264, table A-1), up to the first level that covers 720p at 30 frames/s.
struct H264Level {
  uint32_t level_idc;
  uint32_t max_macroblock_rate;
  uint32_t max_frame_size;
};
constexpr std::array<H264Level, 9> kH264Levels = {{{10, 1485, 99},
                                                   {11, 3000, 396},
                                                   {12, 6000, 396},
                                                   {13, 11880, 396},
                                                   {20, 11880, 396},
                                                   {21, 19800, 792},
                                                   {22, 20250, 1620},
                                                   {30, 40500, 1620},
                                                   {31, 108000, 3600}}};

// Endpoints that omit the parameter decode more than the level 1 that RFC 6184 implies.
uint32_t ParseProfileLevelId(std::string_view parameters) {
  const std::string_view text = FindFormatParameter(parameters, "profile-level-id");
  return ParseSdpInteger<uint32_t>(text.empty() ? kDefaultProfileLevelId : text, 16).value_or(0);
}

uint16_t ComputeMaxHeight(std::string_view parameters) {
  const uint32_t level_idc = ParseProfileLevelId(parameters) & 0xff;
  H264Level limits = kH264Levels.front();
  for (const H264Level& level : kH264Levels) {
    if (level.level_idc <= level_idc) limits = level;
  }
  const auto extend_limit = [&](uint32_t limit, std::string_view name) {
    return std::max(limit, ParseSdpInteger<uint32_t>(FindFormatParameter(parameters, name)).value_or(0));
  };
  const uint32_t max_size = std::min(extend_limit(limits.max_frame_size, "max-fs"),
                                     extend_limit(limits.max_macroblock_rate, "max-mbps") / 30);
  uint32_t height = 720;
  while (height > 90 && ((height + 15) / 16) * ((height * 16 / 9 + 15) / 16) > max_size) height /= 2;
  return static_cast<uint16_t>(height);
}

std::optional<SipFormat> ParseH264Format(uint8_t payload_type, std::string_view parameters) {
  const uint32_t profile_level_id = ParseProfileLevelId(parameters);
  const uint32_t profile = profile_level_id >> 16;
  // The first constraint flag restricts the Main and Extended profiles to Baseline.
  const bool is_baseline =
      profile == 0x42 || ((profile == 0x4d || profile == 0x58) && (profile_level_id & 0x8000) != 0);
  const std::string_view mode = FindFormatParameter(parameters, "packetization-mode");
  if (!is_baseline || (!mode.empty() && mode != "0" && mode != "1")) return std::nullopt;
  // The answer keeps the profile, and states the level that this side receives.
  return SipFormat{{.codec = Codec::kH264, .payload_type = payload_type, .is_single_unit_mode = mode != "1"},
                   fmt::format("{:04x}1f", profile_level_id >> 8)};
}

bool HasCodec(uint8_t payload_type, std::string_view encoding, const SipCodec& codec) {
  // An "rtpmap" is optional for a static payload type, and so is its channel count.
  if (encoding.empty()) return payload_type == codec.payload_type && payload_type < kFirstDynamicPayloadType;
  const auto get_name_and_rate = [](std::string_view text) {
    return text.substr(0, text.find('/', text.find('/') + 1));
  };
  return EqualsIgnoringCase(get_name_and_rate(encoding), get_name_and_rate(codec.encoding));
}

std::vector<SipFormat> ParseFormats(const SdpMediaSection& section, MediaKind kind) {
  const PayloadTypeValues encodings = IndexByPayloadType(section.attributes, "rtpmap");
  const PayloadTypeValues parameters = IndexByPayloadType(section.attributes, "fmtp");
  std::vector<uint8_t> payload_types;
  for (const std::string_view text : section.formats) {
    const auto payload_type = ParsePayloadType(text);
    if (payload_type && std::ranges::count(payload_types, *payload_type) == 0)
      payload_types.push_back(*payload_type);
  }
  std::vector<SipFormat> formats;
  for (const SipCodec& codec : kSipCodecs) {
    for (const uint8_t payload_type : payload_types) {
      if (codec.kind != kind || !HasCodec(payload_type, encodings[payload_type], codec)) continue;
      const auto format = kind == MediaKind::kVideo ? ParseH264Format(payload_type, parameters[payload_type])
                                                    : SipFormat{{codec.codec, payload_type}};
      if (format) formats.push_back(*format);
    }
  }
  if (kind == MediaKind::kAudio) return formats;
  std::ranges::stable_sort(formats, std::greater(), [&](const SipFormat& format) {
    return std::pair(ComputeMaxHeight(parameters[format.payload.payload_type]),
                     !format.payload.is_single_unit_mode);
  });
  for (const uint8_t payload_type : payload_types) {
    if (!EqualsIgnoringCase(encodings[payload_type], kRtxEncoding)) continue;
    const auto original_type = ParsePayloadType(FindFormatParameter(parameters[payload_type], "apt"));
    for (SipFormat& format : formats) {
      if (format.payload.payload_type == original_type) format.payload.rtx_payload_type = payload_type;
    }
  }
  return formats;
}

// "a=crypto:<tag> <suite> inline:<key and salt>[|<lifetime>][|<MKI>:<length>] [<session parameters>]". Lines
// with an MKI or with session parameters are skipped.
std::optional<SipCrypto> ParseCrypto(const SdpAttributes& attributes) {
  for (const SipCryptoSuite& suite : kSipCryptoSuites) {
    for (const std::string_view line : attributes.FindValues("crypto")) {
      const std::vector<std::string_view> fields = SplitSdpFields(line);
      if (fields.size() != 3 || !EqualsIgnoringCase(fields[1], suite.name)) continue;
      const auto [method, key_info] = SplitSdpPair(fields[2], ":");
      const auto tag = ParseSdpInteger<uint32_t>(fields[0]);
      const std::optional<std::string> material = DecodeBase64(SplitSdpPair(key_info, "|").first);
      SrtpMasterKey key{suite.profile};
      if (!tag || !EqualsIgnoringCase(method, "inline") || key_info.find(':') != std::string_view::npos ||
          !material || material->size() != key.key.size() + GetSrtpSaltSize(suite.profile)) {
        continue;
      }
      std::ranges::copy(AsBytes(*material).first(key.key.size()), key.key.begin());
      std::ranges::copy(AsBytes(*material).subspan(key.key.size()), key.salt.begin());
      return SipCrypto{*tag, key};
    }
  }
  return std::nullopt;
}

// "b=TIAS" excludes the packet headers (RFC 3890), and endpoints mean the same by "b=AS".
std::optional<DataRate> ParseBandwidth(const SdpAttributes& attributes) {
  std::optional<DataRate> rate;
  for (const std::string_view line : attributes.FindValues("b=")) {
    const auto [type, value] = SplitSdpPair(line, ":");
    const auto number = ParseSdpInteger<uint32_t>(value);
    if (number && EqualsIgnoringCase(type, "TIAS")) return DataRate::FromBitsPerSecond(*number);
    if (number && (EqualsIgnoringCase(type, "AS") || EqualsIgnoringCase(type, "CT")))
      rate = DataRate::FromKbps(*number);
  }
  return rate;
}

// "IN <IP4 or IP6> <address>". A host name and the unspecified address give port zero.
SocketAddress ParseConnection(std::string_view value, uint16_t port) {
  const std::vector<std::string_view> fields = SplitSdpFields(value);
  const Result<SocketAddress> address = SocketAddress::FromIp(fields.size() == 3 ? fields[2] : "", port);
  const bool is_usable =
      address && address->ip != SocketAddress().ip && address->ip != SocketAddress::FromIpv4(0, 0).ip;
  return is_usable ? *address : SocketAddress();
}

void ParseTransport(const SdpMediaSection& section, const SdpAttributes& session_attributes,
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
  const std::string_view direction =
      FindDirection(attributes).value_or(FindDirection(session_attributes).value_or("sendrecv"));
  stream.is_sending = direction.starts_with("send");
  // The unspecified address is the older way to hold a call (RFC 3264, section 8.4).
  stream.is_receiving = direction.find("recv") != std::string_view::npos && !connection.ends_with(" 0.0.0.0");
}

void ParseVideoLimits(const SdpAttributes& attributes, const SdpAttributes& session_attributes,
                      SipStream& stream) {
  SipEncoding& encoding = stream.encoding;
  const uint8_t payload_type = encoding.formats.front().payload.payload_type;
  for (const SipFeedbackType& type : kSipFeedbackTypes)
    encoding.*type.is_enabled = HasRtcpFeedback(attributes, payload_type, type.name);
  stream.max_height = ComputeMaxHeight(IndexByPayloadType(attributes, "fmtp")[payload_type]);
  stream.max_bitrate = ParseBandwidth(attributes);
  if (const std::optional<DataRate> total_rate = ParseBandwidth(session_attributes)) {
    constexpr DataRate kAudioRate = DataRate::FromKbps(64);
    const DataRate video_rate = std::max(*total_rate - kAudioRate, DataRate());
    stream.max_bitrate = std::min(stream.max_bitrate.value_or(video_rate), video_rate);
  }
}

std::optional<SipStream> ParseStream(const SdpMediaSection& section, const SdpAttributes& session_attributes,
                                     MediaKind kind) {
  const SdpAttributes& attributes = section.attributes;
  const auto has_protocol = [&](std::string_view prefix) {
    return boost::istarts_with(section.protocol, prefix, std::locale::classic());
  };
  // A presentation stream (RFC 4796) needs BFCP.
  const bool is_presentation = EqualsIgnoringCase(attributes.FindValue("content").value_or(""), "slides");
  if (!EqualsIgnoringCase(section.media, GetSdpMediaName(kind)) || section.port == 0 || is_presentation)
    return std::nullopt;
  SipStream stream{.encoding = {ParseFormats(section, kind)}, .crypto = ParseCrypto(attributes)};
  if (stream.encoding.formats.empty() ||
      !(has_protocol("RTP/AVP") || (has_protocol("RTP/SAVP") && stream.crypto)))
    return std::nullopt;
  ParseTransport(section, session_attributes, stream);
  HeaderExtensionIds offered_ids;
  ParseExtensionIds(attributes, offered_ids);
  HeaderExtensionIds& ids = stream.encoding.extension_ids;
  if (kind == MediaKind::kVideo) ParseVideoLimits(attributes, session_attributes, stream);
  if (kind == MediaKind::kAudio) ids.audio_level = offered_ids.audio_level;
  if (stream.encoding.has_transport_feedback)
    ids.transport_sequence_number = offered_ids.transport_sequence_number;
  return stream;
}

}  // namespace

Result<SipDescription> ParseSipDescription(std::string_view sdp) {
  const Result<SdpDocument> document = SdpDocument::Parse(sdp);
  if (!document) return document.GetError();
  SipDescription description;
  for (const SdpMediaSection& section : document->sections) {
    for (const MediaKind kind : kMediaKinds) {
      std::optional<SipStream>& stream = description.streams[kind];
      if (stream) continue;
      stream = ParseStream(section, document->attributes, kind);
      if (stream) stream->section_index = description.sections.size();
    }
    description.sections.push_back(
        {std::string(section.media), std::string(section.protocol), std::string(section.formats.front())});
  }
  if (!description.streams[MediaKind::kAudio] && !description.streams[MediaKind::kVideo])
    return MakeSdpError("no section has Opus, G.722, G.711 or Baseline H.264 over RTP or SDES-SRTP");
  return description;
}

}  // namespace ronde
