#pragma once

#include <boost/json/object.hpp>
#include <boost/json/value.hpp>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/crypto/key_ring.h"
#include "base/io/http.h"
#include "base/io/task.h"
#include "base/result.h"

namespace ronde {

// A request that matched a route. Parameters are percent-decoded.
struct ApiRequest {
  std::map<std::string, std::string> path_parameters;
  std::map<std::string, std::string> query_parameters;
  std::string body;
  std::string bearer_credential;  // Empty without the header "Authorization: Bearer".
  std::string content_type;
  // Of the caller's key. Empty if the key covers all calls. See route_permissions.h.
  std::string tenant;
  uint64_t request_id = 0;  // See `HttpRequest`.
  uint32_t issuer_id = 0;   // Of the caller's key. See `ComputeIssuerId`.

  // Fails with kInvalidArgument unless the body is a JSON object.
  Result<boost::json::object> ParseJsonBody() const;
  // Fails with kInvalidArgument for any nonempty query parameter besides `known_names`.
  Status CheckNoParameters(std::initializer_list<std::string_view> known_names = {}) const;
  // Also fails for any field in the body.
  Status CheckNoArguments() const;
};

HttpResponse MakeJsonResponse(const boost::json::value& value, int status = 200);

// Returns {"error": {"code", "message"}} with the HTTP status of the error's code.
HttpResponse MakeErrorResponse(const Error& error);

// For a `method` that `path` does not have: 204 for OPTIONS, and else 405. Both list the methods in Allow.
HttpResponse MakeAllowResponse(std::string_view method, std::string_view path,
                               std::vector<std::string_view> allowed_methods);

bool HasApiKey(const HttpRequest& request, const KeyRing& api_key);

// Dispatches requests by method and path. It answers 400, 401, 403, 404, 405 and OPTIONS itself.
// With the API key, only GET takes query parameters.
class HttpRouter {
 public:
  enum class Access { kApiKey, kPublic };
  using Handler = std::function<void(const ApiRequest& request, HttpResponder responder)>;

  // Gets each request that has passed the router's checks, instead of its handler. `route` is "METHOD
  // path_pattern".
  using Interceptor = std::function<void(std::string_view route, HttpRequest original,
                                         const ApiRequest& request, HttpResponder responder)>;

  explicit HttpRouter(KeyRing api_key) : api_key_(std::move(api_key)) {}

  // A segment "{name}" of `path_pattern` matches any nonempty segment: "/v1/recordings/{id}/stop".
  void AddRoute(std::string method, std::string_view path_pattern, Handler handler,
                Access access = Access::kApiKey);

  // For a coroutine that returns a JSON object. It runs in `tasks`, which must outlive the router's use.
  void AddTaskRoute(std::string method, std::string_view path_pattern, TaskSet& tasks,
                    std::function<Task<Result<boost::json::object>>(ApiRequest)> handler);

  void HandleRequest(HttpRequest request, HttpResponder responder, const Interceptor& interceptor = {}) const;
  // Checks the key of `request` for `route`, and adds that key's tenant to `parsed`.
  Status CheckAccess(const HttpRequest& request, std::string_view route, ApiRequest& parsed) const;
  // Returns "METHOD path_pattern" for each route.
  std::vector<std::string> ListRoutes() const;

 private:
  struct Route {
    std::string method;
    std::vector<std::string> segments;
    Handler handler;
    Access access;
  };

  KeyRing api_key_;
  std::vector<Route> routes_;
};

}  // namespace ronde
