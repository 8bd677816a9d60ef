#pragma once

#include "base/io/task.h"
#include "call/controller/controller_context.h"
#include "call/protocol/call_settings.h"

namespace ronde {

// In the first seconds after a restore, the metadata store can have outdated settings. This class then
// fetches the copies that a call's nodes have not written back yet, and serves those of this node.
class SettingsCollector {
 public:
  using Copies = std::vector<CallSettings>;

  // The arguments must outlive this object.
  SettingsCollector(const ControllerContext& context, MetadataStore& store);

  // Fails if it finds no copy while a node that may have one does not answer. Outside those seconds, it calls
  // back at once and without copies.
  void CollectCopies(const CallId& call_id, std::function<void(Result<Copies>)> callback);

 private:
  Task<bool> LoadRestoreState();
  // Empty if none of the nodes that had the call before the restore has registered.
  std::vector<NodeId> SelectHolders(const CallId& call_id) const;
  Task<Result<Copies>> RequestCopies(CallId call_id);

  const ControllerContext& context_;
  MetadataStore& store_;
  const uint32_t cluster_generation_;
  Timestamp end_time_ = Timestamp::min();
  std::optional<std::vector<NodeRecord>> known_nodes_;
  Registration request_handler_;
  TaskSet tasks_;
};

}  // namespace ronde
