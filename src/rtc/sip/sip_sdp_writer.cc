#include <fmt/format.h>

#include <algorithm>

#include "base/auth/base64.h"
#include "base/crypto/secure_random.h"
#include "rtc/sdp/session_description.h"
#include "rtc/sip/sip_sdp.h"
#include "rtc/sip/sip_sdp_names.h"

namespace ronde {
namespace {

std::string FormatConnection(const SocketAddress& address) {
  return fmt::format("IN {} {}", address.IsIpv4() ? "IP4" : "IP6", address.FormatIp());
}

std::string FormatCrypto(const SipCrypto& crypto) {
  std::string material(AsText(crypto.key.key));
  material += AsText(crypto.key.salt).substr(0, GetSrtpSaltSize(crypto.key.profile));
  return fmt::format("a=crypto:{} {} inline:{}\r\n", crypto.tag,
                     std::ranges::find(kSipCryptoSuites, crypto.key.profile, &SipCryptoSuite::profile)->name,
                     EncodeBase64(material));
}

std::string FormatPayloadAttributes(const SipFormat& format, const SipEncoding& encoding) {
  const PayloadFormat& payload = format.payload;
  std::string text = fmt::format("a=rtpmap:{} {}\r\n", payload.payload_type,
                                 std::ranges::find(kSipCodecs, payload.codec, &SipCodec::codec)->encoding);
  if (payload.codec != Codec::kH264) return text;
  text += fmt::format("a=fmtp:{} profile-level-id={};packetization-mode={}\r\n", payload.payload_type,
                      format.profile_level_id, payload.is_single_unit_mode ? 0 : 1);
  for (const SipFeedbackType& type : kSipFeedbackTypes) {
    if (encoding.*type.is_enabled)
      text += fmt::format("a=rtcp-fb:{} {}\r\n", payload.payload_type, type.name);
  }
  if (payload.rtx_payload_type)
    text += fmt::format("a=rtpmap:{0} {1}\r\na=fmtp:{0} apt={2}\r\n", *payload.rtx_payload_type, kRtxEncoding,
                        payload.payload_type);
  return text;
}

std::string_view GetDirectionName(const SipStream& stream) {
  if (stream.is_sending) return stream.is_receiving ? "sendrecv" : "sendonly";
  return stream.is_receiving ? "recvonly" : "inactive";
}

std::string FormatStream(const SipSection& section, const SipStream& stream) {
  std::string text = fmt::format("m={} {} {}", section.media, stream.rtp_address.port, section.protocol);
  for (const SipFormat& format : stream.encoding.formats) {
    text += fmt::format(" {}", format.payload.payload_type);
    if (format.payload.rtx_payload_type) text += fmt::format(" {}", *format.payload.rtx_payload_type);
  }
  text += fmt::format("\r\nc={}\r\n", FormatConnection(stream.rtp_address));
  if (stream.max_bitrate)
    text += fmt::format("b=AS:{}\r\nb=TIAS:{}\r\n", stream.max_bitrate->GetKbps(),
                        stream.max_bitrate->GetBitsPerSecond());
  for (const SipFormat& format : stream.encoding.formats)
    text += FormatPayloadAttributes(format, stream.encoding);
  for (const HeaderExtension& extension : kHeaderExtensions) {
    if (const uint8_t id = stream.encoding.extension_ids.*extension.id; id != 0)
      text += fmt::format("a=extmap:{} {}\r\n", id, extension.uri);
  }
  if (stream.has_rtcp_mux) text += "a=rtcp-mux\r\n";
  if (stream.crypto) text += FormatCrypto(*stream.crypto);
  return fmt::format("{}a={}\r\n", text, GetDirectionName(stream));
}

}  // namespace

SipCrypto GenerateSipCrypto(uint32_t tag, SrtpProfile profile) {
  SipCrypto crypto{tag, {profile}};
  std::ranges::copy(GenerateSecureBytes(crypto.key.key.size()), crypto.key.key.begin());
  std::ranges::copy(GenerateSecureBytes(GetSrtpSaltSize(profile)), crypto.key.salt.begin());
  return crypto;
}

std::string WriteSipDescription(const SipDescription& description, const SdpOrigin& origin) {
  std::vector<std::string> sections;
  sections.reserve(description.sections.size());
  for (const SipSection& section : description.sections)
    sections.push_back(
        fmt::format("m={} 0 {} {}\r\n", section.media, section.protocol, section.first_format));
  // The origin never changes within a dialog, but the media address does.
  SocketAddress media_address = origin.address;
  for (const std::optional<SipStream>& stream : description.streams) {
    if (!stream) continue;
    sections[stream->section_index] = FormatStream(description.sections[stream->section_index], *stream);
    media_address = stream->rtp_address;
  }
  return fmt::format("v=0\r\no=ronde {} {} {}\r\ns=-\r\nc={}\r\nt=0 0\r\n{}", origin.session_id,
                     origin.version, FormatConnection(origin.address), FormatConnection(media_address),
                     fmt::join(sections, ""));
}

SipDescription CreateFullDescription(std::optional<SrtpProfile> srtp_profile) {
  SipDescription description;
  for (const MediaKind kind : kMediaKinds) {
    SipStream& stream = description.streams[kind].emplace();
    stream.section_index = description.sections.size();
    if (srtp_profile) stream.crypto = GenerateSipCrypto(1, *srtp_profile);
    for (const SipCodec& codec : kSipCodecs) {
      if (codec.kind == kind) stream.encoding.formats.push_back({{codec.codec, codec.payload_type}});
    }
    description.sections.push_back({std::string(GetSdpMediaName(kind)), srtp_profile ? "RTP/SAVP" : "RTP/AVP",
                                    fmt::to_string(stream.encoding.formats.front().payload.payload_type)});
  }
  SipEncoding& video = description.streams[MediaKind::kVideo]->encoding;
  for (const SipFeedbackType& type : kSipFeedbackTypes) video.*type.is_enabled = true;
  video.extension_ids.transport_sequence_number = 2;
  video.formats.front().profile_level_id = kDefaultProfileLevelId;
  SipFormat single_unit_format = video.formats.front();
  ++single_unit_format.payload.payload_type;
  single_unit_format.payload.is_single_unit_mode = true;
  video.formats.push_back(single_unit_format);
  return description;
}

}  // namespace ronde
