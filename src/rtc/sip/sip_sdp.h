#pragma once

// Offer and answer as SIP endpoints use them (RFC 3264): one RTP session per media section, without ICE.

#include <array>

#include "base/io/socket_address.h"
#include "base/result.h"
#include "rtc/rtp/rtp_parameters.h"
#include "rtc/srtp/srtp_keys.h"

namespace ronde {

struct SipFormat {
  PayloadFormat payload;
  std::string profile_level_id;  // Of H.264; six hexadecimal digits.

  bool operator==(const SipFormat&) const = default;
};

// What determines the RTP and RTCP packets of a stream.
struct SipEncoding {
  std::vector<SipFormat> formats;  // Most preferred first; not empty.
  bool has_nack = false;
  bool has_pli = false;
  bool has_fir = false;
  bool has_tmmbr = false;
  bool has_transport_feedback = false;
  HeaderExtensionIds extension_ids;  // The audio level, or the transport sequence number of video.

  bool operator==(const SipEncoding&) const = default;
};

// An "a=crypto" line (RFC 4568).
struct SipCrypto {
  uint32_t tag = 1;
  SrtpMasterKey key;

  bool operator==(const SipCrypto&) const = default;
};

SipCrypto GenerateSipCrypto(uint32_t tag, SrtpProfile profile);

// An accepted media section, from the point of view of its author.
struct SipStream {
  size_t section_index = 0;
  // The ports are zero if the author gave no usable address.
  SocketAddress rtp_address;
  SocketAddress rtcp_address;
  bool has_rtcp_mux = false;
  bool is_sending = true;
  bool is_receiving = true;
  SipEncoding encoding;
  std::optional<SipCrypto> crypto;
  // What the author can receive: the payload rate, and the height of a 16:9 picture at 30 frames/s.
  std::optional<DataRate> max_bitrate;
  uint16_t max_height = UINT16_MAX;

  bool operator==(const SipStream&) const = default;
};

struct SipSection {
  std::string media;
  std::string protocol;
  std::string first_format;

  bool operator==(const SipSection&) const = default;
};

inline constexpr std::array<MediaKind, 2> kMediaKinds = {MediaKind::kAudio, MediaKind::kVideo};

template <typename Element>
struct PerMediaKind : std::array<Element, kMediaKinds.size()> {
  Element& operator[](MediaKind kind) { return this->at(static_cast<size_t>(kind)); }
  const Element& operator[](MediaKind kind) const { return this->at(static_cast<size_t>(kind)); }
};

struct SipDescription {
  // Every "m=" line. Those without a stream are written with port 0.
  std::vector<SipSection> sections;
  // The first usable section of each kind.
  PerMediaKind<std::optional<SipStream>> streams;

  bool operator==(const SipDescription&) const = default;
};

// The "o=" line. The version increases with each description that a dialog sends.
struct SdpOrigin {
  uint32_t session_id = 0;
  uint64_t version = 0;
  SocketAddress address;

  RONDE_SERIALIZE(session_id, version, address)
};

// Fails with kInvalidArgument and the cause unless at least one stream is usable.
Result<SipDescription> ParseSipDescription(std::string_view sdp);

std::string WriteSipDescription(const SipDescription& description, const SdpOrigin& origin);

// Returns every supported format, without addresses. The streams have keys if `srtp_profile` is set.
SipDescription CreateFullDescription(std::optional<SrtpProfile> srtp_profile);

}  // namespace ronde
