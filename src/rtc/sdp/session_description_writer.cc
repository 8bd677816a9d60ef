#include <fmt/format.h>

#include <iterator>

#include "base/hash.h"
#include "rtc/sdp/session_description.h"

namespace ronde {
namespace {

template <typename... Arguments>
void AppendLine(std::string& sdp, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  fmt::format_to(std::back_inserter(sdp), format, std::forward<Arguments>(arguments)...);
  sdp += "\r\n";
}

std::string FormatTransport(const SessionDescription& description) {
  std::string sdp;
  AppendLine(sdp, "a=ice-ufrag:{}", description.ice_credentials.ufrag);
  AppendLine(sdp, "a=ice-pwd:{}", description.ice_credentials.password);
  AppendLine(sdp, "a=fingerprint:{} {:02X}", description.fingerprint.algorithm,
             fmt::join(description.fingerprint.digest, ":"));
  AppendLine(sdp, "a=setup:{}",
             description.setup_role == SetupRole::kActive    ? "active"
             : description.setup_role == SetupRole::kPassive ? "passive"
                                                             : "actpass");
  AppendLine(sdp, "a=rtcp-mux");
  if (description.is_reduced_size_rtcp) AppendLine(sdp, "a=rtcp-rsize");
  return sdp;
}

void AppendCandidates(std::string& sdp, const std::vector<SocketAddress>& candidates) {
  for (size_t index = 0; index < candidates.size(); ++index) {
    const SocketAddress& candidate = candidates[index];
    // Of component 1 (RFC 8445, section 5.1.2.1). TCP has a lower type preference (RFC 6544, section 4.2).
    const size_t priority = ((candidate.is_tcp ? 90U : 126U) << 24) | ((65'535 - index) << 8) | 255U;
    AppendLine(sdp, "a=candidate:{} 1 {} {} {} {} typ host{}", index + 1, candidate.is_tcp ? "tcp" : "udp",
               priority, candidate.FormatIp(), candidate.port, candidate.is_tcp ? " tcptype passive" : "");
  }
  if (!candidates.empty()) AppendLine(sdp, "a=end-of-candidates");
}

void AppendFormat(std::string& sdp, const PayloadFormat& format, uint32_t h264_profile_level_id,
                  const std::set<std::string_view>& feedback_types) {
  AppendLine(sdp, "a=rtpmap:{} {}", format.payload_type, GetRtpEncoding(format.codec));
  for (const std::string_view type : feedback_types)
    AppendLine(sdp, "a=rtcp-fb:{} {}", format.payload_type, type);
  if (format.codec == Codec::kOpus) {
    AppendLine(sdp, "a=fmtp:{} minptime=10;useinbandfec=1;usedtx=1{}", format.payload_type,
               format.is_stereo ? ";stereo=1;sprop-stereo=1" : "");
  } else if (format.codec == Codec::kH264) {
    AppendLine(sdp, "a=fmtp:{} level-asymmetry-allowed=1;packetization-mode=1;profile-level-id={:06x}",
               format.payload_type, h264_profile_level_id);
  }
  if (format.rtx_payload_type) {
    AppendLine(sdp, "a=rtpmap:{} {}", *format.rtx_payload_type, kRtxEncoding);
    AppendLine(sdp, "a=fmtp:{} apt={}", *format.rtx_payload_type, format.payload_type);
  }
}

// Like a browser, a sender lists either RIDs or SSRCs.
void AppendLayers(std::string& sdp, const TrackParameters& track, std::string_view cname) {
  const bool is_sent = track.direction == TrackDirection::kSend;
  const LayerParameters& first_layer = track.layers.front();
  if (!first_layer.rid.empty()) {
    const std::string_view direction = is_sent ? "send" : "recv";
    std::vector<std::string_view> rids;
    for (const LayerParameters& layer : track.layers) {
      AppendLine(sdp, "a=rid:{} {}", layer.rid, direction);
      rids.push_back(layer.rid);
    }
    AppendLine(sdp, "a=simulcast:{} {}", direction, fmt::join(rids, ";"));
  } else if (is_sent && first_layer.ssrc) {
    if (first_layer.rtx_ssrc)
      AppendLine(sdp, "a=ssrc-group:FID {} {}", *first_layer.ssrc, *first_layer.rtx_ssrc);
    AppendLine(sdp, "a=ssrc:{} cname:{}", *first_layer.ssrc, cname);
    if (first_layer.rtx_ssrc) AppendLine(sdp, "a=ssrc:{} cname:{}", *first_layer.rtx_ssrc, cname);
  }
}

void AppendMediaLine(std::string& sdp, const MediaDescription& section) {
  if (section.track) {
    std::vector<int> payload_types;
    for (const PayloadFormat& format : section.track->formats) {
      payload_types.push_back(format.payload_type);
      if (format.rtx_payload_type) payload_types.push_back(*format.rtx_payload_type);
    }
    if (section.track->red_payload_type) payload_types.push_back(*section.track->red_payload_type);
    AppendLine(sdp, "m={} 9 {} {}", section.media, section.protocol, fmt::join(payload_types, " "));
  } else {
    AppendLine(sdp, "m={} 0 {} {}", section.media, section.protocol, section.first_format);
  }
  AppendLine(sdp, "c=IN IP4 0.0.0.0");
  if (!section.mid.empty()) AppendLine(sdp, "a=mid:{}", section.mid);
}

void AppendTrack(std::string& sdp, const MediaDescription& section, size_t section_index,
                 std::string_view cname) {
  const TrackParameters& track = *section.track;
  if (track.direction == TrackDirection::kSend) {
    AppendLine(sdp, "a=sendonly");
    // A stream per track: the sources in two slots are unrelated, so a browser must not synchronize them.
    AppendLine(sdp, "a=msid:stream-{0} track-{0}", section_index);
  } else {
    AppendLine(sdp, "a=recvonly");
  }
  for (const HeaderExtension& extension : kHeaderExtensions) {
    const uint8_t id = track.extension_ids.*extension.id;
    if (id != 0) AppendLine(sdp, "a=extmap:{} {}", id, extension.uri);
  }
  for (const PayloadFormat& format : track.formats)
    AppendFormat(sdp, format, track.h264_profile_level_id, section.feedback_types);
  if (track.red_payload_type) {
    AppendLine(sdp, "a=rtpmap:{} {}", *track.red_payload_type, kRedEncoding);
    AppendLine(sdp, "a=fmtp:{0} {1}/{1}", *track.red_payload_type, track.formats.front().payload_type);
  }
  AppendLayers(sdp, track, cname);
}

}  // namespace

std::string WriteSessionDescription(const SessionDescription& description, std::string_view cname) {
  std::vector<std::string_view> bundle;
  for (const MediaDescription& section : description.sections) {
    if (section.track) bundle.push_back(section.mid);
  }
  std::string sdp;
  AppendLine(sdp, "v=0");
  AppendLine(sdp, "o=- {} 1 IN IP4 0.0.0.0", ComputeHash(AsBytes(cname)) >> 2);
  AppendLine(sdp, "s=-");
  AppendLine(sdp, "t=0 0");
  if (description.is_ice_lite) AppendLine(sdp, "a=ice-lite");
  if (description.allows_two_byte_extensions) AppendLine(sdp, "a=extmap-allow-mixed");
  AppendLine(sdp, "a=group:BUNDLE {}", fmt::join(bundle, " "));

  // Browsers expect the transport attributes in each section, but the candidates only in the first.
  const std::string transport = FormatTransport(description);
  for (size_t index = 0; index < description.sections.size(); ++index) {
    const MediaDescription& section = description.sections[index];
    AppendMediaLine(sdp, section);
    if (!section.track) continue;
    sdp += transport;
    if (section.mid == bundle.front()) AppendCandidates(sdp, description.candidates);
    AppendTrack(sdp, section, index, cname);
  }
  return sdp;
}

}  // namespace ronde
