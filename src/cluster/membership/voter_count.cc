#include "cluster/membership/voter_count.h"

#include "base/record_format.h"

namespace ronde {

using VoterCountFormat = RecordFormat<VoterCount, 1>;

std::string GetVoterCountKey(uint32_t cluster_generation) {
  return "/ronde/membership/voter-counts/" + std::to_string(cluster_generation);
}

std::string EncodeVoterCount(const VoterCount& count) { return VoterCountFormat::Encode(count); }

Result<VoterCount> DecodeVoterCount(const MetadataEntry& entry) {
  return VoterCountFormat::Decode(entry.value, entry.key);
}

}  // namespace ronde
