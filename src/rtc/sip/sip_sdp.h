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
  // The same for a stream that is forwarded, in macroblocks. Not written.
  uint32_t max_frame_size = 0;
  uint32_t max_macroblock_rate = 0;
  // Of audio: the payload rate of Opus, and the duration of a packet. Not written, as are the next two.
  std::optional<DataRate> max_opus_bitrate;
  std::optional<TimeDelta> max_packet_duration;
  bool accepts_rtcp = true;
  // `rtp_address` may have been corrected by a proxy, which cannot know the port of the NAT.
  bool is_behind_nat = false;
  std::string label;  // RFC 4574. Written only beside floor control.

  bool operator==(const SipStream&) const = default;
};

struct SipSection {
  std::string media;
  std::string protocol;
  std::string first_format;

  bool operator==(const SipSection&) const = default;
};

// A BFCP section (RFC 8856), from the point of view of its author.
struct SipFloorControl {
  enum class Setup : uint8_t { kUnstated, kActive, kPassive, kEither };  // RFC 4145.

  size_t section_index = 0;
  SocketAddress address;
  bool is_tcp = false;
  Setup setup = Setup::kUnstated;
  bool has_existing_connection = false;
  bool is_server_only = false;
  std::vector<uint8_t> versions;  // The supported ones that it states, most preferred first.
  uint16_t floor_id = 1;
  std::string slides_label;
  // Not parsed.
  uint32_t conference_id = 0;
  uint16_t user_id = 0;

  bool operator==(const SipFloorControl&) const = default;
};

// Values are stored. kVideo shows people, and kSlides a presentation (RFC 4796).
enum class SipStreamKind : uint8_t { kAudio, kVideo, kSlides };
inline constexpr std::array kMainStreamKinds = {SipStreamKind::kAudio, SipStreamKind::kVideo};
inline constexpr std::array kSipStreamKinds = {SipStreamKind::kAudio, SipStreamKind::kVideo,
                                               SipStreamKind::kSlides};

constexpr MediaKind GetMediaKind(SipStreamKind kind) {
  return kind == SipStreamKind::kAudio ? MediaKind::kAudio : MediaKind::kVideo;
}

// A MediaKind selects the main stream of that kind.
template <typename Element>
struct PerSipStream : std::array<Element, kSipStreamKinds.size()> {
  Element& operator[](SipStreamKind kind) { return this->at(static_cast<size_t>(kind)); }
  const Element& operator[](SipStreamKind kind) const { return this->at(static_cast<size_t>(kind)); }
  Element& operator[](MediaKind kind) { return this->at(static_cast<size_t>(kind)); }
  const Element& operator[](MediaKind kind) const { return this->at(static_cast<size_t>(kind)); }
};

struct SipDescription {
  // Every "m=" line. Those without a stream are written with port 0.
  std::vector<SipSection> sections;
  // The first usable section of each kind.
  PerSipStream<std::optional<SipStream>> streams;
  // Why a kind that has a section has no stream, and which limits of the author cannot be met. Not written.
  std::vector<std::string> warnings;
  // Needs main video, and the slides need it.
  std::optional<SipFloorControl> floor_control;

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

// Returns every supported format of the main streams, without addresses. The streams have keys if
// `srtp_profile` is set.
SipDescription CreateFullDescription(std::optional<SrtpProfile> srtp_profile);

// Adds the supported formats and kinds of media that `description` lacks, without addresses, and changes the
// meaning of no payload type or section in use (RFC 3264, section 8). It must have a stream.
void AddMissingFormats(SipDescription& description);
// The same for the floor control, over UDP, and the slides. It must have main video.
void AddPresentation(SipDescription& description);

}  // namespace ronde
