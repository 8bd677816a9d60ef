#include "platform/async_log.h"

#include <gtest/gtest.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <latch>

#include "platform/event_loop.h"

namespace ronde {
namespace {

struct StalledSink : spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    release.wait();
    last_line.assign(message.payload.begin(), message.payload.end());
  }
  void flush_() override {}

  std::latch release{1};
  std::string last_line;
};

TEST(AsyncLogTest, StalledReaderBlocksNoCallerAndLosesOldestLines) {
  const std::shared_ptr<spdlog::logger> previous_logger = spdlog::default_logger();
  const auto sink = std::make_shared<StalledSink>();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("test", sink));
  {
    EventLoop loop;
    Counters counters;
    const AsyncLog log(loop, counters);
    for (size_t index = 0; index < AsyncLog::kMaxQueuedLineCount + 100; ++index) spdlog::warn("line");
    spdlog::warn("last");
    EXPECT_TRUE(loop.RunUntil([&] { return counters.GetCounter("log_dropped_lines") >= 100; }, 20s));
    sink->release.count_down();
  }
  EXPECT_EQ(sink->last_line, "last");
  spdlog::set_default_logger(previous_logger);
}

}  // namespace
}  // namespace ronde
