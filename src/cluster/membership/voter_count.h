#pragma once

#include "base/io/metadata_store.h"
#include "base/serializable.h"

namespace ronde {

// Each generation has its own key, because a watch does not report what a restore has changed.
std::string GetVoterCountKey(uint32_t cluster_generation);

// The committed lower bound of the cluster size, of which a lease without the monitors needs a majority. It
// is a part of each view. See docs/develop/membership.md and models/voter_count.pml.
struct VoterCount {
  uint32_t required = 0;   // No node with this record in its view uses a smaller size.
  uint32_t confirmed = 0;  // No registered node uses a smaller size, whatever its view.
  uint8_t sequence = 0;    // Of the write, modulo 256. Heartbeats acknowledge it.

  RONDE_SERIALIZE(required, confirmed, sequence)
};

std::string EncodeVoterCount(const VoterCount& count);
Result<VoterCount> DecodeVoterCount(const MetadataEntry& entry);

}  // namespace ronde
