#pragma once

#include <vector>

#include "cluster/membership/messenger.h"
#include "cluster/membership/node_directory.h"

namespace ronde {

// A monitor's answers to view_messages.h.
class ViewServer {
 public:
  ViewServer(Scheduler& scheduler, Messenger& messenger, MetadataStore& metadata_store,
             const NodeDirectory& directory, Counters& counters);

 private:
  using Responder = Messenger::ResponseCallback<MetadataCheckRequest>;
  struct Check {
    NodeIdentity node;
    bool should_detach = false;
    Responder responder;
  };

  void HandleCheckRequest(const NodeIdentity& sender, const MetadataCheckRequest& request,
                          Responder responder);
  void FinishChecks(Timestamp read_time, const Result<MetadataResponse>& response);
  void DetachNode(const NodeIdentity& node, const Responder& responder);

  Scheduler& scheduler_;
  MetadataStore& metadata_store_;
  const NodeDirectory& directory_;
  Counters& counters_;
  // They share one read. Each node has at most one request per timeout.
  std::vector<Check> waiting_checks_;
  Timestamp recovery_time_;
  Registration view_handler_;
  Registration check_handler_;
  CallbackGuard guard_;
};

}  // namespace ronde
