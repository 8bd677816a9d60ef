#pragma once

// The cells of a deployment. See docs/develop/cells.md.

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/auth/token_cutoff.h"
#include "base/clock_offset.h"
#include "base/identifiers.h"
#include "base/io/socket_address.h"
#include "base/lifetime.h"
#include "base/units.h"

namespace ronde {

// The position of a cell in the table. Rows are never deleted or reordered.
enum class CellId : uint16_t {};

// Stored values: append only.
enum class CellState : uint8_t {
  kJoining,  // The directory may lack calls that the cell had before.
  kActive,
  kDraining,  // It serves its calls, and takes no new one.
  kRetired,   // It has no call, and no other cell contacts it. This state is final.
};

std::string_view GetName(CellState state);

// Whether another cell can take a cell's calls over. See docs/develop/cell-takeover.md. Stored values, in the
// order in which a term passes through them.
enum class ProtectionState : uint8_t {
  kCopying,    // Its nodes begin to obey the partner's lease, and to copy the calls.
  kProtected,  // The partner has every confirmed change.
  kLost,       // The partner has fenced it, and is taking its calls over.
  kMoved,      // The partner has them all. The cell serves nothing until it has discarded them.
  kNone,
};

std::string_view GetName(ProtectionState state);

struct CellProtection {
  ProtectionState state = ProtectionState::kNone;
  CellId partner{};
  // Increases each time that the state becomes kCopying.
  uint32_t term = 0;
  // How often the cell has returned from kMoved.
  uint32_t loss_count = 0;
  // The cluster generations of the two cells. A restore of either ends the term.
  uint32_t generation = 0;
  uint32_t partner_generation = 0;
  WallTime takeover_time;  // On the partner's clock, like `renewal_time`.
  // With `takeover_time`: the cell renewed its lease after this time, unless no watcher remembers a renewal.
  std::optional<WallTime> renewal_time;
  // The partner's clock is its local one. Measured when the term began, and again before the loss.
  std::optional<ClockOffset> clock_offset;

  ClockOffset GetClockOffset() const { return clock_offset.value_or(ClockOffset()); }
  WallTime GetTakeoverTimeInLostCell() const { return GetClockOffset().ToRemoteTime(takeover_time); }
  bool HasPartner() const {
    return state == ProtectionState::kCopying || state == ProtectionState::kProtected;
  }
  bool IsLost() const { return state == ProtectionState::kLost || state == ProtectionState::kMoved; }
  bool IsLaterThan(const CellProtection& other) const {
    return std::pair(term, state) > std::pair(other.term, other.state);
  }
  bool operator==(const CellProtection&) const = default;
  RONDE_SERIALIZE(state, partner, term, loss_count, generation, partner_generation, takeover_time,
                  renewal_time, clock_offset)
};

struct CellRecord {
  CellId id{};
  std::string name;
  std::string region;
  // Inclusive. The ranges of two cells are disjoint, so a node ID names its cell.
  NodeId first_node_id{};
  NodeId last_node_id{};
  std::vector<SocketAddress> monitor_addresses;
  // Origins of some of its nodes, or of a load balancer, to which clients measure their round trips.
  std::vector<std::string> public_urls;
  CellState state = CellState::kJoining;
  CellProtection protection;
  // Only in the first row: the directory's revision at its last rebuild, or at the last restore of a cell.
  // Short PINs with a lower revision are suspended.
  int64_t rebuild_revision = 0;
  // Only in the first row: that of the last restore of any cell.
  std::optional<TokenCutoff> token_cutoff;
  // The cluster generation of this cell's last restore that the first row includes. See `PublishRestore`.
  uint32_t published_generation = 0;

  bool HasNode(NodeId node_id) const { return first_node_id <= node_id && node_id <= last_node_id; }
  bool operator==(const CellRecord&) const = default;
  RONDE_SERIALIZE(id, name, region, first_node_id, last_node_id, monitor_addresses, public_urls, state,
                  protection, rebuild_revision, token_cutoff, published_generation)
};

// Whether `cell_id` is the partner of a cell whose calls have not all moved yet.
bool IsTakingOver(const std::vector<CellRecord>& cells, CellId cell_id);

// Accepts 1 to 32 characters from [a-z0-9-] as the name of a cell or a region.
Status ValidateCellName(std::string_view name);

// A node's cache of the table. It has one row per cell, and none per node.
class CellTable {
 public:
  // A cluster that is not part of a deployment: one active cell without a name, which has all node IDs.
  CellTable();
  CellTable(std::vector<CellRecord> cells, CellId self);

  // True if the cell has a directory, even if it is the only one so far.
  bool IsMultiCell() const { return !GetSelf().name.empty(); }
  // References and pointers are valid until the next change.
  const CellRecord& GetSelf() const { return cells_.at(ToInteger(self_)); }
  // Indexed by ID, retired cells included.
  const std::vector<CellRecord>& GetCells() const { return cells_; }
  // These return null for a cell that this node has not learned of yet.
  const CellRecord* FindCell(CellId cell_id) const;
  const CellRecord* FindCell(std::string_view name) const;
  const CellRecord* FindCellOfNode(NodeId node_id) const;
  // Returns the cell that has the calls of `cell_id`: another one while that is lost.
  CellId FindSuccessor(CellId cell_id) const;
  // Returns the other cells that are not retired. A nonempty `region` selects those in it.
  std::vector<CellId> ListOtherCells(std::string_view region = {}) const;

  // Observers run after each change. The registration may outlive this object.
  Registration AddObserver(std::function<void()> on_changed);
  void SetCells(std::vector<CellRecord> cells, CellId self);

 private:
  using ObserverMap = std::map<uint64_t, std::function<void()>>;

  std::vector<CellRecord> cells_;
  CellId self_{};
  const std::shared_ptr<ObserverMap> observers_ = std::make_shared<ObserverMap>();
  uint64_t next_observer_id_ = 0;
};

}  // namespace ronde
