#include "platform/async_log.h"

#include <spdlog/spdlog.h>

namespace ronde {

AsyncLog::AsyncLog(Scheduler& scheduler, Counters& counters)
    : previous_logger_(spdlog::default_logger()),
      thread_(std::make_shared<spdlog::details::thread_pool>(
          kMaxQueuedLineCount, 1, [] { pthread_setname_np(pthread_self(), "ronde-log"); })),
      counter_timer_(scheduler, [this, &counters] {
        counters.GetCounter("log_dropped_lines") = thread_->overrun_counter();
      }) {
  const std::vector<spdlog::sink_ptr>& sinks = previous_logger_->sinks();
  const auto logger =
      std::make_shared<spdlog::async_logger>(previous_logger_->name(), sinks.begin(), sinks.end(), thread_,
                                             spdlog::async_overflow_policy::overrun_oldest);
  logger->set_level(previous_logger_->level());
  spdlog::set_default_logger(logger);
  counter_timer_.StartPeriodic(1s);
}

AsyncLog::~AsyncLog() { spdlog::set_default_logger(previous_logger_); }

}  // namespace ronde
