#include "cluster/membership/known_node.h"

#include "base/record_format.h"
#include "cluster/membership/membership_keys.h"

namespace ronde {
namespace {

using KnownNodeFormat = RecordFormat<KnownNode, 1>;

}  // namespace

std::string GetKnownNodeKey(NodeId node_id) {
  return fmt::format("{}{}", kKnownNodePrefix, ToInteger(node_id));
}

MetadataWrite MakeKnownNodeWrite(const KnownNode& node) {
  return {GetKnownNodeKey(node.record.identity.id), KnownNodeFormat::Encode(node)};
}

Result<KnownNode> DecodeKnownNode(const MetadataEntry& entry) {
  Result<KnownNode> node = KnownNodeFormat::Decode(entry.value, entry.key);
  if (!node) return node;
  Incarnation& incarnation = node->record.identity.incarnation;
  if (GetRevision(incarnation) == 0)
    incarnation = Incarnation{CombineGenerationAndRevision(GetGeneration(incarnation), entry.revision)};
  return node;
}

}  // namespace ronde
