#include "cluster/membership/generation_marker.h"

#include "base/io/await_transaction.h"
#include "base/record_format.h"
#include "cluster/membership/generation_fence.h"
#include "cluster/membership/known_node.h"
#include "cluster/membership/membership_keys.h"

namespace ronde {
namespace {

using MarkerFormat = RecordFormat<RestoreRecord, 1>;

// The indexes of `ListGenerationMarkerReads`.
enum ReadIndex : uint8_t {
  kMarkerRead,
  kKnownNodesRead,
  kGenerationRead,
  kNodesRead,
  kDrainsRead,
  kLegacyRecordingsRead,
  kLegacySettingsRead
};

// Bounds the response of a large cluster.
constexpr int kMaxSampledKeyCount = 32;

// Returns whether a node of release 0.1.0 or 0.2.0, which stored no marker, has run in `cluster_generation`.
// 0.1.0 stored no known nodes either. It leaves the keys of nodes that were drained or not yet revoked, and
// keys of calls that no later release writes.
bool HasGenerationBegun(uint32_t cluster_generation, const MetadataResponse& response) {
  const auto has_entry = [&](ReadIndex index, const auto& predicate) {
    return std::ranges::any_of(response.reads.at(index), predicate);
  };
  const auto is_current = [&](const NodeIdentity& node) {
    return GetGeneration(node.incarnation) == cluster_generation;
  };
  const auto is_current_known_node = [&](const MetadataEntry& entry) {
    const Result<KnownNode> node = DecodeKnownNode(entry);
    return node && is_current(node->record.identity);
  };
  const auto is_current_node = [&](const MetadataEntry& entry) {
    const Result<NodeRecord> node = DecodeNodeRecord(entry);
    return node && is_current(node->identity);
  };
  const auto is_current_drain = [&](const MetadataEntry& entry) {
    const std::optional<DrainRecord> drain = DecodeDrainRecord(entry);
    return drain && is_current(drain->node);
  };
  const auto follows_generation_key = [&](const MetadataEntry& entry) {
    return has_entry(kGenerationRead,
                     [&](const MetadataEntry& key) { return entry.revision > key.revision; });
  };
  return has_entry(kKnownNodesRead, is_current_known_node) || has_entry(kNodesRead, is_current_node) ||
         has_entry(kDrainsRead, is_current_drain) ||
         has_entry(kLegacyRecordingsRead, follows_generation_key) ||
         has_entry(kLegacySettingsRead, follows_generation_key);
}

}  // namespace

std::vector<MetadataRange> ListGenerationMarkerReads(uint32_t cluster_generation) {
  std::string drain_prefix = GetDrainKey(NodeId{0});
  drain_prefix.pop_back();
  return {{GenerationFence::GetMarkerKey(cluster_generation)},
          {std::string(kKnownNodePrefix), true},
          {std::string(kClusterGenerationKey)},
          {std::string(kNodePrefix), true, "", kMaxSampledKeyCount},
          {drain_prefix, true},
          {"active-recordings/", true},
          {"call-settings/", true, "", kMaxSampledKeyCount}};
}

Result<GenerationMarker> PrepareGenerationMarker(uint32_t cluster_generation,
                                                 const MetadataResponse& response,
                                                 const RestoreRecord& new_restore) {
  const std::string key = GenerationFence::GetMarkerKey(cluster_generation);
  if (!response.reads.at(kMarkerRead).empty()) {
    const MetadataEntry& entry = response.reads[kMarkerRead].front();
    if (entry.value.empty()) return GenerationMarker{.condition = {key, entry.revision}};
    Result<RestoreRecord> restore = MarkerFormat::Decode(entry.value, key);
    if (!restore) return restore.GetError();
    restore->revision = entry.revision;
    return GenerationMarker{*std::move(restore), {key, entry.revision}};
  }
  if (HasGenerationBegun(cluster_generation, response))
    return GenerationMarker{std::nullopt, {key}, MetadataWrite{key, ""}};
  return GenerationMarker{new_restore, {key}, MetadataWrite{key, MarkerFormat::Encode(new_restore)}};
}

Task<Result<std::vector<WallTime>>> ReadRestoreTimes(MetadataStore& store) {
  std::string prefix = GenerationFence::GetMarkerKey(0);
  prefix.resize(prefix.rfind('/') + 1);
  const Result<std::vector<MetadataEntry>> markers = co_await ReadPrefix(store, prefix);
  if (!markers) co_return markers.GetError();
  std::vector<WallTime> times;
  for (const MetadataEntry& entry : *markers) {
    if (entry.value.empty()) continue;
    const Result<RestoreRecord> restore = MarkerFormat::Decode(entry.value, entry.key);
    if (!restore) co_return restore.GetError();
    times.push_back(restore->time);
  }
  std::ranges::sort(times);
  co_return times;
}

}  // namespace ronde
