#include "gateway/whip/whip_service.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>

#include "base/auth/base64.h"
#include "base/crypto/secure_random.h"
#include "gateway/whip/join_request.h"

namespace ronde {
namespace {

namespace json = boost::json;

constexpr size_t kSessionIdSize = 18;

std::string GetString(const json::value& object, std::string_view key) {
  return std::string(object.at(key).as_string());
}

HttpResponse ConvertError(const json::value& message) {
  auto code = static_cast<ErrorCode>(0);
  while (code != ErrorCode::kInternal && GetName(code) != GetString(message, "code"))
    code = static_cast<ErrorCode>(static_cast<int>(code) + 1);
  return MakeErrorResponse({code, GetString(message, "message")});
}

HttpResponse ConvertJoined(const json::value& message, const std::string& session_url) {
  HttpResponse response{201, "application/sdp", GetString(message, "sdp"), {{"Location", session_url}}};
  for (const json::value& server : message.at("ice_servers").as_array()) {
    for (const json::value& url : server.at("urls").as_array()) {
      // RFC 9725, section 4.6.
      response.headers.emplace_back(
          "Link", fmt::format(R"(<{}>; rel="ice-server"; username="{}"; credential="{}")",
                              std::string_view(url.as_string()), GetString(server, "username"),
                              GetString(server, "credential")));
    }
  }
  return response;
}

// Any origin may call these routes, because no credential is sent implicitly.
HttpResponder AllowAnyOrigin(HttpResponder responder) {
  return [responder = std::move(responder)](HttpResponse response) {
    response.headers.emplace_back("Access-Control-Allow-Origin", "*");
    response.headers.emplace_back("Access-Control-Expose-Headers", "Location, Link");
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

// Answers CORS preflight requests, and GET with no content (RFC 9725, section 4.1).
void AddInformationRoutes(HttpRouter& router, const std::string& path, const std::string& allowed_method) {
  for (const char* method : {"OPTIONS", "GET"}) {
    AddPublicRoute(router, method, path, [allowed_method](const ApiRequest&, const HttpResponder& responder) {
      responder({.content_type = "text/plain",
                 .headers = {{"Accept-Post", "application/sdp"},
                             {"Access-Control-Allow-Methods", allowed_method},
                             {"Access-Control-Allow-Headers", "Authorization, Content-Type"}}});
    });
  }
}

}  // namespace

class WhipService::Session final : public WebSocket {
 public:
  Session(WhipService& service, const std::string& path, HttpResponder responder)
      : service_(service),
        id_(EncodeBase64Url(AsText(GenerateSecureBytes(kSessionIdSize)))),
        url_(fmt::format("{}{}/{}", service.public_url_, path, id_)),
        responder_(std::move(responder)) {
    service_.sessions_by_id_.emplace(id_, this);
  }
  ~Session() override { service_.sessions_by_id_.erase(id_); }

  void SendToEdge(std::string_view message) const { callbacks_.on_message(message); }

  void SetCallbacks(Callbacks callbacks) override { callbacks_ = std::move(callbacks); }

  // After the answer, HTTP has no way to pass a message on.
  void SendMessage(std::string text) override {
    if (!responder_) return;
    const json::value message = json::parse(text, {}, {.allow_invalid_utf8 = true});
    const std::string type = GetString(message, "type");
    if (type == "joined") answer_ = ConvertJoined(message, url_);
    // Only this message shows that the participant was not removed from the call.
    if (type == "call") std::exchange(responder_, nullptr)(std::move(answer_));
    if (type == "error") std::exchange(responder_, nullptr)(ConvertError(message));
  }

 private:
  WhipService& service_;
  const std::string id_;
  const std::string url_;
  HttpResponder responder_;
  HttpResponse answer_;
  Callbacks callbacks_;
};

void WhipService::AddRoutes(HttpRouter& router) {
  AddEndpoint(router, "/v1/whip", CreateWhipJoinMessage);
  AddEndpoint(router, "/v1/whep", CreateWhepJoinMessage);
}

void WhipService::AddEndpoint(HttpRouter& router, const std::string& path,
                              JoinMessageFactory create_join_message) {
  AddPublicRoute(router, "POST", path, [=, this](const ApiRequest& request, HttpResponder responder) {
    if (request.bearer_credential.empty()) {
      return responder(MakeErrorResponse(
          {ErrorCode::kUnauthenticated, "expected the header \"Authorization: Bearer\" with a join token"}));
    }
    const Result<std::string> join_message = create_join_message(request);
    if (!join_message) return responder(MakeErrorResponse(join_message.GetError()));
    StartSession(path, *join_message, std::move(responder));
  });
  AddInformationRoutes(router, path, "POST");
  AddPublicRoute(router, "DELETE", path + "/{id}",
                 [this](const ApiRequest& request, const HttpResponder& responder) {
                   responder(EndSession(request.path_parameters.at("id")));
                 });
  AddInformationRoutes(router, path + "/{id}", "DELETE");
}

void WhipService::StartSession(const std::string& path, const std::string& join_message,
                               HttpResponder responder) {
  auto owned_session = std::make_unique<Session>(*this, path, std::move(responder));
  const Session& session = *owned_session;
  // The edge destroys a connection only from a later task.
  accept_connection_(std::move(owned_session));
  session.SendToEdge(join_message);
}

HttpResponse WhipService::EndSession(const std::string& session_id) {
  const auto entry = sessions_by_id_.find(session_id);
  if (entry == sessions_by_id_.end())
    return MakeErrorResponse({ErrorCode::kNotFound, "the session has ended, or belongs to another node"});
  entry->second->SendToEdge(R"({"type": "leave"})");
  return {.content_type = "text/plain"};
}

}  // namespace ronde
