#pragma once

#include <functional>

#include "call/state/call_keys.h"
#include "recording/catalog/recording_context.h"
#include "recording/service/recording_service.h"

namespace ronde {

// Everything in it outlives the tasks of the migration. Each of those is idempotent, and retries until it has
// succeeded, so that any node can repeat it at any time.
struct MigrationContext {
  RecordingService& recording_service;
  MetadataStore& metadata_store;
  Disk& disk;
  bool has_webhooks = false;
  RecordingContext& recording = recording_service.GetContext();
  Scheduler& scheduler = recording.scheduler;
  Timestamp next_warning_time;

  // Logs `error` now and then, and waits before a retry.
  Task<bool> WaitAfterError(Error error);
  Task<MetadataResponse> ExecuteTransaction(MetadataTransaction transaction);
  Task<std::vector<MetadataEntry>> ReadRange(MetadataRange range);
  // Returns all keys that start with `prefix`, `page_size` of which must fit a message.
  Task<std::vector<MetadataEntry>> ReadPrefix(std::string prefix, int page_size);
  Task<bool> DeletePrefix(std::string prefix);
};

// Runs `create_task` for each index below `count`, a bounded number at a time.
Task<bool> RunConcurrently(size_t count, std::function<Task<bool>(size_t)> create_task);

// One transaction on a call's state, like that of a controller, which reads the call again after it.
class CallEdit {
 public:
  // `response` starts with the results of `CreateCallReads`.
  static Result<CallEdit> Create(MigrationContext& context, const CallId& call_id,
                                 const MetadataResponse& response);

  void AddOutboxEntry(const OutboxEntry& entry);
  // Returns the conditional writes of `changes`, with the events that were added.
  MetadataTransaction CreateTransaction();

  CallId call_id;
  CallRecord record;
  CallChanges changes;

 private:
  MetadataTransaction transaction_;
};

}  // namespace ronde
