#include "platform/json_log_formatter.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

std::string FormatWarning(std::string_view message) {
  const spdlog::log_clock::time_point time(std::chrono::milliseconds(1'800'000'000'007));
  spdlog::memory_buf_t output;
  JsonLogFormatter().format({time, {}, "", spdlog::level::warn, message}, output);
  return fmt::to_string(output);
}

TEST(JsonLogFormatterTest, ExtractsIdentifiers) {
  EXPECT_EQ(FormatWarning("node_id=3 refused call_id=a.b-1: no slot"),
            R"({"time":"2027-01-15T08:00:00.007Z","level":"warning",)"
            R"("message":"node_id=3 refused call_id=a.b-1: no slot","call_id":"a.b-1","node_id":"3"})"
            "\n");
}

TEST(JsonLogFormatterTest, KeepsQuotedTextInTheMessage) {
  EXPECT_EQ(FormatWarning("identity=\"x call_id=other\n{\""),
            R"({"time":"2027-01-15T08:00:00.007Z","level":"warning",)"
            R"("message":"identity=\"x call_id=other\n{\""})"
            "\n");
}

}  // namespace
}  // namespace ronde
