#pragma once

#include <map>

#include "base/io/metadata_store.h"
#include "cluster/cells/cell_lease_protocol.h"
#include "cluster/cells/lease_voter.h"
#include "cluster/cells/term_release_request.h"

namespace ronde {

// In each monitor: grants leases to the nodes of the cells whose partner this cell is. Each grant follows a
// recent write of that cell's lease key, so the key's revision tells any node when all leases have ended.
class LeaseGrantor {
 public:
  // The references must outlive this object. `messenger` is the monitor's.
  LeaseGrantor(Scheduler& scheduler, Messenger& messenger, MetadataStore& cell_store);

 private:
  using Responder = Messenger::ResponseCallback<CellLeaseRenewal>;
  struct Lease {
    uint32_t term = 0;
    Timestamp write_time = Timestamp::min();  // When the last successful write was sent.
    Timestamp attempt_time = Timestamp::min();
  };

  Lease& GetLease(const CellLeaseRenewal& renewal) { return leases_[{renewal.cell, renewal.is_short}]; }
  void HandleRenewal(const CellLeaseRenewal& renewal, Responder responder);
  void WriteLeaseKey(const CellLeaseRenewal& renewal, Responder responder);
  Task<Status> ReleaseTerm(TermReleaseRequest request);

  Scheduler& scheduler_;
  MetadataStore& cell_store_;
  // By cell and `CellLeaseRenewal::is_short`.
  std::map<std::pair<CellId, bool>, Lease> leases_;
  LeaseVoter voter_;
  Registration handler_;
  Registration release_handler_;
  TaskSet tasks_;
  CallbackGuard guard_;
};

}  // namespace ronde
