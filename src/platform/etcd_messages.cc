#include "platform/etcd_messages.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

namespace ronde {

namespace json = boost::json;

HttpRequest MakeStatusRequest() {
  return {.method = "POST", .target = "/v3/maintenance/status", .body = "{}"};
}

std::optional<HttpRequest> MakeMemberUpdateRequest(const HttpResponse& status,
                                                   const std::string& peer_url) try {
  const json::object update = {{"ID", json::parse(status.body).at("header").at("member_id")},
                               {"peerURLs", json::array{peer_url.c_str()}}};
  return HttpRequest{
      .method = "POST", .target = "/v3/cluster/member/update", .body = json::serialize(update)};
} catch (const std::exception&) {
  return std::nullopt;
}

bool IsLeaderStatus(const HttpResponse& response) try {
  const json::value body = json::parse(response.body);
  return body.at("leader") == body.at("header").at("member_id");
} catch (const std::exception&) {
  return false;
}

}  // namespace ronde
