#include "platform/etcd_grpc_messages.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

using namespace std::string_literals;

TEST(EtcdGrpcMessagesTest, IncompleteResponseIsAnErrorAndNotAFailedCondition) {
  // A header with the revision 7, and `succeeded`.
  const std::string body = "\x0a\x02\x18\x07\x10\x01"s;
  const Result<MetadataResponse> response = ParseTransactionResponse({.body = body});
  ASSERT_TRUE(response);
  EXPECT_TRUE(response->conditions_held);
  EXPECT_EQ(response->revision, 7);
  for (const size_t size : {0, 1, 2, 3, 5})
    EXPECT_FALSE(ParseTransactionResponse({.body = body.substr(0, size)})) << "size=" << size;
}

TEST(EtcdGrpcMessagesTest, OnlyACompactedWatchIsNotFound) {
  const std::string cancellation = "\x20\x01"s;
  EXPECT_EQ(ParseWatchResponse(cancellation).GetError().code, ErrorCode::kUnavailable);
  EXPECT_EQ(ParseWatchResponse(cancellation + "\x28\x09").GetError().code, ErrorCode::kNotFound);
  // An event without its key and revision.
  EXPECT_EQ(ParseWatchResponse("\x5a\x00"s).GetError().code, ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace ronde
