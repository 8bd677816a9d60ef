#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "cluster/membership/node_record.h"

namespace ronde {

// Highest-random-weight hashing over node IDs: removing a node moves only the keys that it had, and a
// restarted node gets the same keys again. The results point into `nodes`.

// Returns null if `nodes` is empty.
const NodeRecord* SelectNodeByHash(std::span<const NodeRecord> nodes, std::string_view key);

// Returns all nodes, starting with the one that `SelectNodeByHash` selects.
std::vector<const NodeRecord*> RankNodesByHash(std::span<const NodeRecord> nodes, std::string_view key);

}  // namespace ronde
