#pragma once

#include <optional>
#include <string>

#include "base/io/http.h"

// The requests and responses of etcd's v3 JSON gateway with which tools administer a local cluster.
namespace ronde {

HttpRequest MakeStatusRequest();
bool IsLeaderStatus(const HttpResponse& response);

// Returns the request that gives the member that sent `status` a new peer URL, or nothing if it is malformed.
std::optional<HttpRequest> MakeMemberUpdateRequest(const HttpResponse& status, const std::string& peer_url);

}  // namespace ronde
