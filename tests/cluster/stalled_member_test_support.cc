#include "tests/cluster/stalled_member_test_support.h"

#include <nghttp2/nghttp2.h>
#include <sys/socket.h>

#include "base/bytes.h"
#include "platform/grpc_session.h"
#include "platform/native_address.h"

namespace ronde::tools {
namespace {

nghttp2_nv MakeHeader(std::string_view name, std::string_view value) {
  return {const_cast<uint8_t*>(AsBytes(name).data()), const_cast<uint8_t*>(AsBytes(value).data()),
          name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

}  // namespace

// The client makes one call at a time, and each response fits one frame.
class StalledMember::Connection {
 public:
  explicit Connection(StalledMember& owner)
      : owner_(owner),
        socket_(accept4(owner.listener_.GetValue(), nullptr, nullptr, SOCK_CLOEXEC)),
        watch_(owner.loop_.WatchReadable(socket_.GetValue(), [this] { ReadInput(); })) {
    nghttp2_session_callbacks* callbacks = nullptr;
    nghttp2_session_callbacks_new(&callbacks);
    nghttp2_session_callbacks_set_on_header_callback(callbacks, HandleHeader);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, HandleData);
    nghttp2_session_callbacks_set_on_frame_recv_callback(callbacks, HandleFrame);
    nghttp2_session_server_new(&session_, callbacks, this);
    nghttp2_session_callbacks_del(callbacks);
    nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, nullptr, 0);
  }
  ~Connection() { nghttp2_session_del(session_); }

 private:
  static int HandleHeader(nghttp2_session*, const nghttp2_frame*, const uint8_t* name, size_t name_size,
                          const uint8_t* value, size_t value_size, uint8_t, void* context) {
    if (AsText({name, name_size}) == ":path")
      static_cast<Connection*>(context)->request_ = {"POST", std::string(AsText({value, value_size}))};
    return 0;
  }
  static int HandleData(nghttp2_session*, uint8_t, int32_t, const uint8_t* data, size_t size, void* context) {
    static_cast<Connection*>(context)->request_.body += AsText({data, size});
    return 0;
  }
  static int HandleFrame(nghttp2_session*, const nghttp2_frame* frame, void* context) {
    if (frame->hd.type == NGHTTP2_DATA && (frame->hd.flags & NGHTTP2_FLAG_END_STREAM) != 0)
      static_cast<Connection*>(context)->RelayCall(frame->hd.stream_id);
    return 0;
  }
  static ssize_t ReadResponse(nghttp2_session* session, int32_t stream_id, uint8_t* buffer, size_t capacity,
                              uint32_t* flags, nghttp2_data_source*, void* context) {
    const HttpResponse& response = static_cast<Connection*>(context)->response_;
    const nghttp2_nv trailer = MakeHeader("grpc-status", response.status == 200 ? "0" : "14");
    nghttp2_submit_trailer(session, stream_id, &trailer, 1);
    *flags |= NGHTTP2_DATA_FLAG_EOF | NGHTTP2_DATA_FLAG_NO_END_STREAM;
    return static_cast<ssize_t>(
        FrameGrpcMessage(response.body).copy(reinterpret_cast<char*>(buffer), capacity));
  }

  void RelayCall(int32_t stream_id) {
    const bool is_watch = request_.target.ends_with("/Watch");
    owner_.watch_count += is_watch;
    if (is_watch || owner_.is_disk_stalled) return void(++owner_.held_call_count);
    request_.body.erase(0, FrameGrpcMessage("").size());
    ++owner_.relayed_call_count;
    owner_.loop_.ScheduleTask(owner_.loop_.GetNow() + owner_.request_delay,
                              guard_.Bind([this, stream_id] { ForwardRequest(stream_id); }));
  }

  void ForwardRequest(int32_t stream_id) {
    owner_.client_.SendRequest(owner_.member_, request_, 1s,
                               [this, stream_id](const Result<HttpResponse>& response, bool) {
                                 response_ = response ? *response : HttpResponse{.status = 503};
                                 const nghttp2_nv status = MakeHeader(":status", "200");
                                 const nghttp2_data_provider provider{.read_callback = ReadResponse};
                                 nghttp2_submit_response(session_, stream_id, &status, 1, &provider);
                                 WriteOutput();
                               });
  }

  void ReadInput() {
    std::array<uint8_t, 4096> buffer{};
    const ssize_t size = recv(socket_.GetValue(), buffer.data(), buffer.size(), 0);
    if (size <= 0) return void(watch_ = {});
    nghttp2_session_mem_recv(session_, buffer.data(), size);
    WriteOutput();
  }

  void WriteOutput() {
    Bytes output;
    const uint8_t* data = nullptr;
    for (ssize_t size = 0; (size = nghttp2_session_mem_send(session_, &data)) > 0;)
      output.insert(output.end(), data, data + size);
    send(socket_.GetValue(), output.data(), output.size(), MSG_NOSIGNAL);
  }

  StalledMember& owner_;
  const FileDescriptor socket_;
  Registration watch_;
  nghttp2_session* session_ = nullptr;
  HttpRequest request_;
  HttpResponse response_;
  CallbackGuard guard_;
};

StalledMember::StalledMember(EventLoop& loop, const SocketAddress& member, std::optional<TlsClient> tls)
    : loop_(loop),
      member_(member),
      client_(loop, {}, std::move(tls), HttpClient::Protocol::kGrpc),
      listener_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  NativeAddress address = ToNativeAddress(*SocketAddress::Parse("127.0.0.1:0"), AF_INET);
  socklen_t address_size = sizeof(address);
  RONDE_CHECK(bind(listener_.GetValue(), &address.generic, address_size) == 0 &&
              listen(listener_.GetValue(), SOMAXCONN) == 0 &&
              getsockname(listener_.GetValue(), &address.generic, &address_size) == 0);
  port_ = FromNativeAddress(address).port;
  watch_ = loop.WatchReadable(listener_.GetValue(), [this] { connections_.emplace_back(*this); });
}

StalledMember::~StalledMember() = default;

}  // namespace ronde::tools
