#include "gateway/api/http_router.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

namespace ronde {
namespace {

HttpResponse RouteRequest(HttpRequest request) {
  HttpRouter router("key");
  router.AddRoute(
      "GET", "/", [](const ApiRequest&, const HttpResponder& responder) { responder({.body = "page"}); },
      HttpRouter::Access::kPublic);
  router.AddRoute("GET", "/v1/items/{id}", [](const ApiRequest& request, const HttpResponder& responder) {
    responder({.body = request.path_parameters.at("id") + "," + request.query_parameters.at("filter")});
  });
  router.AddRoute("POST", "/v1/items", [](const ApiRequest& request, const HttpResponder& responder) {
    const Result<boost::json::object> body = request.ParseJsonBody();
    responder(body ? MakeJsonResponse(*body, 201) : MakeErrorResponse(body.GetError()));
  });
  HttpResponse actual_response{.status = 0};
  router.HandleRequest(std::move(request),
                       [&](HttpResponse response) { actual_response = std::move(response); });
  return actual_response;
}

TEST(HttpRouterTest, DecodesPathAndQueryParameters) {
  EXPECT_EQ(RouteRequest({"GET", "/v1/items/a%2Fb/?filter=x%20y", "bearer  key"}).body, "a/b,x y");
}

TEST(HttpRouterTest, RequiresApiKeyExceptOnPublicRoutes) {
  EXPECT_EQ(RouteRequest({"GET", "/?token=1"}).body, "page");
  for (const char* authorization : {"", "Bearer ", "Bearer keys", "Basic key", "key"}) {
    EXPECT_EQ(RouteRequest({"POST", "/v1/items", authorization, "{}"}).status, 401) << authorization;
  }
}

TEST(HttpRouterTest, DistinguishesRoutingErrors) {
  EXPECT_EQ(RouteRequest({"GET", "/v2"}).body,
            "{\"error\":{\"code\":\"not_found\",\"message\":\"no route for path /v2\"}}\n");
  EXPECT_EQ(RouteRequest({"DELETE", "/v1/items", "Bearer key"}).status, 405);
  EXPECT_EQ(RouteRequest({"GET", "/%zz"}).status, 400);
}

TEST(HttpRouterTest, ListsAllowedMethodsAndPassesPreflightOnlyOfPublicRoutes) {
  using testing::Pair;
  EXPECT_THAT(RouteRequest({"DELETE", "/v1/items"}).headers,
              testing::ElementsAre(Pair("Allow", "POST, OPTIONS")));
  const HttpResponse response = RouteRequest({"OPTIONS", "/v1/items/1"});
  EXPECT_EQ(response.status, 204);
  EXPECT_THAT(response.headers, testing::ElementsAre(Pair("Allow", "GET, HEAD, OPTIONS")));
  EXPECT_THAT(RouteRequest({"OPTIONS", "/"}).headers,
              testing::Contains(Pair("Access-Control-Allow-Origin", "*")));
}

TEST(HttpRouterTest, ParsesOnlyJsonObjects) {
  EXPECT_EQ(RouteRequest({"POST", "/v1/items", "Bearer key", "\xEF\xBB\xBF{\"a\": 1}\r\n"}).body,
            "{\"a\":1}\n");
  for (const std::string& body : {std::string("[]"), std::string("{"), std::string(100'000, '[')}) {
    EXPECT_EQ(RouteRequest({"POST", "/v1/items", "Bearer key", body}).status, 400);
  }
}

RC_GTEST_PROP(HttpRouterTest, RefusesArbitraryTargetWithoutApiKey, (const std::string& target)) {
  RC_ASSERT(RouteRequest({"POST", "/" + target}).status >= 400);
}

}  // namespace
}  // namespace ronde
