#pragma once

#include <deque>

#include "call/controller/command_client.h"
#include "call/home/cell_prober.h"
#include "call/state/home_claimer.h"

namespace ronde {

// Finds the homes of calls, selects those of new calls, and claims them for the local cell.
class HomeDirectory final : public CallDirectory, public HomeClaimer {
 public:
  // `context` must outlive this object.
  explicit HomeDirectory(const HomeContext& context);

  void ResolveHome(const CallId& call_id, HomeRequest request, Callback callback) override;
  void InvalidateHome(const CallId& call_id) override;
  const CellTable& GetTable() const override { return context_.GetTable(); }
  CellLease& GetLease() override { return context_.lease; }
  Task<Status> ClaimHome(CallId call_id, Revision copy_revision, MetadataTransaction& transaction) override;
  Task<Result<bool>> ReclaimHome(CallId call_id, MetadataTransaction& transaction) override;
  void ExecuteInPartner(const CellProtection& protection, MetadataTransaction transaction,
                        MetadataStore::Callback callback) override;
  void ReportUploadAtHome(ReportUpload upload, std::function<void(Status)> callback) override;
  void ReportRestoredStopAtHome(const RecordingId& recording_id,
                                std::function<void(Status)> callback) override;

 private:
  using Home = Result<std::optional<CellId>>;
  // Requests that are equal in it share one resolution.
  using ResolutionKey = std::tuple<CallId, bool, std::string, std::string>;
  struct CachedHome {
    CellId cell_id{};
    Timestamp expiry_time;
    uint32_t loss_count = 0;  // A cell that has returned from a loss has none of its earlier calls.
  };

  std::optional<CellId> FindCachedHome(const CallId& call_id) const;
  void CacheHome(const CallId& call_id, CellId cell_id);
  // Returns the cells of `region`, or all if it is empty, that may have a head, in the order in which they
  // get the call.
  std::vector<CellId> RankCells(const CallId& call_id, std::string_view region) const;

  Task<Home> FindOrCreateHome(CallId call_id, HomeRequest request);
  Task<Home> FindHome(CallId call_id);
  Task<Home> ReadClaim(CallId call_id);
  // Returns the result of `request`, which needs the directory. If that is slow or fails, it asks the cells.
  Task<Home> AskCellsIfSlow(CallId call_id, Task<Home> request);
  // Returns the best answer of the cells of `region`: one with the head, one with room, or one that is full.
  Task<std::optional<CellProbeResult>> SelectCell(CallId call_id, std::string region);
  void ExecuteAtHome(const CallId& call_id, const CommandRequest::Action& action,
                     const std::function<void(Status)>& callback);
  // Has `cell_id` commit `action`, or name the call's home.
  Task<Home> SendCommand(CellId cell_id, CallId call_id, CommandRequest::Action action);
  Task<Result<CellId>> ExecuteLocally(CallId call_id, CommandRequest::Action action);

  const HomeContext& context_;
  const ControllerContext controller_context_;
  CellProber prober_;
  std::map<CallId, CachedHome> cache_;
  std::deque<std::pair<Timestamp, CallId>> expiry_queue_;
  std::map<ResolutionKey, std::vector<Callback>> resolutions_;
  Registration command_handler_;
  Registration partner_handler_;
  TaskSet tasks_;
  CallbackGuard guard_;
};

}  // namespace ronde
