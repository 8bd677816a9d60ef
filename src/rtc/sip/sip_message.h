#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/io/socket_address.h"
#include "base/result.h"
#include "base/serializable.h"
#include "base/units.h"

namespace ronde {

inline constexpr size_t kMaxSipMessageSize = 32 << 10;
inline constexpr uint16_t kDefaultSipPort = 5060;
inline constexpr uint16_t kDefaultSipTlsPort = 5061;
inline constexpr std::string_view kSipPing = "\r\n\r\n";
inline constexpr std::string_view kSdpContentType = "application/sdp";

struct SipUri {
  std::string text;
  std::string user;  // Without percent-encoding.
  std::string host;
  uint16_t port = 0;  // Zero if absent.

  bool IsSecure() const;                           // The scheme is "sips".
  bool IsLooseRoute() const;                       // It has the parameter "lr".
  bool HasTransport(std::string_view name) const;  // In its parameter "transport".

  RONDE_SERIALIZE(text, user, host, port)
};

// A From or To header.
struct SipParty {
  std::string uri;
  std::string tag;

  RONDE_SERIALIZE(uri, tag)
};

// RFC 4028, section 4.
struct SessionExpires {
  uint32_t seconds = 0;
  std::string refresher;  // "uac", "uas" or empty.

  RONDE_SERIALIZE(seconds, refresher)
};

// The parameters of a Digest challenge or response, by lower-case name and without quotes.
using DigestParameters = std::map<std::string, std::string, std::less<>>;

// A request or a response (RFC 3261, section 7).
struct SipMessage {
  // Fails with kInvalidArgument, also if a header that identifies the transaction is absent. A multipart
  // body becomes its session description. `source` is recorded in the top Via of a request (RFC 3581).
  static Result<SipMessage> Parse(std::string_view text, const SocketAddress& source);
  std::string ToString() const;

  bool IsRequest() const { return status == 0; }
  bool IsSuccess() const { return status / 100 == 2; }
  bool HasSdp() const { return content_type == kSdpContentType && !body.empty(); }
  // Returns an empty text if `extra_headers` lacks `name`, which compares without case.
  std::string_view FindHeader(std::string_view name) const;
  void AddHeader(std::string_view name, std::string value) {
    extra_headers.emplace_back(name, std::move(value));
  }
  void SetBody(std::string_view type, std::string content);
  // For a request that follows a 422 with this Min-SE (RFC 4028, section 7.4).
  void SetMinSessionInterval(uint32_t seconds);
  // Adds a Warning header with free text.
  void AddWarning(std::string_view text);

  std::string method;  // For a response, that of its request.
  SipUri request_uri;
  int status = 0;
  std::vector<std::string> vias;
  SipParty from;
  SipParty to;
  std::string call_id;
  uint32_t sequence_number = 0;
  std::optional<SipUri> contact;
  std::vector<SipUri> record_routes;
  std::optional<SessionExpires> session_expires;
  // Parsing yields those that Sofia-SIP does not know, such as the X- headers.
  std::vector<std::pair<std::string, std::string>> extra_headers;
  std::string content_type;  // In lower case, without parameters.
  std::string body;
  bool is_strictly_routed = false;  // Set by `SipDialog::CreateRequest`.
  bool is_local = false;            // A 408 without a response. `warning` may have its cause.
  // When it reached this host over UDP. On a connection, the kernel dates only the latest data, which can
  // belong to another dialog.
  std::optional<Timestamp> arrival_time;

  // Read by `Parse`, and not written by `ToString`.
  std::string branch;
  std::string display_name;                  // Of From, as valid UTF-8 without control characters.
  std::vector<SocketAddress> via_addresses;  // Of each hop, as far as they are IP addresses. Without ports.
  std::vector<SipUri> redirect_uris;         // The Contacts of a 3xx, by descending q-value.
  std::vector<std::string> required_extensions;
  bool supports_session_timer = false;
  uint32_t min_session_seconds = 0;       // From Min-SE.
  std::vector<DigestParameters> digests;  // From Authorization, or the challenges of a 401 or 407.
  std::string warning;
  uint32_t retry_after_s = 0;
  // Why a request can be answered, but not processed.
  struct Defect {
    int status = 0;
    std::string_view cause;
  };
  std::optional<Defect> defect;
  // The port of the top Via of a request without "rport", and of its responses (RFC 3261, section 18.2.2).
  struct ResponsePort {
    uint16_t port = 0;
    bool is_certain = false;  // Otherwise the Via has another host than the source, which may be a NAT.
  };
  std::optional<ResponsePort> response_port;

  // What a node needs to send a request for another one, and to pass the response back.
  RONDE_SERIALIZE(method, request_uri, status, from, to, call_id, sequence_number, contact, session_expires,
                  extra_headers, content_type, body, is_strictly_routed, min_session_seconds)
};

std::string_view GetSipReasonPhrase(int status);

// Copies the headers that identify the transaction. `to_tag` applies if the request has none.
SipMessage CreateSipResponse(const SipMessage& request, int status, std::string_view to_tag = {});

// For TCP and TLS: returns the size of the first message, ping or blank line of `stream`, or zero if that is
// incomplete. Fails if it exceeds `kMaxSipMessageSize` or has an invalid Content-Length.
Result<size_t> MeasureSipMessage(std::string_view stream);

}  // namespace ronde
