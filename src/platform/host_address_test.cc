#include "platform/host_address.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

TEST(HostAddressTest, ParsesAddressesAndNames) {
  for (const char* text : {"127.0.0.1:2379", "[2001:db8::1]:2379", "etcd-1.example.com:2379", "etcd0:1"})
    EXPECT_EQ(HostAddress::Parse(text)->ToString(), text);
  EXPECT_TRUE(HostAddress::Parse("LocalHost:2379")->IsLoopback());
  EXPECT_FALSE(HostAddress::Parse("localhost.example.com:2379")->IsLoopback());
}

TEST(HostAddressTest, RefusesMalformedText) {
  for (const char* text : {"", "etcd", "etcd:", "etcd:70000", ":2379", "10.0.0.256:2379", "a@etcd:2379",
                           "https://etcd:2379", "et cd:2379"})
    EXPECT_FALSE(HostAddress::Parse(text)) << text;
}

}  // namespace
}  // namespace ronde
