#pragma once

#include <set>

#include "base/io/timer.h"
#include "cluster/membership/cluster_clock.h"
#include "cluster/membership/generation_marker.h"
#include "cluster/membership/membership_protocol.h"
#include "cluster/membership/messenger.h"

namespace ronde {

// Writes the record of a new incarnation to the metadata store, and retries until that succeeds.
class NodeRegistration {
 public:
  // Returns those of the current keys, which can change while the node waits to register.
  using FingerprintLister = std::function<std::vector<std::string>()>;

  // The arguments must outlive this object. `on_registered` runs once, and must not destroy it.
  NodeRegistration(const NodeRecord& self, const std::vector<SocketAddress>& monitor_addresses,
                   const FingerprintLister& list_key_fingerprints, ClusterClock& scheduler,
                   Messenger& messenger, MetadataStore& metadata_store, Counters& counters,
                   std::function<void(Incarnation)> on_registered);

  // Ends the attempts. A write that is under way may still succeed.
  void Cancel();
  // The cause of the last failed attempt, or empty.
  const std::string& GetProblem() const { return problem_; }
  // Of `kClusterGenerationKey` at the registration.
  Revision GetGenerationRevision() const { return write_.conditions.at(0).revision; }
  const std::optional<RestoreRecord>& GetRestore() const { return marker_.restore; }

 private:
  // A node that reaches the metadata store but not the monitors would be listed as live without a lease, and
  // be chosen as a controller, again after each revocation. So it registers once a majority of monitors
  // answers.
  void ProbeMonitors();
  void ReportSilentMonitors();
  void HandleProbeReply(const MessageSender& sender, const HeartbeatReply& reply);
  void HandleKeyRead(const Result<MetadataResponse>& response);
  // The steps from here to `StartWrite` each call the next, with the `response` to `ListReads`.
  std::vector<MetadataRange> ListReads() const;
  // Waits until no node of release 0.2 runs. None can register once a majority of monitors is upgraded, so
  // only the first registration checks.
  void CheckForOldNodes(const MetadataResponse& response);
  void ReadGenerationMarker(const MetadataResponse& response);
  // Replaces the record that `response` has read, unless its process still runs.
  void ReplaceRecord(const MetadataResponse& response);
  // The write is conditional on the revisions that were read, so an attempt that is applied late cannot
  // replace a newer one.
  void StartWrite(const MetadataResponse& response);
  // Sends the write again while it is unanswered. Its conditions let at most one copy succeed.
  void SendWrite();
  void HandleWriteResponse(const Result<MetadataResponse>& response);
  void ReportProblem(std::string problem);
  void RetryAfter(TimeDelta delay, std::string problem);

  const NodeRecord& self_;
  const std::vector<SocketAddress>& monitor_addresses_;
  const FingerprintLister& list_key_fingerprints_;
  ClusterClock& scheduler_;
  Messenger& messenger_;
  MetadataStore& metadata_store_;
  Counters& counters_;
  const std::function<void(Incarnation)> on_registered_;
  Registration probe_reply_handler_;
  Registration identity_handler_;
  Timestamp probe_time_;
  int unanswered_probe_count_ = 0;
  std::set<SocketAddress> replying_monitors_;
  MetadataTransaction write_;
  uint32_t cluster_generation_ = 0;
  GenerationMarker marker_;
  int unanswered_write_count_ = 0;
  std::string problem_;
  Timestamp next_log_time_;
  Timer write_repeat_timer_;
  // Stopped while a write is under way.
  Timer probe_timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
