#pragma once

#include "base/io/metadata_store.h"
#include "base/units.h"
#include "cluster/membership/node_record.h"

namespace ronde {

// Outside the watched prefix: only listings read it.
inline constexpr std::string_view kKnownNodePrefix = "/ronde/known-nodes/";

// How an incarnation has left the cluster. Stored values: append only.
enum class NodeExit : uint8_t {
  kNone,  // It is registered, or has failed.
  kStopped,
  kDrained,
  kDecommissioned,
};

// The last incarnation of a node. It is written with the registration and with a deregistration, and stays
// until an operator deletes it.
struct KnownNode {
  NodeRecord record;
  NodeExit exit = NodeExit::kNone;
  RONDE_SERIALIZE(record, exit)
};

std::string GetKnownNodeKey(NodeId node_id);
// In a registration, the incarnation has only its generation, and the key's revision completes it.
MetadataWrite MakeKnownNodeWrite(const KnownNode& node);
Result<KnownNode> DecodeKnownNode(const MetadataEntry& entry);

}  // namespace ronde
