#pragma once

#include <set>

#include "base/io/task.h"
#include "cluster/membership/membership.h"

namespace ronde {

// After a restore of the metadata store, each node writes back the changes that its disk has. This class
// tracks which nodes have finished that for one kind of data:
//
//   /ronde/write-backs/<cluster generation>/<kind>/<node ID>  empty
class WriteBackProgress {
 public:
  // The references must outlive this object.
  WriteBackProgress(Scheduler& scheduler, const Membership& membership, MetadataStore& store,
                    std::string_view kind);

  // True if the node is live and may have a change that the store lacks. Otherwise a transaction that starts
  // now sees all changes of a live node.
  bool IsPending(NodeId node_id) const;
  std::vector<NodeId> ListPendingNodes() const;
  // Retries until the store has the key of this node.
  Task<bool> MarkFinished();

 private:
  std::string GetKey(NodeId node_id) const;

  Scheduler& scheduler_;
  const Membership& membership_;
  MetadataStore& store_;
  const uint32_t cluster_generation_;
  const std::string key_prefix_;
  std::set<std::string> stored_keys_;
  Registration watch_;
};

}  // namespace ronde
