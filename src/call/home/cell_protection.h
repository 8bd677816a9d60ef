#pragma once

#include "call/home/cell_clocks.h"
#include "call/home/home_context.h"
#include "call/state/call_copy.h"
#include "call/state/home_claimer.h"
#include "recording/catalog/recording_context.h"

// The two sides of a cell's protection. Each runs on one node of its cell, and two at once are harmless. See
// docs/develop/cell-takeover.md and models/takeover.pml.
namespace ronde {

// Returns the cell that should protect `cell`: the next one of its region that is active and not lost.
std::optional<CellId> SelectPartner(const std::vector<CellRecord>& cells, const CellRecord& cell);

// Asks whether a node serves its cell's calls. With a `term`, also whether it obeys that term's lease.
struct TermProbe {
  static constexpr MessageType kType{"home.term_probe", PriorityChannel::kControl};
  using Response = std::monostate;

  std::optional<uint32_t> term;

  RONDE_SERIALIZE(term)
};

// Has the controller of each call whose key is in `entries` complete its takeover and its copy.
Task<Status> SecureCalls(const HomeContext& context, std::string_view prefix,
                         const std::vector<MetadataEntry>& entries);

// The side of the protected cell. It copies all calls when a term begins, and discards them after a takeover.
class ProtectedCell {
 public:
  // The references must outlive this object.
  ProtectedCell(const HomeContext& context, HomeClaimer& home, RecordingContext& recordings);

 private:
  Task<bool> RunSteps();
  Task<Status> RunStep(CellProtection protection);
  Task<Status> ConfirmTerm(uint32_t term);
  Task<Status> CopyCalls(CellProtection protection);
  Task<Status> DiscardCalls(CellProtection protection);
  Task<Status> CloseMeter(std::string key, MetadataCondition table_condition, WallTime takeover_time);
  Task<Status> DiscardCall(CallId call_id, MetadataCondition table_condition, WallTime takeover_time);

  const HomeContext& context_;
  HomeClaimer& home_;
  RecordingContext& recordings_;
  const Registration handler_;
  const Task<bool> steps_;
};

// The side of the partner. It begins terms, fences a silent cell, and takes its calls over.
class PartnerCell {
 public:
  // `context` must outlive this object.
  explicit PartnerCell(const HomeContext& context);

 private:
  Task<bool> RunSteps();
  Task<Status> RunStep(CellRecord cell);
  Task<Status> BeginTerm(CellRecord cell);
  // Returns the term's verdict, or an empty text if this node has to stop watching first.
  Task<Result<std::string>> WatchLease(CellRecord cell);
  Task<Status> DeclareLoss(CellRecord cell);
  Task<Status> TakeOverCalls(CellRecord cell);
  Task<Status> DeleteObsoleteCopies();
  Task<Status> DeleteObsoleteTakeovers();
  bool IsResponsible() const;

  const HomeContext& context_;
  std::set<CellId> busy_cell_ids_;
  // See `CellProtection::renewal_time`.
  std::map<CellId, WallTime> renewal_times_;
  CellClocks clocks_{context_};
  TaskSet tasks_;
  const Task<bool> steps_;
};

}  // namespace ronde
