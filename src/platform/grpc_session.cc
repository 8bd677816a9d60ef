#include "platform/grpc_session.h"

#include <nghttp2/nghttp2.h>

#include <vector>

#include "base/bytes.h"
#include "base/check.h"

// The protocol is that of doc/PROTOCOL-HTTP2.md in the gRPC repository.
namespace ronde {
namespace {

// A flag for compression, and the size.
constexpr size_t kMessageHeaderSize = 5;
// TCP's flow control suffices for one call at a time.
constexpr int32_t kWindowSize = 1 << 30;
constexpr std::string_view kOkStatus = "0";
constexpr std::string_view kUnavailableStatus = "14";

nghttp2_nv MakeHeader(std::string_view name, std::string_view value) {
  // nghttp2 copies both, and changes neither.
  const auto get_data = [](std::string_view text) { return const_cast<uint8_t*>(AsBytes(text).data()); };
  return {get_data(name), get_data(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

}  // namespace

struct GrpcSession::Callbacks {
  static ssize_t ReadRequest(nghttp2_session*, int32_t, uint8_t* buffer, size_t capacity, uint32_t* flags,
                             nghttp2_data_source*, void* context) {
    Call& call = *static_cast<Call*>(context);
    const size_t size = call.request.copy(reinterpret_cast<char*>(buffer), capacity, call.sent_size);
    call.sent_size += size;
    if (call.sent_size == call.request.size()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(size);
  }

  static int HandleHeader(nghttp2_session*, const nghttp2_frame*, const uint8_t* name, size_t name_size,
                          const uint8_t* value, size_t value_size, uint8_t, void* context) {
    Call& call = *static_cast<Call*>(context);
    if (AsText({name, name_size}) == "grpc-status") call.status = AsText({value, value_size});
    if (AsText({name, name_size}) == "grpc-message") call.status_message = AsText({value, value_size});
    return 0;
  }

  static int HandleData(nghttp2_session*, uint8_t, int32_t, const uint8_t* data, size_t size, void* context) {
    static_cast<Call*>(context)->response += AsText({data, size});
    return 0;
  }

  static int HandleStreamEnd(nghttp2_session*, int32_t, uint32_t error_code, void* context) {
    Call& call = *static_cast<Call*>(context);
    call.has_ended = true;
    call.was_refused = error_code == NGHTTP2_REFUSED_STREAM;
    return 0;
  }
};

GrpcSession::GrpcSession() {
  nghttp2_session_callbacks* callbacks = nullptr;
  RONDE_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0);
  nghttp2_session_callbacks_set_on_header_callback(callbacks, Callbacks::HandleHeader);
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, Callbacks::HandleData);
  nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, Callbacks::HandleStreamEnd);
  RONDE_CHECK(nghttp2_session_client_new(&session_, callbacks, &call_) == 0);
  nghttp2_session_callbacks_del(callbacks);
  const std::array<nghttp2_settings_entry, 2> settings{
      {{NGHTTP2_SETTINGS_ENABLE_PUSH, 0}, {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kWindowSize}}};
  RONDE_CHECK(nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, settings.data(), settings.size()) == 0);
  RONDE_CHECK(nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE, 0, kWindowSize) == 0);
}

GrpcSession::~GrpcSession() { nghttp2_session_del(session_); }

void GrpcSession::StartCall(bool is_tls, const std::string& authority, const std::string& path,
                            const std::map<std::string, std::string>& metadata, std::string_view message) {
  call_ = {.request = FrameGrpcMessage(message)};
  std::vector headers = {MakeHeader(":method", "POST"),
                         MakeHeader(":scheme", is_tls ? "https" : "http"),
                         MakeHeader(":authority", authority),
                         MakeHeader(":path", path),
                         MakeHeader("content-type", "application/grpc"),
                         MakeHeader("te", "trailers")};
  for (const auto& [name, value] : metadata) headers.push_back(MakeHeader(name, value));
  const nghttp2_data_provider provider{.read_callback = Callbacks::ReadRequest};
  RONDE_CHECK(nghttp2_submit_request(session_, nullptr, headers.data(), headers.size(), &provider, nullptr) >
              0);
}

std::string GrpcSession::TakeOutput() {
  std::string output;
  const uint8_t* data = nullptr;
  for (ssize_t size = 0; (size = nghttp2_session_mem_send(session_, &data)) > 0;)
    output += AsText({data, static_cast<size_t>(size)});
  return output;
}

bool GrpcSession::HandleInput(std::string_view bytes, size_t max_buffered_size) {
  return nghttp2_session_mem_recv(session_, AsBytes(bytes).data(), bytes.size()) >= 0 &&
         call_.response.size() <= max_buffered_size &&
         (call_.has_ended || nghttp2_session_want_read(session_) != 0);
}

std::optional<std::string> GrpcSession::TakeMessage() {
  if (call_.response.size() < kMessageHeaderSize) return std::nullopt;
  const size_t size = LoadBigEndian<uint32_t>(&AsBytes(call_.response)[1]);
  if (call_.response.size() < kMessageHeaderSize + size) return std::nullopt;
  std::string message = call_.response.substr(kMessageHeaderSize, size);
  call_.response.erase(0, kMessageHeaderSize + size);
  return message;
}

HttpResponse GrpcSession::TakeResponse() {
  std::optional<std::string> message = TakeMessage();
  const Call call = std::exchange(call_, {});
  if (call.status == kOkStatus && message) return {200, "application/grpc", *std::move(message)};
  return {call.status == kUnavailableStatus ? 503 : 500, "text/plain", call.status_message};
}

bool GrpcSession::IsReusable() const { return nghttp2_session_check_request_allowed(session_) != 0; }

std::string FrameGrpcMessage(std::string_view message) {
  std::array<uint8_t, kMessageHeaderSize> header{};
  StoreBigEndian(&header[1], static_cast<uint32_t>(message.size()));
  return std::string(AsText(header)).append(message);
}

}  // namespace ronde
