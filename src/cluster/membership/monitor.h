#pragma once

#include <vector>

#include "base/io/timer.h"
#include "cluster/membership/failure_detector.h"
#include "cluster/membership/messenger.h"
#include "cluster/membership/node_directory.h"
#include "cluster/membership/slewing_clock.h"
#include "cluster/membership/view_server.h"

namespace ronde {

// The process on a control host. It answers heartbeats, distributes the nodes' loads, and together with a
// majority of the monitors revokes silent nodes. See docs/develop/membership.md.
class Monitor {
 public:
  struct Config {
    SocketAddress address;                         // Of the messenger's socket.
    std::vector<SocketAddress> monitor_addresses;  // Of all monitors, `address` included.
    // The cluster is idle while no failover can be under way: for some seconds, the membership has not
    // changed and no heartbeat was late or refused. The control host then checks etcd less often. Initially
    // it is not.
    std::function<void(bool is_idle)> on_idle_changed;
  };

  Monitor(Config config, Scheduler& scheduler, Messenger& messenger, MetadataStore& metadata_store,
          Counters& counters);

 private:
  struct ReceivedVotes {
    RevocationVotes votes;
    Timestamp arrival_time = Timestamp::min();
  };

  // Whether the view is past this process's first write of its key, which voids an earlier process's votes.
  bool IsRegistered() const;
  Revision GetKeyRevision() const;
  bool IsMonitorAddress(const SocketAddress& address) const;
  void AddNode(const NodeIdentity& node);
  void HandleDirectoryUpdate();
  void HandleHeartbeat(const MessageSender& sender, const Heartbeat& heartbeat);
  void HandleForwardedHeartbeat(const MessageSender& sender, ForwardedHeartbeat forwarded);
  HeartbeatReply CreateReply(const NodeIdentity& node, const Heartbeat& heartbeat);
  HeartbeatOutcome DecideOutcome(const NodeIdentity& node, const Heartbeat& heartbeat);
  // Whether this process has cast no vote, and no vote of an earlier process can revoke `node`.
  bool CanGrantBeforeRegistration(const NodeIdentity& node, const Heartbeat& heartbeat) const;
  void HandleVotes(const MessageSender& sender, RevocationVotes votes);
  void RunDetector();
  void UpdateIdleState();
  void WriteKey();
  // Moves the committed `VoterCount` one step toward the size of the view.
  void UpdateVoterCount();
  void ProbeStore();
  void HandleProbeResponse(const Result<MetadataResponse>& response);
  bool MayStartVote(const NodeIdentity& node) const;
  void PublishVotes();
  void SendVotes(const SocketAddress& address);
  void RevokeSuspects();
  void RevokeNodes(const std::vector<SocketAddress>& voters, std::span<const NodeIdentity> nodes);

  const Config config_;
  const std::string key_;
  Scheduler& scheduler_;
  Messenger& messenger_;
  MetadataStore& metadata_store_;
  Counters& counters_;
  const Timestamp start_time_;
  SlewingClock wall_clock_{scheduler_};
  bool has_reported_time_ = false;  // Since the last sample of `wall_clock_`.
  bool has_run_detector_ = false;
  Timestamp activity_time_ = start_time_;  // Of the last event that ends the idle state.
  bool is_idle_ = false;
  FailureDetector detector_;
  LoadTable load_table_;
  NodeDirectory directory_;
  ViewServer view_server_;
  uint32_t cluster_generation_ = 0;
  Timestamp revocation_time_ = start_time_;  // Of the last node that left the view.
  Timestamp next_voter_count_write_time_;
  std::optional<Revision> registration_revision_;
  Timestamp next_key_write_time_;
  Timestamp next_store_probe_time_;
  Timestamp store_response_time_ = Timestamp::min();  // Of the last successful probe or watch event.
  RevocationVotes published_votes_;
  Timestamp next_publication_time_;
  // By monitor, this one included.
  std::map<SocketAddress, ReceivedVotes> received_votes_;
  std::map<NodeIdentity, Timestamp> revocation_retry_times_;
  Registration heartbeat_handler_;
  Registration forwarded_heartbeat_handler_;
  Registration forwarded_reply_handler_;
  Registration votes_handler_;
  Registration restore_clock_handler_;
  Registration limit_clock_handler_;
  Timer detector_timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
