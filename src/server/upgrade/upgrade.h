#pragma once

// The upgrade from releases 0.1.0 to 0.2.1, whose nodes have all stopped. This directory is the only code
// that knows how those stored calls. See docs/operate/maintenance.md.
//
//   1. Each node applies the meeting notes on its disk, and publishes the versions of its webhook event logs.
//   2. Once all have, each appends the logs that it has in the newest version to the outbox, and removes its
//      obsolete files.
//   3. Once all have, the node with the lowest ID migrates the calls' keys, and marks the upgrade as
//   finished.
//
// No node serves anything before that. A node that returns later does steps 1 and 2 while it serves.
//
//   /ronde/upgrade/state            absent, or UpgradeState
//   /ronde/upgrade/nodes/<node_id>  the number of steps that the node has done

#include "gateway/webhook/webhook_service.h"
#include "server/upgrade/migration_context.h"

namespace ronde {

// One registered node's part. In a cluster without old data, it takes one read of etcd and a listing of the
// disk.
class Upgrade {
 public:
  // `on_finished` runs once the node may serve.
  Upgrade(const RecordingEnvironment& environment, bool has_webhooks, std::function<void()> on_finished);

  bool IsInProgress() const { return recording_service_.has_value(); }
  // Whether the node's first read after its registration has found a cell table. It saves a second read.
  bool HasCellTable() const { return has_cell_table_; }
  // Only while the upgrade is in progress.
  RecordingService& GetRecordingService() { return *recording_service_; }
  // Call after `on_finished`. `recording_service` must outlive this object.
  void MigrateRemainingFiles(RecordingService& recording_service);

 private:
  enum class Need : uint8_t { kNothing, kUpgrade, kCleanup };

  Task<Need> FindNeed();
  Task<Need> RunUpgrade();
  MigrationContext CreateContext(RecordingService& recording_service) const;

  const RecordingEnvironment environment_;
  const bool has_webhooks_;
  bool needs_cleanup_ = false;
  bool has_cell_table_ = false;
  // The migration reads the nodes' segments, and may have more events than etcd can hold.
  std::optional<RecordingService> recording_service_;
  std::optional<WebhookService> webhook_service_;
  std::optional<MigrationContext> late_context_;
  bool has_answered_query_ = false;
  Registration query_handler_;
  TaskSet tasks_;
};

}  // namespace ronde
