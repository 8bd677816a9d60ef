#include "base/auth/turn_credentials.h"

#include <gmock/gmock.h>

namespace ronde {
namespace {

TEST(TurnCredentialsTest, SignsExpiryTimeAndUser) {
  const TurnConfig config{{"turn:a", "turns:b"}, "secret", 10min};
  const std::vector<IceServer> servers = CreateIceServers(config, "17", WallTime(1'800'000'000s + 999ms));
  ASSERT_EQ(servers.size(), 1);
  EXPECT_EQ(servers[0].urls, config.urls);
  EXPECT_EQ(servers[0].username, "1800000600:17");
  // printf 1800000600:17 | openssl dgst -sha1 -hmac secret -binary | base64
  EXPECT_EQ(servers[0].credential, "KhjYfbwgmi6J7ciBU+5/aGdz+go=");
  EXPECT_THAT(CreateIceServers({}, "17", {}), testing::IsEmpty());
}

}  // namespace
}  // namespace ronde
