#include "cluster/membership/generation_marker.h"

#include "base/io/await_transaction.h"
#include "base/record_format.h"
#include "cluster/membership/generation_fence.h"
#include "cluster/membership/known_node.h"
#include "cluster/membership/membership_keys.h"

namespace ronde {
namespace {

using MarkerFormat = RecordFormat<RestoreRecord, 1>;

}  // namespace

std::vector<MetadataRange> ListGenerationMarkerReads(uint32_t cluster_generation) {
  return {{GenerationFence::GetMarkerKey(cluster_generation)}, {std::string(kKnownNodePrefix), true}};
}

Result<GenerationMarker> PrepareGenerationMarker(uint32_t cluster_generation,
                                                 const MetadataResponse& response,
                                                 const RestoreRecord& new_restore) {
  const std::string key = GenerationFence::GetMarkerKey(cluster_generation);
  if (!response.reads.at(0).empty()) {
    const MetadataEntry& entry = response.reads[0].front();
    if (entry.value.empty()) return GenerationMarker{.condition = {key, entry.revision}};
    Result<RestoreRecord> restore = MarkerFormat::Decode(entry.value, key);
    if (!restore) return restore.GetError();
    restore->revision = entry.revision;
    return GenerationMarker{*std::move(restore), {key, entry.revision}};
  }
  // Release 0.2.0 stored no marker.
  const bool has_begun = std::ranges::any_of(response.reads.at(1), [&](const MetadataEntry& entry) {
    const Result<KnownNode> node = DecodeKnownNode(entry);
    return node && GetGeneration(node->record.identity.incarnation) == cluster_generation;
  });
  if (has_begun) return GenerationMarker{std::nullopt, {key}, MetadataWrite{key, ""}};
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
