#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/io/http.h"

struct nghttp2_session;

namespace ronde {

// The client's side of one HTTP/2 connection that carries gRPC calls, one at a time. It does no I/O.
class GrpcSession {
 public:
  GrpcSession();
  GrpcSession(const GrpcSession&) = delete;
  GrpcSession& operator=(const GrpcSession&) = delete;
  ~GrpcSession();

  // `path` is "/SERVICE/METHOD", and `metadata` has lower-case names. The call has one request message.
  void StartCall(bool is_tls, const std::string& authority, const std::string& path,
                 const std::map<std::string, std::string>& metadata, std::string_view message);
  // Returns the bytes to write.
  std::string TakeOutput();
  // Returns false after a violation of the protocol, or more than `max_buffered_size` of untaken messages.
  bool HandleInput(std::string_view bytes, size_t max_buffered_size);
  // Returns the next complete response message.
  std::optional<std::string> TakeMessage();

  bool HasCallEnded() const { return call_.has_ended; }
  // Whether the server has ended the call without processing it (RFC 9113, section 8.7).
  bool WasCallRefused() const { return call_.was_refused; }
  // For a call that has ended. Status 200 has the response message as its body. Otherwise the body is the
  // error's text, and the status 503 for UNAVAILABLE, or 500.
  HttpResponse TakeResponse();
  bool IsReusable() const;

 private:
  struct Callbacks;
  struct Call {
    std::string request;
    size_t sent_size = 0;
    std::string response;  // Length-prefixed messages.
    std::string status;
    std::string status_message = "the gRPC call ended without a response";
    bool has_ended = false;
    bool was_refused = false;
  };

  nghttp2_session* session_ = nullptr;
  Call call_;
};

// Prepends the header of an uncompressed gRPC message.
std::string FrameGrpcMessage(std::string_view message);

}  // namespace ronde
