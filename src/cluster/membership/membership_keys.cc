#include "cluster/membership/membership_keys.h"

#include <fmt/format.h>

#include <boost/algorithm/string/trim.hpp>
#include <charconv>

#include "base/record_format.h"

namespace ronde {
namespace {

constexpr std::string_view kDrainPrefix = "/ronde/membership/drains/";
constexpr std::string_view kDetachmentPrefix = "/ronde/membership/detached/";
constexpr int kRevisionBitCount = 40;

using NodeFormat =
    RecordFormat<NodeRecord, 3,
                 FixedLayout<Fields<NodeRecord, 5>, Fields<NodeIdentity, 2>, Fields<SocketAddress, 2>>>;
using DrainFormat =
    RecordFormat<DrainRecord, 2, FixedLayout<Fields<DrainRecord, 2>, Fields<NodeIdentity, 2>>>;

std::optional<uint32_t> ParseDecimal(std::string_view text) {
  uint32_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

std::optional<NodeId> ParseNodeId(std::string_view prefix, std::string_view key) {
  if (!key.starts_with(prefix)) return std::nullopt;
  const std::optional<uint32_t> id = ParseDecimal(key.substr(prefix.size()));
  return id ? std::optional(NodeId{*id}) : std::nullopt;
}

}  // namespace

uint64_t CombineGenerationAndRevision(uint32_t cluster_generation, Revision revision) {
  return (uint64_t{cluster_generation} << kRevisionBitCount) + static_cast<uint64_t>(revision);
}

uint32_t GetGeneration(Incarnation incarnation) {
  return static_cast<uint32_t>(ToInteger(incarnation) >> kRevisionBitCount);
}

Revision GetRevision(Incarnation incarnation) {
  return static_cast<Revision>(ToInteger(incarnation) % (uint64_t{1} << kRevisionBitCount));
}

Result<uint32_t> ParseGeneration(std::string_view text) {
  const std::optional<uint32_t> cluster_generation = ParseDecimal(boost::trim_copy(std::string(text)));
  if (cluster_generation && *cluster_generation <= kMaxGeneration) return *cluster_generation;
  return Error{ErrorCode::kDataCorrupted,
               fmt::format("key={} has value={:?}; expected an integer from 0 to {}", kClusterGenerationKey,
                           text, kMaxGeneration)};
}

std::string GetNodeKey(NodeId node_id) { return fmt::format("{}{}", kNodePrefix, ToInteger(node_id)); }

std::optional<NodeId> ParseNodeKey(std::string_view key) { return ParseNodeId(kNodePrefix, key); }

std::string GetDetachmentKey(NodeId node_id) {
  return fmt::format("{}{}", kDetachmentPrefix, ToInteger(node_id));
}

std::optional<NodeId> ParseDetachmentKey(std::string_view key) { return ParseNodeId(kDetachmentPrefix, key); }

std::string GetMonitorKey(const SocketAddress& address) {
  return std::string(kMonitorPrefix) + address.ToString();
}

std::string GetDrainKey(NodeId node_id) { return fmt::format("{}{}", kDrainPrefix, ToInteger(node_id)); }

std::optional<DrainRecord> DecodeDrainRecord(const MetadataEntry& entry) {
  if (!entry.key.starts_with(kDrainPrefix)) return std::nullopt;
  const Result<DrainRecord> record = DrainFormat::Decode(entry.value, entry.key);
  return record ? std::optional(*record) : std::nullopt;
}

MetadataWrite MakeDrainWrite(const DrainRecord& record) {
  return {GetDrainKey(record.node.id), DrainFormat::Encode(record)};
}

std::string EncodeNodeRecord(NodeRecord node, uint32_t cluster_generation) {
  node.identity.incarnation = Incarnation{CombineGenerationAndRevision(cluster_generation, 0)};
  return NodeFormat::Encode(node);
}

Result<NodeRecord> DecodeNodeRecord(const MetadataEntry& entry) {
  Result<NodeRecord> node = NodeFormat::Decode(entry.value, entry.key);
  if (!node) return node;
  if (ParseNodeKey(entry.key) != node->identity.id) {
    return Error{ErrorCode::kDataCorrupted, fmt::format("key={:?} holds the record of node_id={}", entry.key,
                                                        ToInteger(node->identity.id))};
  }
  node->identity.incarnation =
      Incarnation{CombineGenerationAndRevision(GetGeneration(node->identity.incarnation), entry.revision)};
  return node;
}

}  // namespace ronde
