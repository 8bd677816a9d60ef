#pragma once

// Offer and answer as SIP endpoints use them (RFC 3264): one RTP session per media section, without ICE.

#include <array>
#include <bitset>

#include "base/io/socket_address.h"
#include "base/result.h"
#include "rtc/rtp/rtp_parameters.h"
#include "rtc/srtp/srtp_keys.h"

namespace ronde {

struct SipFormat {
  PayloadFormat payload;
  // Of H.264. The level is at most that of 720p.
  uint32_t profile_level_id = kDefaultH264ProfileLevelId;
  Bytes parameter_sets;  // Not written.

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
  uint8_t key_identifier_size = 0;  // Of the MKI in each of the author's packets. Not written.

  bool operator==(const SipCrypto&) const = default;
};

// Returns a new key with the tag, the suite and the session parameters of `offer`.
SipCrypto GenerateSipCrypto(const SipCrypto& offer);

// DTMF as RTP packets (RFC 4733).
struct TelephoneEventFormat {
  uint8_t payload_type = 0;
  uint32_t clock_rate = 0;

  bool operator==(const TelephoneEventFormat&) const = default;
};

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
  std::optional<TelephoneEventFormat> telephone_event;
  std::bitset<128> listed_payload_types;  // Those of unsupported formats too.
  // What the author can receive: the payload rate, and the height of the largest rung.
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
  // Why a kind that has a section has no stream, and which limits of the author cannot be met. Not written.
  std::vector<std::string> warnings;

  bool operator==(const SipDescription&) const = default;
};

// The "o=" line. The version increases with each description that a dialog sends.
struct SdpOrigin {
  uint32_t session_id = 0;
  uint64_t version = 0;
  SocketAddress address;

  RONDE_SERIALIZE(session_id, version, address)
};

enum class SdpRole : uint8_t { kOffer, kAnswer };

// Fails with kInvalidArgument and the causes unless at least one stream is usable. The audio formats of an
// offer are sorted by this side's preference, and those of an answer keep their order (RFC 3264, section 7).
Result<SipDescription> ParseSipDescription(std::string_view sdp, SdpRole role = SdpRole::kOffer);

std::string WriteSipDescription(const SipDescription& description, const SdpOrigin& origin);

// Returns every supported format, without addresses. The streams have keys if `srtp_profile` is set.
SipDescription CreateFullDescription(std::optional<SrtpProfile> srtp_profile);

// Adds the supported formats and kinds of media that `description` lacks, without addresses, and changes the
// meaning of no payload type or section in use (RFC 3264, section 8). It must have a stream.
void AddMissingFormats(SipDescription& description);

}  // namespace ronde
