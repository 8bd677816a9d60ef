#pragma once

// The parts of RFC 9110 and RFC 9112 that are the same for every route.

#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>
#include <optional>

#include "base/io/http.h"
#include "base/units.h"

namespace ronde {

using HttpRequestHeader = boost::beast::http::request_header<>;
using HttpResponseMessage = boost::beast::http::response<boost::beast::http::string_body>;

// Returns the origin form of a target in origin or absolute form. Decodes the unreserved characters, and
// encodes those that clients send although a URI cannot have them, such as '|'.
std::string NormalizeTarget(std::string_view target);

// Returns an error response of the server itself, in the format of the API.
HttpResponse CreateRefusal(int status, const std::string& message);

// Returns the refusal of a request whose header Ronde-Request-Time is malformed or not recent. Its sender may
// have abandoned it, and made later changes that it would undo.
std::optional<HttpResponse> RefuseOutdatedRequest(std::string_view request_time, WallTime now);
// Returns zero for an empty `id_header`. The same header on another request gives another result.
uint64_t ComputeRequestId(std::string_view id_header, const HttpRequest& request);

// Applies the method, preconditions and range of `request` to a service's `response`.
HttpResponseMessage CreateResponseMessage(const HttpRequestHeader& request, HttpResponse response,
                                          bool keep_alive, WallTime now);

}  // namespace ronde
