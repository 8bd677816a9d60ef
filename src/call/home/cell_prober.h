#pragma once

#include "call/home/home_context.h"

namespace ronde {

// How a cell treats a new call. Sent between nodes: append only.
enum class CellAdmission : uint8_t { kAccepts, kFull, kRefuses };

struct HomeProbeResponse {
  bool has_head = false;
  CellAdmission admission = CellAdmission::kRefuses;

  RONDE_SERIALIZE(has_head, admission)
};

// Asks any node of a cell whether its etcd has a call's head.
struct HomeProbe {
  static constexpr MessageType kType{"home.probe", PriorityChannel::kControl};
  using Response = HomeProbeResponse;

  CallId call_id;
  // The cell that is claiming this regional call. The receiver first aborts a claim of its own cell.
  std::optional<CellId> claimant;
  uint32_t claimant_loss_count = 0;
  // The last terms of the cells that the sender does not ask because they are lost. A copy from such a term
  // counts as a head.
  std::map<CellId, uint32_t> lost_terms;

  RONDE_SERIALIZE(call_id, claimant, claimant_loss_count, lost_terms)
};

// Returns the value of `HomeProbe::lost_terms`.
std::map<CellId, uint32_t> ListLostTerms(const CellTable& table);

struct CellProbeResult {
  CellId cell_id{};
  Result<HomeProbeResponse> response;
};

// A joining cell has calls that the directory lacks. That is harmless only in the first cell, since no other
// becomes active before it.
bool MayClaimCalls(const CellRecord& cell);
// Other nodes of such a cell may lack the setting `cell`, and so the handlers of a deployment. A node then
// handles its requests to that cell itself.
bool IsOwnJoiningCell(const CellTable& table, CellId cell_id);

// Sends and answers probes, and remembers which cells fail to answer.
class CellProber {
 public:
  explicit CellProber(const HomeContext& context);

  Task<Result<HomeProbeResponse>> ProbeCell(CellId cell_id, HomeProbe request, TimeDelta service_time);
  // Probes all `cell_ids` at once, and returns the first result for which `is_match` holds. Without one, it
  // fails if any cell has not answered.
  Task<Result<std::optional<CellProbeResult>>> SearchCells(
      std::vector<CellId> cell_ids, HomeProbe request,
      std::function<bool(const HomeProbeResponse&)> is_match);
  // Returns the one of `cell_ids` that has the head.
  Task<Result<std::optional<CellId>>> FindHead(std::vector<CellId> cell_ids, HomeProbe request);

  // Whether the cell's last probe has failed. It is then probed again in the background, with `call_id`.
  bool IsSuspected(CellId cell_id, const CallId& call_id);

 private:
  Task<Result<HomeProbeResponse>> AnswerProbe(HomeProbe request);
  CellAdmission GetAdmission() const;

  const HomeContext& context_;
  // Of the suspected cells.
  std::map<CellId, Timestamp> retry_times_;
  Registration handler_;
  TaskSet tasks_;
};

}  // namespace ronde
