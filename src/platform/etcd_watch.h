#pragma once

#include <map>

#include "base/io/timer.h"
#include "platform/etcd_store.h"

namespace ronde {

// One watch of an EtcdStore: a snapshot, and then a stream from its revision. An idle stream looks the same
// as a stalled one, so linearizable reads on the stream's member check that both make progress.
class EtcdWatch {
 public:
  EtcdWatch(EtcdStore& store, std::string prefix, std::function<void(const MetadataChanges&)> callback);

  void HandleIdleChange();

 private:
  // The stream of the whole keyspace has every revision, so it can resume and needs no list of keys.
  bool IsWholeKeyspace() const { return prefix_.empty(); }
  // Lengthens the timeouts and intervals while all members are slow.
  TimeDelta GetExtraDelay() const;
  void Connect();
  void ReadPage();
  void HandlePage(Result<MetadataResponse> response);
  void OpenStream();
  void HandleMessage(std::string_view message);
  // The callback may destroy this watch.
  void DeliverChanges(const MetadataChanges& changes);
  void StartProbes();
  void ProbeMember();
  void HandleProbeResponse(Revision start_revision, bool has_listing,
                           const Result<MetadataResponse>& response);
  void Restart(std::string_view reason, bool can_resume);

  EtcdStore& store_;
  const std::string prefix_;
  const std::function<void(const MetadataChanges&)> callback_;
  size_t member_index_ = 0;
  MetadataChanges snapshot_;  // The pages so far.
  Revision revision_ = 0;     // Of the last delivery; zero if the next one must be a snapshot.
  Revision stalled_revision_ = 0;
  std::map<std::string, Revision> key_revisions_;
  Timestamp last_probe_time_ = Timestamp::min();
  Timestamp next_listing_time_;
  bool is_probe_pending_ = false;
  int restart_count_ = 0;  // Since the last answered probe.
  Registration stream_;
  Timer connect_timer_;
  Timer probe_timer_;
  Timer stall_timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
