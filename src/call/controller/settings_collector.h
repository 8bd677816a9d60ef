#pragma once

#include "base/io/task.h"
#include "call/controller/controller_context.h"
#include "call/protocol/call_settings.h"
#include "cluster/membership/write_back_progress.h"

namespace ronde {

// After a restore, the metadata store can have outdated settings. This class fetches the copies that a call's
// nodes have not written back yet, and serves those of this node.
class SettingsCollector {
 public:
  using Copies = std::vector<CallSettings>;

  // The arguments must outlive this object.
  SettingsCollector(const ControllerContext& context, MetadataStore& store);

  // True while nodes are expected to register after a restore, or a live node has not ended its write-back.
  bool IsRestoring() const;
  WriteBackProgress& GetWriteBackProgress() { return write_back_progress_; }
  // Fails if it finds no copy while a node that may have one does not answer. Unless `IsRestoring`, it calls
  // back at once, with the copies of this node.
  void CollectCopies(const CallId& call_id, std::function<void(Result<Copies>)> callback);

 private:
  Task<bool> LoadRestoreState();
  bool AreNodesRegistering() const { return context_.scheduler.GetNow() < registration_end_time_; }
  Copies ListLocalCopies(const CallId& call_id) const;
  // Returns the nodes to ask, or nothing while they are unknown or have yet to register.
  std::optional<std::vector<NodeId>> SelectHolders(const CallId& call_id) const;
  Task<Result<Copies>> RequestCopies(CallId call_id);

  const ControllerContext& context_;
  MetadataStore& store_;
  const uint32_t cluster_generation_;
  WriteBackProgress write_back_progress_;
  Timestamp registration_end_time_ = Timestamp::min();
  std::optional<std::vector<NodeRecord>> known_nodes_;
  Registration request_handler_;
  TaskSet tasks_;
};

}  // namespace ronde
