#include "call/edge/lost_speech_reporter.h"

#include <spdlog/spdlog.h>

#include "base/io/backoff.h"
#include "call/protocol/lost_speech_request.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

// An outage costs each recorded call one report.
constexpr size_t kMaxReportCount = 10'000;
constexpr BackoffPolicy kRetryPolicy = {.initial_delay = 100ms, .max_delay = 1s};

}  // namespace

std::optional<Timestamp> LostSpeechReporter::FindUncommittedTime(const std::string& recording_id) const {
  const auto entry = uncommitted_losses_.lower_bound({recording_id, Timestamp::min()});
  if (entry == uncommitted_losses_.end() || entry->first != recording_id) return std::nullopt;
  return entry->second;
}

void LostSpeechReporter::AddTask(const Loss& loss, Task<Status> task) {
  if (tasks_.GetTaskCount() >= kMaxReportCount) return counters_.Increment("edge_remote_speech_unreported");
  const auto entry = uncommitted_losses_.emplace(loss.recording_id, loss.start_time);
  tasks_.AddTask(std::move(task), [this, entry](const Status&) { uncommitted_losses_.erase(entry); });
}

Task<Status> LostSpeechReporter::ReportFailedDelivery(Task<bool> delivery, Loss loss, bool has_speech) {
  const bool is_delivered = co_await delivery;
  if (is_delivered || !has_speech) co_return kOk;
  co_return co_await SendReport(loss);
}

Task<Status> LostSpeechReporter::SendReport(Loss loss) {
  spdlog::warn("event=remote_speech_lost recording_id={} duration_ms={}", loss.recording_id,
               (loss.end_time - loss.start_time) / 1ms);
  counters_.Increment("edge_remote_speech_losses");
  Backoff backoff(kRetryPolicy);
  while (true) {
    const Timestamp now = scheduler_.GetNow();
    Channel<Status> responses;
    cells_.CallCell(loss.home_cell,
                    LostSpeechRequest{loss.recording_id, now - loss.start_time, now - loss.end_time},
                    kControlChannelLifetime, responses.CreateCallback());
    const Status status = co_await responses.Receive();
    if (status || status.GetError().code == ErrorCode::kNotFound) co_return status;
    co_await SleepFor(scheduler_, backoff.TakeDelay(scheduler_));
  }
}

}  // namespace ronde
