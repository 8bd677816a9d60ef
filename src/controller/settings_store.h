#pragma once

#include <functional>

#include "call/call_settings.h"
#include "controller/controller_context.h"
#include "io/timer.h"

namespace ronde {

// The calls' settings in the metadata store. Only API requests write them, and the node that the rendezvous
// hash selects deletes those that have expired.
//
//   call-settings/<call_id>  format version, CallSettings
//   created-calls/<call_id>  empty; exists while `creation_time` is set, so a listing skips the ended calls
class SettingsStore {
 public:
  using Callback = std::function<void(Result<CallSettings>)>;
  // Runs again after each conflict or unknown outcome, so it must be idempotent.
  using Mutation = std::function<Status(CallSettings&)>;

  SettingsStore(const ControllerContext& context, MetadataStore& store);

  // One attempt. Absent and expired settings are empty.
  void ReadSettings(const CallId& call_id, Callback callback);
  // Applies `mutation` by compare-and-swap, and retries for 2 s.
  void UpdateSettings(const CallId& call_id, Mutation mutation, Callback callback);
  void ListCreatedCalls(const CallId& start_after, int limit,
                        std::function<void(Result<std::vector<CallId>>)> callback);

 private:
  struct Update {
    CallId call_id;
    Mutation mutation;
    Callback callback;
    Timestamp deadline;
  };

  Result<CallSettings> DecodeSettings(const std::vector<MetadataEntry>& entries) const;
  void StartUpdate(const Update& update);
  void WriteUpdate(const Update& update, const std::vector<MetadataEntry>& entries);
  void RetryUpdate(const Update& update, const Error& error);
  void ReadSweepPage();
  void DeleteExpiredSettings(const std::vector<MetadataEntry>& entries);

  const ControllerContext& context_;
  MetadataStore& store_;
  std::string last_swept_key_;
  Timer sweep_timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
