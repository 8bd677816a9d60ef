#include "call/controller/settings_restore.h"

#include <spdlog/spdlog.h>

#include "call/controller/settings_files.h"
#include "cluster/membership/membership_keys.h"

namespace ronde {
namespace {

// Of all nodes together.
constexpr int64_t kMaxClusterReadsPerSecond = 4000;
constexpr TimeDelta kRetryDelay = 1s;
constexpr TimeDelta kExpiryInterval = 10min;

// Returns true once the store has all that the call's copies know, or a record that no reader accepts.
Task<bool> RestoreCall(const ControllerContext& context, SettingsStore& store, CallId call_id,
                       uint32_t generation) {
  const auto is_current = std::make_shared<bool>(false);
  Channel<Result<CallSettings>> updates;
  store.EnqueueUpdate(
      call_id,
      [&context, call_id, generation, is_current](CallSettings& settings) -> Status {
        *is_current = !context.settings_files->MergeCopies(call_id, generation,
                                                           context.scheduler.GetWallTime(), settings);
        if (*is_current) return Error{ErrorCode::kConflict, "the stored settings include the copies"};
        return kOk;
      },
      updates.CreateCallback());
  const Result<CallSettings> settings = co_await updates.Receive();
  if (settings) spdlog::warn("event=call_settings_restored call_id={}", call_id);
  co_return settings || *is_current || settings.GetError().code == ErrorCode::kDataCorrupted;
}

}  // namespace

Task<Status> RestoreSettings(const ControllerContext& context, SettingsStore& store) {
  if (context.settings_files == nullptr) co_return kOk;
  SettingsFiles& files = *context.settings_files;
  const uint32_t generation = GetGeneration(context.membership.GetSelf().identity.incarnation);
  std::vector<CallId> pending_ids;
  for (bool has_listed_all = false;;) {
    files.RemoveExpiredCopies(context.scheduler.GetWallTime());
    // An unreadable file counts as a failed disk: its call has two other copies.
    const bool has_read_files = !files.IsLoading();
    if (!std::exchange(has_listed_all, files.IsLoaded())) pending_ids = files.ListCallsBefore(generation);
    const std::vector<CallId> call_ids = std::exchange(pending_ids, {});
    for (const CallId& call_id : call_ids) {
      const bool is_restored = co_await RestoreCall(context, store, call_id, generation);
      if (!is_restored) pending_ids.push_back(call_id);
      const TimeDelta read_interval =
          TimeDelta(1s) * std::ssize(context.membership.GetLiveNodes()) / kMaxClusterReadsPerSecond;
      co_await SleepFor(context.scheduler, read_interval);
    }
    if (has_read_files && pending_ids.empty()) co_await store.GetWriteBackProgress().MarkFinished();
    const TimeDelta delay = has_listed_all && pending_ids.empty() ? kExpiryInterval : kRetryDelay;
    co_await SleepFor(context.scheduler, delay);
  }
}

}  // namespace ronde
