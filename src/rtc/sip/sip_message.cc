#include "rtc/sip/sip_message.h"

#include <fmt/format.h>
#include <sofia-sip/msg.h>
#include <sofia-sip/msg_header.h>
#include <sofia-sip/sip_header.h>
#include <sofia-sip/sip_status.h>
#include <sofia-sip/sip_util.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <memory>

#include "rtc/sdp/sdp_document.h"
#include "rtc/sip/multipart_body.h"

namespace ronde {
namespace {

constexpr size_t kMaxDisplayNameSize = 256;

std::string CopyText(const char* text) { return text != nullptr ? text : ""; }

std::string CopyLowerCase(const char* text) {
  return boost::to_lower_copy(CopyText(text), std::locale::classic());
}

std::string RemoveQuotes(su_home_t* home, const char* text) {
  return CopyText(text != nullptr && text[0] == '"' ? msg_unquote_dup(home, text) : text);
}

bool IsControlCharacter(unsigned char character) { return character < ' ' || character == 0x7f; }

std::string RemoveBrackets(const std::string& host) {
  return host.starts_with('[') ? host.substr(1, host.size() - 2) : host;
}

SipUri ReadUri(su_home_t* home, const url_t* url) {
  SipUri uri{CopyText(url_as_string(home, url)), CopyText(url->url_user),
             RemoveBrackets(CopyText(url->url_host)),
             ParseSdpInteger<uint16_t>(CopyText(url->url_port)).value_or(0)};
  uri.user.resize(url_unescape_to(uri.user.data(), uri.user.data(), uri.user.size()));
  return uri;
}

SipParty ReadParty(su_home_t* home, const sip_addr_t& party) {
  return {CopyText(url_as_string(home, party.a_url)), CopyText(party.a_tag)};
}

std::string ReadDisplayName(su_home_t* home, const sip_from_t& from) {
  std::string name = RemoveQuotes(home, from.a_display).substr(0, kMaxDisplayNameSize);
  std::erase_if(name, IsControlCharacter);
  return boost::locale::conv::utf_to_utf<char>(name);  // Skips invalid sequences.
}

void ReadVias(su_home_t* home, sip_via_t* top_via, const SocketAddress& source, SipMessage& message) {
  message.branch = CopyText(top_via->v_branch);
  if (message.IsRequest()) {
    const auto set_parameter = [&](const std::string& parameter) {
      msg_header_replace_param(home, top_via->v_common, su_strdup(home, parameter.c_str()));
    };
    set_parameter("received=" + source.FormatIp());
    if (top_via->v_rport != nullptr) {
      set_parameter(fmt::format("rport={}", source.port));
    } else {
      const uint16_t port = ParseSdpInteger<uint16_t>(CopyText(top_via->v_port)).value_or(kDefaultSipPort);
      const auto address = SocketAddress::FromIp(RemoveBrackets(CopyText(top_via->v_host)), port);
      message.response_port = {port, address && address->ip == source.ip};
    }
  }
  for (const sip_via_t* via = top_via; via != nullptr; via = via->v_next) {
    message.vias.push_back(CopyText(sip_header_as_string(home, reinterpret_cast<const sip_header_t*>(via))));
    const auto address = SocketAddress::FromIp(
        RemoveBrackets(CopyText(via->v_received != nullptr ? via->v_received : via->v_host)), 0);
    if (address) message.via_addresses.push_back(*address);
  }
}

std::vector<std::string> ReadTokens(const msg_list_t* header) {
  std::vector<std::string> tokens;
  for (; header != nullptr; header = header->k_next) {
    for (const msg_param_t* item = header->k_items; item != nullptr && *item != nullptr; ++item)
      tokens.push_back(CopyLowerCase(*item));
  }
  return tokens;
}

std::vector<DigestParameters> ReadDigests(su_home_t* home, const msg_auth_t* header) {
  std::vector<DigestParameters> digests;
  for (; header != nullptr; header = header->au_next) {
    if (CopyLowerCase(header->au_scheme) != "digest") continue;
    DigestParameters& parameters = digests.emplace_back();
    for (const msg_param_t* item = header->au_params; item != nullptr && *item != nullptr; ++item) {
      const auto [name, value] = SplitSdpPair(*item, "=");
      parameters[CopyLowerCase(std::string(name).c_str())] = RemoveQuotes(home, std::string(value).c_str());
    }
  }
  return digests;
}

// Replaces a multipart body by its first session description, if it has one (RFC 5621).
void SelectSdpPart(su_home_t* home, const sip_content_type_t& type, SipMessage& message) {
  const std::string boundary = RemoveQuotes(home, msg_params_find(type.c_params, "boundary="));
  if (const auto content = FindMultipartContent(message.body, boundary, kSdpContentType))
    message.SetBody(kSdpContentType, std::string(*content));
}

// Returns the first word of a request if it is a method with other token characters than letters.
std::string_view FindUnusualMethod(std::string_view text) {
  const std::string_view word = text.substr(0, text.find(' '));
  const auto is_letter = boost::is_alpha(std::locale::classic());
  const bool is_token = boost::all(word, is_letter || boost::is_any_of("0123456789-.!%*_+`'~"));
  return is_token && !boost::all(word, is_letter) ? word : std::string_view();
}

// RFC 3261, section 25.1 allows two things that Sofia-SIP does not read: an escaped NUL in a quoted string,
// and some characters in a method. They are replaced by others.
std::string ReplaceUnreadableText(std::string_view text, std::string_view unusual_method) {
  std::string copy(text);
  std::replace(copy.begin(),
               copy.begin() + static_cast<ptrdiff_t>(std::min(text.find("\r\n\r\n"), text.size())), '\0',
               '\1');
  if (unusual_method.empty()) return copy;
  const auto sequence_header = boost::ifind_first(copy, "\nCSeq", std::locale::classic());
  for (const size_t offset : {size_t{0}, copy.find(unusual_method, sequence_header.end() - copy.begin())}) {
    if (offset != std::string::npos) copy.replace(offset, unusual_method.size(), unusual_method.size(), 'X');
  }
  return copy;
}

std::vector<SipUri> ReadRedirectUris(su_home_t* home, const sip_contact_t* contact) {
  std::multimap<unsigned, SipUri, std::greater<>> ranking;
  for (; contact != nullptr; contact = contact->m_next)
    ranking.emplace(sip_q_value(contact->m_q), ReadUri(home, contact->m_url));
  std::vector<SipUri> uris;
  for (auto& [q_value, uri] : ranking) uris.push_back(std::move(uri));
  return uris;
}

void ReadOptionalHeaders(su_home_t* home, const sip_t& sip, SipMessage& message) {
  if (message.status / 100 == 3) message.redirect_uris = ReadRedirectUris(home, sip.sip_contact);
  if (sip.sip_contact != nullptr) message.contact = ReadUri(home, sip.sip_contact->m_url);
  for (const sip_record_route_t* route = sip.sip_record_route; route != nullptr; route = route->r_next)
    message.record_routes.push_back(ReadUri(home, route->r_url));
  if (const sip_session_expires_t* header = sip.sip_session_expires) {
    message.session_expires = {static_cast<uint32_t>(std::min<uint64_t>(header->x_delta, UINT32_MAX)),
                               CopyLowerCase(header->x_refresher)};
  }
  if (sip.sip_min_se != nullptr)
    message.min_session_seconds =
        static_cast<uint32_t>(std::min<uint64_t>(sip.sip_min_se->min_delta, UINT32_MAX));
  for (const sip_unknown_t* header = sip.sip_unknown; header != nullptr; header = header->un_next)
    message.AddHeader(CopyText(header->un_name), CopyText(header->un_value));
  message.required_extensions = ReadTokens(sip.sip_require);
  message.supports_session_timer = std::ranges::count(ReadTokens(sip.sip_supported), "timer") > 0 ||
                                   std::ranges::count(message.required_extensions, "timer") > 0;
  message.digests = ReadDigests(home, message.IsRequest()     ? sip.sip_authorization
                                      : message.status == 407 ? sip.sip_proxy_authenticate
                                                              : sip.sip_www_authenticate);
  if (sip.sip_warning != nullptr) message.warning = CopyText(sip.sip_warning->w_text);
  if (sip.sip_retry_after != nullptr)
    message.retry_after_s = static_cast<uint32_t>(sip.sip_retry_after->af_delta);
  if (sip.sip_content_type != nullptr) message.content_type = CopyLowerCase(sip.sip_content_type->c_type);
  if (sip.sip_payload != nullptr) message.body.assign(sip.sip_payload->pl_data, sip.sip_payload->pl_len);
  if (message.content_type.starts_with("multipart/")) SelectSdpPart(home, *sip.sip_content_type, message);
  if (sip.sip_content_encoding != nullptr &&
      ReadTokens(sip.sip_content_encoding) != std::vector<std::string>{"identity"})
    message.content_type += " (encoded)";
}

std::string FormatParty(const SipParty& party) {
  return fmt::format("<{}>{}{}", party.uri, party.tag.empty() ? "" : ";tag=", party.tag);
}

Error MakeSipError(std::string_view cause) {
  return {ErrorCode::kInvalidArgument, fmt::format("invalid SIP message: {}", cause)};
}

Error MakeSizeError(size_t size) {
  return MakeSipError(fmt::format("size={} bytes exceeds the limit of {}", size, kMaxSipMessageSize));
}

}  // namespace

bool SipUri::IsSecure() const { return EqualsIgnoringCase(SplitSdpPair(text, ":").first, "sips"); }

bool SipUri::IsLooseRoute() const {
  return std::ranges::any_of(SplitSdpFields(text, ";?"), [](std::string_view field) {
    return EqualsIgnoringCase(SplitSdpPair(field, "=").first, "lr");
  });
}

bool SipUri::HasTransport(std::string_view name) const {
  return std::ranges::any_of(SplitSdpFields(text, ";?"), [name](std::string_view field) {
    const auto [key, value] = SplitSdpPair(field, "=");
    return EqualsIgnoringCase(key, "transport") && EqualsIgnoringCase(value, name);
  });
}

Result<SipMessage> SipMessage::Parse(std::string_view text, const SocketAddress& source) {
  if (text.size() > kMaxSipMessageSize) return MakeSizeError(text.size());
  const std::string_view unusual_method = FindUnusualMethod(text);
  const std::string safe_text = ReplaceUnreadableText(text, unusual_method);
  const std::unique_ptr<msg_t, decltype(&msg_destroy)> parsed(
      msg_make(sip_default_mclass(), 0, safe_text.data(), std::ssize(text)), &msg_destroy);
  const sip_t* sip = parsed ? sip_object(parsed.get()) : nullptr;
  if (sip == nullptr || (sip->sip_request == nullptr && sip->sip_status == nullptr))
    return MakeSipError("the start line is malformed");
  constexpr std::string_view kBodyCause = "a header is malformed, or the body is shorter than Content-Length";
  if (msg_has_error(parsed.get()) != 0 && sip->sip_request == nullptr) return MakeSipError(kBodyCause);
  if (sip->sip_via == nullptr || sip->sip_from == nullptr || sip->sip_to == nullptr ||
      sip->sip_call_id == nullptr || sip->sip_cseq == nullptr)
    return MakeSipError("Via, From, To, Call-ID or CSeq is absent or malformed");

  su_home_t* home = msg_home(parsed.get());
  SipMessage message{.method = CopyText(sip->sip_cseq->cs_method_name),
                     .from = ReadParty(home, *sip->sip_from),
                     .to = ReadParty(home, *sip->sip_to),
                     .call_id = CopyText(sip->sip_call_id->i_id),
                     .sequence_number = sip->sip_cseq->cs_seq,
                     .display_name = ReadDisplayName(home, *sip->sip_from)};
  if (sip->sip_request != nullptr) {
    if (msg_has_error(parsed.get()) != 0) message.defect = {400, kBodyCause};
    if (message.method != sip->sip_request->rq_method_name)
      message.defect = {400, "CSeq names another method than the start line"};
    if (CopyLowerCase(sip->sip_request->rq_version) != "sip/2.0")
      message.defect = {505, "the version must be SIP/2.0"};
    if (const auto type = static_cast<url_type_e>(sip->sip_request->rq_url->url_type);
        type != url_sip && type != url_sips && type != url_tel)
      message.defect = {416, "the scheme of the Request-URI must be sip, sips or tel"};
    if (!unusual_method.empty() && !message.defect) message.method = unusual_method;
    message.request_uri = ReadUri(home, sip->sip_request->rq_url);
  } else {
    message.status = sip->sip_status->st_status;
    if (message.status < 100) return MakeSipError(fmt::format("status={} is below 100", message.status));
  }
  ReadVias(home, sip->sip_via, source, message);
  ReadOptionalHeaders(home, *sip, message);
  return message;
}

std::string SipMessage::ToString() const {
  std::string uri = request_uri.text;
  std::erase_if(uri, [](char character) { return IsControlCharacter(character) || character == ' '; });
  std::string text = IsRequest() ? fmt::format("{} {} SIP/2.0\r\n", method, uri)
                                 : fmt::format("SIP/2.0 {} {}\r\n", status, GetSipReasonPhrase(status));
  const auto append_header = [&text](std::string_view name, std::string value) {
    std::erase_if(value, IsControlCharacter);
    fmt::format_to(std::back_inserter(text), "{}: {}\r\n", name, value);
  };
  for (const std::string& via : vias) append_header("Via", via);
  if (IsRequest()) append_header("Max-Forwards", "70");
  for (const SipUri& route : record_routes) append_header("Record-Route", fmt::format("<{}>", route.text));
  append_header("From", FormatParty(from));
  append_header("To", FormatParty(to));
  append_header("Call-ID", call_id);
  append_header("CSeq", fmt::format("{} {}", sequence_number, method));
  if (contact) append_header("Contact", fmt::format("<{}>", contact->text));
  if (session_expires) {
    const auto& [seconds, refresher] = *session_expires;
    append_header("Session-Expires",
                  fmt::format("{}{}{}", seconds, refresher.empty() ? "" : ";refresher=", refresher));
  }
  for (const auto& [name, value] : extra_headers) append_header(name, value);
  if (!content_type.empty()) append_header("Content-Type", content_type);
  return fmt::format("{}Content-Length: {}\r\n\r\n{}", text, body.size(), body);
}

std::string_view SipMessage::FindHeader(std::string_view name) const {
  const auto header = std::ranges::find_if(
      extra_headers, [&](const auto& entry) { return EqualsIgnoringCase(entry.first, name); });
  return header == extra_headers.end() ? std::string_view() : header->second;
}

void SipMessage::SetBody(std::string_view type, std::string content) {
  content_type = type;
  body = std::move(content);
}

void SipMessage::SetMinSessionInterval(uint32_t seconds) {
  min_session_seconds = seconds;
  std::erase_if(extra_headers, [](const auto& header) { return header.first == "Min-SE"; });
  AddHeader("Min-SE", fmt::to_string(seconds));
  if (!session_expires) session_expires = SessionExpires();
  session_expires->seconds = std::max(session_expires->seconds, seconds);
}

void SipMessage::AddWarning(std::string_view text) {
  AddHeader("Warning", fmt::format("399 ronde {:?}", text));
}

std::string_view GetSipReasonPhrase(int status) {
  const char* phrase = sip_status_phrase(status);
  return phrase != nullptr ? phrase : "";
}

SipMessage CreateSipResponse(const SipMessage& request, int status, std::string_view to_tag) {
  SipMessage response{.method = request.method,
                      .status = status,
                      .vias = request.vias,
                      .from = request.from,
                      .to = request.to,
                      .call_id = request.call_id,
                      .sequence_number = request.sequence_number,
                      .branch = request.branch,
                      .response_port = request.response_port};
  if (response.to.tag.empty()) response.to.tag = to_tag;
  if (response.IsSuccess()) response.record_routes = request.record_routes;
  return response;
}

Result<size_t> MeasureSipMessage(std::string_view stream) {
  if (stream.starts_with(kSipPing)) return kSipPing.size();
  size_t size = 0;
  uint64_t body_size = 0;
  for (bool is_blank_line = false; !is_blank_line;) {
    const size_t line_end = stream.find('\n', size);
    if (line_end == std::string_view::npos)
      return stream.size() > kMaxSipMessageSize ? Result<size_t>(MakeSizeError(stream.size())) : 0;
    const std::string_view line = stream.substr(size, line_end - size);
    const auto [name, value] = SplitSdpPair(line, ":");
    // A line that starts with white space continues a header (RFC 3261, section 7.3.1).
    if (size > 0 && (line.starts_with(' ') || line.starts_with('\t'))) {
      size = line_end + 1;
      continue;
    }
    if (EqualsIgnoringCase(name, "Content-Length") || EqualsIgnoringCase(name, "l")) {
      const std::optional<uint32_t> length = ParseSdpInteger<uint32_t>(value);
      if (!length) return MakeSipError(fmt::format("Content-Length={} is not a number", QuoteSdpText(value)));
      body_size = *length;
    }
    is_blank_line = name.empty() && value.empty();
    size = line_end + 1;
  }
  size += body_size;
  if (size > kMaxSipMessageSize) return MakeSizeError(size);
  return size <= stream.size() ? size : 0;
}

}  // namespace ronde
