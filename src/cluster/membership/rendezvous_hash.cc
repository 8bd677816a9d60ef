#include "cluster/membership/rendezvous_hash.h"

// Inlined, the hash of a weight's 12 bytes is a few multiplications. Each join computes several per node.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

#include "base/hash.h"
#include "base/work_estimate.h"

namespace ronde {
namespace {

constexpr std::chrono::nanoseconds kSelectionCostPerNode{9};
constexpr std::chrono::nanoseconds kRankingCostPerNode{42};

uint64_t ComputeWeight(const NodeRecord& node, uint64_t key_hash) {
  std::array<uint8_t, 12> input{};
  StoreBigEndian(input.data(), key_hash);
  StoreBigEndian(&input[8], ToInteger(node.identity.id));
  return XXH3_64bits(input.data(), input.size());
}

}  // namespace

const NodeRecord* SelectNodeByHash(std::span<const NodeRecord> nodes, std::string_view key) {
  const uint64_t key_hash = ComputeHash(AsBytes(key));
  AddEstimatedWork(kSelectionCostPerNode * nodes.size());
  const NodeRecord* selected = nullptr;
  uint64_t highest_weight = 0;
  for (const NodeRecord& node : nodes) {
    const uint64_t weight = ComputeWeight(node, key_hash);
    if (selected == nullptr || weight >= highest_weight) {
      selected = &node;
      highest_weight = weight;
    }
  }
  return selected;
}

std::vector<const NodeRecord*> RankNodesByHash(std::span<const NodeRecord> nodes, std::string_view key) {
  const uint64_t key_hash = ComputeHash(AsBytes(key));
  AddEstimatedWork(kRankingCostPerNode * nodes.size());
  std::vector<std::pair<uint64_t, const NodeRecord*>> weighted_nodes;
  weighted_nodes.reserve(nodes.size());
  for (const NodeRecord& node : nodes) weighted_nodes.emplace_back(ComputeWeight(node, key_hash), &node);
  std::ranges::sort(weighted_nodes, std::greater());
  std::vector<const NodeRecord*> ranked_nodes;
  ranked_nodes.reserve(nodes.size());
  for (const auto& [weight, node] : weighted_nodes) ranked_nodes.push_back(node);
  return ranked_nodes;
}

}  // namespace ronde
