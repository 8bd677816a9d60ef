#pragma once

#include <list>

#include "gateway/webhook/outbox_shard.h"

namespace ronde {

// One node's part in webhooks: it watches the shards of the outbox that the rendezvous hash assigns to it,
// and delivers their events. It exchanges no message with the calls' controllers.
class WebhookService {
 public:
  // The arguments must outlive this object. Without `transport`, it only moves backlogs out of etcd.
  WebhookService(RecordingContext& recording_context, MetadataStore& metadata_store,
                 WebhookTransport* transport, std::string secret);

  uint64_t CountPendingEvents() const;

 private:
  // The shards whose keys start with one prefix.
  struct Partition {
    Timestamp start_time;
    std::list<OutboxShard> shards;
    std::optional<Registration> watch;
  };

  void AssignPartitions();
  void RunTick();

  MetadataStore& metadata_store_;
  OutboxContext context_;
  std::map<std::string, Partition> partitions_;  // By prefix.
  Timer tick_timer_;
  Registration membership_observer_;
};

}  // namespace ronde
