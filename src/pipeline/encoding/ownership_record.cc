#include "pipeline/encoding/ownership_record.h"

#include <fmt/format.h>

#include "base/serialization.h"
#include "cluster/membership/membership_keys.h"

namespace ronde {
namespace {

constexpr uint8_t kFormatVersion = 1;

struct OwnershipValue {
  uint8_t version = kFormatVersion;
  NodeIdentity owner;

  RONDE_SERIALIZE(version, owner)
};

}  // namespace

std::string RenditionId::GetOwnershipKey() const {
  return fmt::format("{}{}/{}", kOwnershipPrefix, call_id, key.ToString());
}

std::string EncodeOwner(const NodeIdentity& owner) {
  return std::string(AsText(Serialize(OwnershipValue{.owner = owner})));
}

Result<Ownership> DecodeOwnership(const MetadataEntry& entry) {
  const Result<OwnershipValue> value = Deserialize<OwnershipValue>(AsBytes(entry.value));
  if (!value || value->version != kFormatVersion) {
    return Error{ErrorCode::kDataCorrupted,
                 fmt::format("key={} is not an ownership record of version={}", entry.key, kFormatVersion)};
  }
  return Ownership{value->owner, Epoch{CombineGenerationAndRevision(GetGeneration(value->owner.incarnation),
                                                                    entry.revision)}};
}

}  // namespace ronde
