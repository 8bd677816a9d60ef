#include "platform/http_semantics.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <boost/json/serialize.hpp>
#include <boost/url/rfc/pchars.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <charconv>
#include <optional>

#include "base/hash.h"

namespace ronde {
namespace {

namespace http = boost::beast::http;

// A number that overflows is the largest one. Returns nothing unless `text` consists of digits.
std::optional<size_t> ParseNumber(std::string_view text, int base = 10) {
  size_t number = SIZE_MAX;
  const char* end = std::from_chars(text.data(), text.data() + text.size(), number, base).ptr;
  return !text.empty() && end == text.data() + text.size() ? std::optional(number) : std::nullopt;
}

// `field` is If-Match, which compares strongly, or If-None-Match (RFC 9110, section 8.8.3.2).
bool ListsEntityTag(const HttpRequestHeader& request, http::field field, const std::string& entity_tag) {
  for (auto [line, end] = request.equal_range(field); line != end; ++line) {
    std::vector<std::string> tags;
    boost::split(tags, std::string(line->value()), boost::is_any_of(", \t"));
    for (const std::string& tag : tags) {
      if (tag == "*" || tag == entity_tag ||
          (field == http::field::if_none_match && tag == "W/" + entity_tag))
        return true;
    }
  }
  return false;
}

// Returns the half-open range in a body of `size` bytes, which is empty if it is unsatisfiable. Returns
// nothing for a header that is ignored: a malformed one, another unit, or several ranges (RFC 9110,
// section 14.2).
std::optional<std::pair<size_t, size_t>> ParseRange(std::string_view header, size_t size) {
  constexpr std::string_view kUnit = "bytes=";
  const size_t dash_offset = header.find('-');
  if (!boost::istarts_with(header, kUnit) || dash_offset == std::string_view::npos) return std::nullopt;
  const std::string_view first_text = header.substr(kUnit.size(), dash_offset - kUnit.size());
  const std::string_view last_text = header.substr(dash_offset + 1);
  const std::optional<size_t> first = ParseNumber(first_text);
  const std::optional<size_t> last = last_text.empty() && first ? SIZE_MAX : ParseNumber(last_text);
  if (!last) return std::nullopt;
  if (first_text.empty()) return std::pair(size - std::min(*last, size), size);
  if (!first || *last < *first) return std::nullopt;
  return std::pair(std::min(*first, size), std::min(*last, size - 1) + 1);
}

void ReplaceByRefusal(HttpResponse& response, int status, const std::string& message) {
  HttpResponse refusal = CreateRefusal(status, message);
  refusal.headers = std::move(response.headers);
  response = std::move(refusal);
}

// In the order of RFC 9110, section 13.2.2. No response has a modification date, so no date is compared.
void ApplyConditionsAndRange(const HttpRequestHeader& request, HttpResponse& response) {
  const size_t size = response.body.size();
  const std::string entity_tag = fmt::format("\"{:016x}\"", ComputeHash(AsBytes(response.body)));
  response.headers.emplace_back("ETag", entity_tag);
  response.headers.emplace_back("Accept-Ranges", "bytes");
  if (request.count(http::field::if_match) > 0 && !ListsEntityTag(request, http::field::if_match, entity_tag))
    return ReplaceByRefusal(response, 412, fmt::format("If-Match does not list ETag={}", entity_tag));
  if (ListsEntityTag(request, http::field::if_none_match, entity_tag)) {
    response.status = 304;
    return;
  }
  const auto range = ParseRange(request[http::field::range], size);
  if (!range || request.method() != http::verb::get ||
      (request.count(http::field::if_range) > 0 && request[http::field::if_range] != entity_tag))
    return;
  const auto [begin, end] = *range;
  if (begin >= end) {
    response.headers.emplace_back("Content-Range", fmt::format("bytes */{}", size));
    return ReplaceByRefusal(response, 416, fmt::format("Range selects none of the {} bytes", size));
  }
  response.status = 206;
  response.headers.emplace_back("Content-Range", fmt::format("bytes {}-{}/{}", begin, end - 1, size));
  response.body.erase(end).erase(0, begin);
}

}  // namespace

std::string NormalizeTarget(std::string_view target) {
  std::string normalized;
  for (const std::string_view scheme : {"http://", "https://"}) {
    if (!boost::istarts_with(target, scheme)) continue;
    target.remove_prefix(std::min(target.find_first_of("/?", scheme.size()), target.size()));
    if (!target.starts_with('/')) normalized = "/";
  }
  target = target.substr(0, target.find('#'));
  for (size_t offset = 0; offset < target.size(); ++offset) {
    const char character = target[offset];
    const std::optional<size_t> code = character == '%' && offset + 2 < target.size()
                                           ? ParseNumber(target.substr(offset + 1, 2), 16)
                                           : std::nullopt;
    if (code && boost::urls::unreserved_chars(static_cast<char>(*code))) {
      normalized += static_cast<char>(*code);
      offset += 2;
    } else if (boost::urls::pchars(character) || character == '/' || character == '?' || character == '%') {
      normalized += character;
    } else {
      normalized += fmt::format("%{:02X}", static_cast<uint8_t>(character));
    }
  }
  return normalized;
}

HttpResponse CreateRefusal(int status, const std::string& message) {
  const ErrorCode code = status == 429   ? ErrorCode::kResourceExhausted
                         : status == 503 ? ErrorCode::kUnavailable
                                         : ErrorCode::kInvalidArgument;
  const boost::json::object error = {{"code", GetName(code)}, {"message", message}};
  HttpResponse response{.status = status,
                        .body = boost::json::serialize(boost::json::object{{"error", error}})};
  if (status == 429) response.headers.emplace_back("Retry-After", "1");
  return response;
}

std::optional<HttpResponse> RefuseOutdatedRequest(std::string_view request_time, WallTime now) {
  // With the 5 s in which a controller accepts a command, it is within the 10 s for which that recognizes a
  // repeat.
  constexpr int64_t kMaxAgeMs = 4000;
  if (request_time.empty()) return std::nullopt;
  int64_t time_ms = 0;
  const auto [end, error] = std::from_chars(request_time.begin(), request_time.end(), time_ms);
  if (error != std::errc() || end != request_time.end())
    return CreateRefusal(400, "Ronde-Request-Time must be an integer: the milliseconds since 1970");
  const int64_t now_ms = now.time_since_epoch() / 1ms;
  if (time_ms >= now_ms - kMaxAgeMs && time_ms <= now_ms + kMaxAgeMs) return std::nullopt;
  HttpResponse response =
      CreateRefusal(503, fmt::format("Ronde-Request-Time={} is not within {} ms of the node's time_ms={}",
                                     time_ms, kMaxAgeMs, now_ms));
  response.headers.emplace_back("Ronde-Time", std::to_string(now_ms));
  return response;
}

uint64_t ComputeRequestId(std::string_view id_header, const HttpRequest& request) {
  if (id_header.empty()) return 0;
  return ComputeHash(
      AsBytes(fmt::format("{}\n{} {}\n{}", id_header, request.method, request.target, request.body)));
}

HttpResponseMessage CreateResponseMessage(const HttpRequestHeader& request, HttpResponse response,
                                          bool keep_alive, WallTime now) {
  const bool is_head = request.method() == http::verb::head;
  if (response.status == 200 && !response.body.empty() && (is_head || request.method() == http::verb::get))
    ApplyConditionsAndRange(request, response);
  HttpResponseMessage message;
  message.result(response.status);
  message.set(http::field::date,
              fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(now.time_since_epoch() / 1s)));
  message.set(http::field::cache_control, "no-store");
  message.set("X-Content-Type-Options", "nosniff");
  for (const auto& [name, value] : response.headers) message.insert(name, value);
  if (response.status == 401) message.set(http::field::www_authenticate, "Bearer");
  // A connection gets one attempt with a wrong credential.
  message.keep_alive(keep_alive && response.status != 401);
  // An HTTP/1.0 client otherwise waits for the connection to close (RFC 9112, appendix C.2.2).
  if (request.version() < 11 && message.keep_alive()) message.set(http::field::connection, "keep-alive");
  if (response.status == 204 || response.status == 304) return message;
  message.set(http::field::content_type, response.content_type);
  message.content_length(response.body.size());
  if (!is_head) message.body() = std::move(response.body);
  return message;
}

}  // namespace ronde
