#pragma once

#include "base/counters.h"
#include "base/io/task.h"
#include "cluster/membership/membership.h"
#include "cluster/membership/membership_keys.h"
#include "cluster/membership/messenger.h"
#include "recording/catalog/recording_catalog.h"

namespace ronde {

// What the protocols of one node share. It outlives their tasks.
struct RecordingContext {
  Scheduler& scheduler;
  Messenger& messenger;
  Membership& membership;
  Counters& counters;
  RecordingCatalog catalog;
  const Timestamp start_time = scheduler.GetNow();
  // Set by `WriterHost`: see its `AdoptTail`.
  std::function<Task<Status>(const StoredRecording&)> adopt_tail;
  // Set by `UploadScheduler`, so absent without an object store.
  std::optional<std::string> upload_key_prefix;
  // Of the nodes that have recently failed to store an archive page.
  std::map<NodeIdentity, Timestamp> page_failure_times;

  NodeId GetSelfId() const { return membership.GetSelf().identity.id; }
  bool IsNodeLive(NodeId node_id) const { return membership.FindNode(node_id) != nullptr; }
  // The number of times that the metadata store was restored from a backup.
  uint32_t GetClusterGeneration() const { return GetGeneration(membership.GetSelf().identity.incarnation); }

  // `request` is serialized before this returns.
  template <typename Request>
  Task<Result<typename Request::Response>> CallNode(NodeId node_id, const Request& request,
                                                    TimeDelta timeout) {
    Channel<Result<typename Request::Response>> responses;
    messenger.Call(node_id, request, timeout, responses.CreateCallback());
    co_return co_await responses.Receive();
  }

  // Returns an error unless the local node is `addressee` or a later incarnation of it. An earlier one, which
  // can still be running, must not answer for its successor.
  Status CheckAddressee(const NodeIdentity& addressee) const {
    const NodeIdentity& self = membership.GetSelf().identity;
    if (self.id == addressee.id && self.incarnation >= addressee.incarnation) return kOk;
    return Error{ErrorCode::kUnavailable, "the request is for another node or a later incarnation"};
  }
};

}  // namespace ronde
