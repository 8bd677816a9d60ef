#pragma once

#include <list>

#include "cluster/cells/remote_cells.h"
#include "gateway/webhook/outbox_shard.h"

namespace ronde {

// One node's part in webhooks: it watches the shards of the outbox that the rendezvous hash assigns to it,
// and delivers their events. It exchanges no message with the calls' controllers.
class WebhookService {
 public:
  // The arguments must outlive this object. Without `receivers`, it only moves backlogs out of etcd.
  // `cells` is null unless the cell is part of a deployment.
  WebhookService(RecordingContext& recording_context, MetadataStore& metadata_store,
                 std::optional<WebhookReceivers> receivers, RemoteCells* cells = nullptr);

  uint64_t CountPendingEvents() const;

 private:
  // The shards whose keys start with one prefix.
  struct Partition {
    Timestamp start_time;
    std::list<OutboxShard> shards;
    std::optional<Registration> watch;
  };

  struct OutboxProbe;

  void AnswerProbe(const OutboxProbe& probe, std::function<void(Status)> callback);
  void AssignPartitions();
  void RunTick();

  MetadataStore& metadata_store_;
  OutboxContext context_;
  std::map<std::string, Partition> partitions_;  // By prefix.
  // Set once there is a receiver. Until then no event is written, and nothing is watched.
  bool is_started_ = false;
  Timer tick_timer_;
  Registration membership_observer_;
  Registration probe_handler_;
};

}  // namespace ronde
