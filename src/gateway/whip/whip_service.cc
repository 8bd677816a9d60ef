#include "gateway/whip/whip_service.h"

#include <fmt/ranges.h>

#include "base/auth/base64.h"
#include "base/crypto/secure_random.h"
#include "gateway/whip/join_request.h"
#include "rtc/sdp/sdp_document.h"

namespace ronde {
namespace {

constexpr size_t kSessionIdSize = 18;

HttpResponse CreateAnswer(const JoinResponse& join, const std::string& session_url) {
  HttpResponse response{201, "application/sdp", join.answer_sdp, {{"Location", session_url}}};
  for (const IceServer& server : join.ice_servers) {
    for (const std::string& url : server.urls) {
      // RFC 9725, section 4.6.
      response.headers.emplace_back(
          "Link", fmt::format(R"(<{}>; rel="ice-server"; username="{}"; credential="{}")", url,
                              server.username, server.credential));
    }
  }
  return response;
}

void AddNotices(const CallNotices& notices, HttpResponse& response) {
  std::vector<std::string_view> names;
  if (notices.is_recording) names.emplace_back("recording");
  if (notices.is_streamed) names.emplace_back("streaming");
  if (notices.has_audio_feed) names.emplace_back("audio_feed");
  response.headers.emplace_back("Ronde-Notices",
                                names.empty() ? "none" : fmt::to_string(fmt::join(names, ", ")));
}

// Any origin may call these routes, because no credential is sent implicitly.
HttpResponder AllowAnyOrigin(HttpResponder responder) {
  return [responder = std::move(responder)](HttpResponse response) {
    response.headers.emplace_back("Access-Control-Allow-Origin", "*");
    response.headers.emplace_back("Access-Control-Expose-Headers",
                                  "Location, Link, Retry-After, Ronde-Source-Error, Ronde-Notices");
    responder(std::move(response));
  };
}

void AddPublicRoute(HttpRouter& router, std::string method, const std::string& path,
                    HttpRouter::Handler handler) {
  router.AddRoute(
      std::move(method), path,
      [handler = std::move(handler)](const ApiRequest& request, HttpResponder responder) {
        handler(request, AllowAnyOrigin(std::move(responder)));
      },
      HttpRouter::Access::kPublic);
}

// Answers a CORS preflight request, or a GET with no content (RFC 9725, section 4.1).
HttpRouter::Handler CreateInformationHandler(const std::string& allowed_method) {
  return [allowed_method](const ApiRequest&, const HttpResponder& responder) {
    responder({.content_type = "text/plain",
               .headers = {{"Accept-Post", "application/sdp"},
                           {"Access-Control-Allow-Methods", allowed_method},
                           {"Access-Control-Allow-Headers", "Authorization, Content-Type"}}});
  };
}

HttpResponse MakeUnknownSessionResponse() {
  return MakeErrorResponse({ErrorCode::kNotFound, "the session has ended, or belongs to another node"});
}

}  // namespace

class WhipService::Session final : public ClientObserver {
 public:
  Session(WhipService& service, ClientConnection& connection, const std::string& path,
          HttpResponder responder)
      : service_(service),
        id_(EncodeBase64Url(AsText(GenerateSecureBytes(kSessionIdSize)))),
        url_(fmt::format("{}{}/{}", service.public_url_, path, id_)),
        connection_(connection),
        responder_(std::move(responder)),
        answer_timer_(service.scheduler_, [this] {
          AddNotices(notices_, answer_);
          SendResponse(std::move(answer_));
        }) {
    service_.sessions_.emplace(id_, this);
  }
  ~Session() override { service_.sessions_.erase(id_); }

  void Leave() { connection_.Leave(); }
  const std::string& GetSourceError() const { return source_error_; }
  const CallNotices& GetNotices() const { return notices_; }
  void HandleSourceError(SourceKind /*kind*/, std::string_view cause) override { source_error_ = cause; }

  void HandleJoined(const JoinResponse& response) override { answer_ = CreateAnswer(response, url_); }
  // Only this event shows that the participant was not removed from the call.
  void HandleCallOverview(const Broadcast<CallOverview>& overview) override {
    const CallOverview& call = overview.GetValue();
    notices_ = {call.is_recording, call.is_streamed, call.has_audio_feed};
    if (responder_) answer_timer_.StartAfter(0us);
  }
  // A client that waits gets its answer, and media from its admission on.
  void HandleAccess(const ParticipantAccess& access) override {
    if (responder_ && access.is_waiting) answer_timer_.StartAfter(0us);
  }
  void HandleNotices(const CallNotices& notices) override { notices_ = notices; }
  void HandleFailure(const Error& error) override { SendResponse(MakeErrorResponse(error)); }
  void HandleEviction(DepartureReason reason) override { HandleFailure(MakeEvictionError(reason)); }

 private:
  // After the first response, HTTP has no way to pass an event on.
  void SendResponse(HttpResponse response) {
    if (responder_) std::exchange(responder_, nullptr)(std::move(response));
  }

  WhipService& service_;
  const std::string id_;
  const std::string url_;
  ClientConnection& connection_;
  std::string source_error_;
  CallNotices notices_;
  HttpResponder responder_;
  HttpResponse answer_;
  Timer answer_timer_;
};

void WhipService::AddRoutes(HttpRouter& router) {
  AddEndpoint(router, "/v1/whip", CreateWhipJoinRequest);
  AddEndpoint(router, "/v1/whep", CreateWhepJoinRequest);
}

void WhipService::AddEndpoint(HttpRouter& router, const std::string& path,
                              JoinRequestFactory create_join_request) {
  AddPublicRoute(router, "POST", path, [=, this](const ApiRequest& request, HttpResponder responder) {
    if (request.bearer_credential.empty()) {
      return responder(MakeErrorResponse(
          {ErrorCode::kUnauthenticated, "expected the header \"Authorization: Bearer\" with a join token"}));
    }
    if (!EqualsIgnoringCase(SplitSdpPair(request.content_type, ";").first, "application/sdp")) {
      HttpResponse response = MakeErrorResponse(
          {ErrorCode::kInvalidArgument,
           fmt::format("Content-Type={} must be application/sdp", QuoteSdpText(request.content_type))});
      response.status = 415;  // RFC 9725, section 4.2.
      return responder(std::move(response));
    }
    Result<JoinRequest> join = create_join_request(request);
    if (!join) return responder(MakeErrorResponse(join.GetError()));
    join->has_signalling_connection = false;
    StartSession(path, *join, std::move(responder));
  });
  for (const char* method : {"OPTIONS", "GET"})
    AddPublicRoute(router, method, path, CreateInformationHandler("POST"));
  AddPublicRoute(router, "DELETE", path + "/{id}",
                 [this](const ApiRequest& request, const HttpResponder& responder) {
                   responder(EndSession(request.path_parameters.at("id")));
                 });
  AddPublicRoute(router, "GET", path + "/{id}",
                 [this](const ApiRequest& request, const HttpResponder& responder) {
                   responder(DescribeSession(request.path_parameters.at("id")));
                 });
  AddPublicRoute(router, "OPTIONS", path + "/{id}", CreateInformationHandler("DELETE"));
}

void WhipService::StartSession(const std::string& path, const JoinRequest& join, HttpResponder responder) {
  ClientConnection& connection = accept_connection_([&](ClientConnection& new_connection) {
    return std::make_unique<Session>(*this, new_connection, path, std::move(responder));
  });
  if (const Status status = connection.Join(join); !status) connection.CloseWithError(status.GetError());
}

HttpResponse WhipService::DescribeSession(const std::string& session_id) const {
  const auto entry = sessions_.find(session_id);
  if (entry == sessions_.end()) return MakeUnknownSessionResponse();
  HttpResponse response{.content_type = "text/plain"};
  AddNotices(entry->second->GetNotices(), response);
  if (const std::string& cause = entry->second->GetSourceError(); !cause.empty())
    response.headers.emplace_back("Ronde-Source-Error", fmt::format("{:?}", cause));
  return response;
}

HttpResponse WhipService::EndSession(const std::string& session_id) {
  const auto entry = sessions_.find(session_id);
  if (entry == sessions_.end()) return MakeUnknownSessionResponse();
  entry->second->Leave();
  return {.content_type = "text/plain"};
}

}  // namespace ronde
