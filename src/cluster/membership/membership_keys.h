#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/io/metadata_store.h"
#include "base/result.h"
#include "cluster/membership/node_record.h"

// The membership's part of the metadata store, and the arithmetic of epochs and incarnations.

namespace ronde {

inline constexpr std::string_view kMembershipPrefix = "/ronde/membership/";
inline constexpr std::string_view kNodePrefix = "/ronde/membership/nodes/";
inline constexpr std::string_view kMonitorPrefix = "/ronde/membership/monitors/";
// A decimal number, zero if absent. The operator raises it after restoring the store from a backup.
inline constexpr std::string_view kClusterGenerationKey = "/ronde/membership/generation";

// Keeps every epoch below 2^53, so that it is exact as a JSON number.
inline constexpr uint32_t kMaxGeneration = 8191;

// An epoch or incarnation is the cluster generation in the high bits and a revision in the low 40.
uint64_t CombineGenerationAndRevision(uint32_t cluster_generation, Revision revision);
uint32_t GetGeneration(Incarnation incarnation);
Revision GetRevision(Incarnation incarnation);

Result<uint32_t> ParseGeneration(std::string_view text);

std::string GetNodeKey(NodeId node_id);
std::optional<NodeId> ParseNodeKey(std::string_view key);
std::string GetMonitorKey(const SocketAddress& address);

// The key exists, with an empty value, while the registered incarnation is detached.
std::string GetDetachmentKey(NodeId node_id);
std::optional<NodeId> ParseDetachmentKey(std::string_view key);

struct DrainRecord {
  NodeIdentity node;
  DrainState state = DrainState::kNone;

  RONDE_SERIALIZE(node, state)
};

// The key outlives the incarnation. The node's next registration deletes it.
std::string GetDrainKey(NodeId node_id);
// Returns nothing for another key, or a value of an unknown version.
std::optional<DrainRecord> DecodeDrainRecord(const MetadataEntry& entry);
MetadataWrite MakeDrainWrite(const DrainRecord& record);

// The revision of the node's key completes its incarnation, so `node.identity.incarnation` is ignored.
std::string EncodeNodeRecord(NodeRecord node, uint32_t cluster_generation);
Result<NodeRecord> DecodeNodeRecord(const MetadataEntry& entry);

}  // namespace ronde
