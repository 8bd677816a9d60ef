#pragma once

#include "call/controller/call_observer.h"
#include "gateway/webhook/event_owner.h"
#include "gateway/webhook/queue_log.h"

namespace ronde {

// What an incarnation leaves to the process's next one. A restore of the metadata store revokes all nodes at
// once, so no successor has taken the calls over.
struct WebhookHandoff {
  std::optional<uint32_t> cluster_generation;
  std::map<CallId, CallEventState> states;
  std::map<CallId, BacklogRecords> backlogs;
};

// One node's part in webhooks: it owns the events of the calls that it controls, and holds copies for others.
class WebhookService : public CallObserver {
 public:
  // The references must outlive this object.
  WebhookService(const ControllerContext& context, RecordingService& recording_service,
                 WebhookTransport& transport, std::string secret, WebhookHandoff* handoff = nullptr);
  ~WebhookService() override;

  // The controllers need this object first. `store` is used only by timers.
  void SetSettingsStore(SettingsStore& store) { context_.settings_store = &store; }

  void HandleReport(const EdgeReport& report, const CallSettings& settings) override;
  void HandleSettings(const CallId& call_id, const CallSettings& settings) override;
  void HandleRecordingChange(const CallId& call_id) override;
  void HandleSaveFault(const RecordingId& recording_id, std::optional<SaveFault> fault) override;
  void HandleUpload(const RecordingId& recording_id, const UploadedCopy& copy,
                    std::function<void(Status)> callback) override;

  size_t GetPendingEventCount() const { return context_.pending_event_count; }

 private:
  // An EventCopyNotice that is due at `time`.
  struct Notice {
    NodeIdentity owner;
    Timestamp time;
    std::vector<Departure> departures;  // Until an owner has acknowledged the notice.
  };
  struct Copy {
    CallEventState state;
    Notice notice;
    EventPageAssembler pages;
  };

  Status CheckOwner(const CallId& call_id, const NodeIdentity& node) const;
  Status CheckHolder(const CallId& call_id, const std::optional<NodeIdentity>& holder) const;
  // Returns null if another node owns the call.
  EventOwner* GetOwner(const CallId& call_id);
  Result<std::optional<CallEventState>> FetchCopy(const NodeIdentity& sender,
                                                  const FetchEventsRequest& request);
  Status RemoveRecoveredCopy(const NodeIdentity& sender, const RemoveRecoveredEventsRequest& request);
  Status StoreCopy(const NodeIdentity& sender, StoreEventsRequest request);
  Status UpdateCopy(const NodeIdentity& sender, UpdateEventsRequest request);
  Result<std::optional<BacklogRecord>> FetchBacklog(const NodeIdentity& sender,
                                                    const FetchBacklogRequest& request) const;
  Result<uint64_t> StoreBacklog(const NodeIdentity& sender, StoreBacklogRequest request);
  // Call once the owner's log has ended its replay, and this node or the backups have the result.
  void ReleaseBacklogs(const CallId& call_id, const std::set<WallTime>& replayed_ids);
  void HandleMembershipChange();
  Notice* FindNotice(const CallId& call_id, bool is_recovered);
  void SendDueNotice(const CallId& call_id, Notice& notice, bool is_recovered);
  // True while the disk may have a copy that is not read yet, unless that is overdue.
  bool IsLoading() const;
  void AdoptHandoff();
  void FinishLoading();
  void WriteQueues();
  void RunTick();

  WebhookContext context_;
  WebhookHandoff* const handoff_;  // May be null.
  std::map<CallId, EventOwner> owners_;
  std::map<CallId, Copy> copies_;
  // Includes those of this node's owners. Each other call has an entry in `copies_`, for its notices.
  std::map<CallId, BacklogRecords> backlogs_;
  std::map<CallId, Notice> recovery_notices_;  // Of the recovered states in `queue_log_`.
  // Where the last tick ran out of requests, so that every call gets its turn.
  CallId last_served_call_id_;
  std::optional<QueueLog> queue_log_;  // Absent without `context.disk`.
  Timestamp load_deadline_ = Timestamp::min();
  Timestamp takeover_time_ = Timestamp::min();
  Timestamp next_write_time_;
  Timer tick_timer_;
  std::vector<Registration> registrations_;
  CallbackGuard guard_;
};

}  // namespace ronde
