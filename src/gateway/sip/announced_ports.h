#pragma once

#include <map>

#include "base/io/metadata_store.h"
#include "base/io/timer.h"
#include "base/lifetime.h"
#include "base/record_format.h"
#include "cluster/membership/membership.h"

namespace ronde {

struct StoredPorts {
  std::vector<uint16_t> rtp_ports;
  // For those of `rtp_ports` whose dialog has ended.
  std::map<uint16_t, WallTime> quarantine_end_times;

  RONDE_SERIALIZE(rtp_ports, quarantine_end_times)
};
using StoredPortsFormat = RecordFormat<StoredPorts, 1>;

// Each port with the end of its quarantine, unless an incarnation has listened on it since.
using PortQuarantine = std::map<uint16_t, std::optional<WallTime>>;

std::string GetStoredPortsKey(NodeId node_id);

// The RTP ports of one node to which a room may send, kept in the metadata store under the node's ID. A port
// is committed before a dialog announces it, so the list of a crashed node is complete.
class AnnouncedPorts {
 public:
  // A port whose room has not confirmed the end of its dialog is not reused for this long.
  static constexpr TimeDelta kQuarantineDuration = 24h;

  // `on_loaded` runs once the ports of earlier incarnations are known, and quarantined. `ports` outlives
  // the incarnation, because a restored metadata store lacks the latest ones.
  AnnouncedPorts(Scheduler& scheduler, MetadataStore& metadata_store, NodeIdentity self,
                 PortQuarantine& ports, std::function<void()> on_loaded);

  bool IsLoaded() const { return is_loaded_; }
  bool Contains(uint16_t rtp_port) const;
  // Call only if `IsLoaded`. Returns the number of the change.
  uint64_t AddPort(uint16_t rtp_port);
  bool IsCommitted(uint64_t change_number) const { return change_number <= committed_change_count_; }
  // A call waits for the changes so far.
  void ExpediteCommit();
  // Starts the quarantine of a port that this node no longer listens on.
  void QuarantinePort(uint16_t rtp_port);
  // Adds a port of an earlier incarnation that the metadata store may lack.
  void InheritPort(uint16_t rtp_port, WallTime end_time);
  bool IsQuarantined(uint16_t rtp_port) const;
  void RemovePort(uint16_t rtp_port);

 private:
  void ScheduleCommit();
  void ExecuteTransaction();
  void LoadPorts(const std::vector<MetadataEntry>& entries);

  Scheduler& scheduler_;
  MetadataStore& metadata_store_;
  const NodeIdentity self_;
  const std::function<void()> on_loaded_;
  PortQuarantine& ports_;
  bool is_loaded_ = false;
  // Each write is conditional on it, so one that is applied late fails.
  Revision revision_ = 0;
  uint64_t change_count_ = 0;
  uint64_t expedited_change_count_ = 0;
  uint64_t committed_change_count_ = 0;
  bool is_in_flight_ = false;
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
