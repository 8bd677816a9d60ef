#pragma once

#include "base/io/backoff.h"
#include "call/controller/settings_store.h"
#include "gateway/webhook/event_pages.h"
#include "gateway/webhook/report_backlog.h"
#include "gateway/webhook/webhook_messages.h"
#include "gateway/webhook/webhook_sender.h"
#include "recording/service/recording_service.h"

namespace ronde {

// What the event owners of one node share. It outlives them.
struct WebhookContext : ControllerContext {
  RecordingService& recording_service;
  WebhookSender sender;
  SettingsStore* settings_store = nullptr;
  size_t pending_event_count = 0;  // Of all calls, as of the last tick.
  size_t call_count = 0;
};

// The events of one call, on the node of its controller:
//
//   1. It fetches the newest copy from the next nodes in the rendezvous order. All of them must answer.
//      Meanwhile it copies its ReportBacklog to those that have. It then replays its predecessors' backlogs
//      and its own.
//   2. It copies each change to the next two. An event is committed once both have it.
//   3. It sends committed events, one request at a time, until the receiver acknowledges them.
//   4. It deletes the copies when nothing is left.
//
// A state from the disk of a restarted node is never continued, since it may be outdated. Unless its log was
// continued or delivered, its events and the ends of its stays are appended between two sessions. The node
// keeps it until those are delivered.
class EventOwner {
 public:
  // `local_copy` is this node's.
  EventOwner(WebhookContext& context, CallId call_id, std::optional<CallEventState> local_copy);

  void HandleReport(const EdgeReport& report, const CallSettings& settings);
  void HandleRecordingChange();
  void HandleSaveFault(const RecordingId& recording_id, std::optional<SaveFault> fault);
  // See CallObserver.
  void HandleUpload(const RecordingId& recording_id, const UploadedCopy& copy,
                    std::function<void(Status)> callback);
  void AddCopyHolder(NodeId node_id, bool is_recovered);
  void HandleMembershipChange();
  // Starts whatever is due. Returns false once this object may be destroyed.
  bool Advance();

  size_t CountPendingEvents() const { return log_ ? log_->GetState().pending_events.size() : 0; }
  // Null until the fetch has found a copy or has ended.
  const CallEventState* FindState() const;
  // Returns the departures that a successor cannot fetch from another node.
  std::vector<Departure> GetUnappliedDepartures() const;

 private:
  struct RecoveredCopy {
    std::optional<CallEventState> state;  // Until it is appended, or found obsolete.
    RemoveRecoveredEventsRequest removal;
    uint64_t end_sequence = 0;  // `removal` is due once the events before it are delivered.
  };

  struct Peer {
    Incarnation incarnation{};
    bool is_backup = false;
    bool is_fetched = false;
    bool drops_log_id = false;  // It runs release 0.2.0.
    bool may_hold_copy = false;
    bool may_hold_recovered_copy = false;
    std::optional<RecoveredCopy> recovered_copy;
    bool is_awaited = false;
    // It has acknowledged the last request that stored a state.
    bool can_update = false;
    Timestamp next_request_time;
    Timestamp next_whole_copy_time;
    EventPageAssembler fetched_pages;
    std::set<WallTime> unfetched_backlog_ids;
    BacklogRecord::Version backlog_version;  // Of its copy of `backlog_`.
    // Of the state that it has acknowledged.
    std::optional<std::pair<uint64_t, uint64_t>> version;
    uint64_t end_sequence = 0;
    uint64_t final_sequence = 0;
  };

  struct PendingUpload {
    UploadedCopy copy;
    std::function<void(Status)> callback;
    std::optional<uint64_t> end_sequence;  // Once its event is in the log.
  };

  // Returns the sequence number before which the backups have every event, with its final text.
  uint64_t GetCommittedSequence() const;
  void AnnounceUploads();
  Peer& GetPeer(const NodeRecord& node);
  template <typename Request, typename Callback>
  void CallPeer(NodeId node_id, const Request& request, const Callback& on_success);
  bool IsDue(const Peer& peer) const;
  // Returns true once all peers have answered.
  bool FetchCopies();
  void FetchBacklogPage(NodeId node_id, WallTime backlog_id);
  // Learns the release of the nodes that became peers after the fetch.
  void ProbeNewPeers();
  bool HasPreviousReleasePeer() const;
  // True if `report` has a stay that began well before any controller learned of it.
  bool HasOverdueStay(const BacklogRecord::Report& report) const;
  // Collects the reports in `backlog_` for a while, since other edges may have earlier stays.
  void DeferReports();
  void RestartTimeoutsAfterPause();
  void AdvanceBacklog();
  void ReplicateBacklog();
  // Creates `log_` from the fetched state and the predecessors' backlogs.
  void StartLog();
  // Returns the participants whose stay or timeout `report` starts now, and its departures. The timeout of a
  // member who was lost starts at the loss instead.
  BacklogRecord::Report ResolveLosses(const EdgeReport& report, const CallSettings& settings);
  void FetchPage(NodeId node_id, bool is_recovered);
  bool IsDelivered(const EventLogVersion& log_version) const;
  void AppendRecoveredCopies();
  void AdvanceRecovery();
  void ReadSettings();
  void ReadRecordings();
  void FinishRecordingRead(bool is_ok);
  void ReplicateState(bool is_finished);
  // Sends only the events that the backup lacks, if it has most of a backlog.
  void CopyState(NodeId node_id, Peer& backup);
  void StorePage(NodeId node_id, const std::shared_ptr<const CallEventState>& state, size_t first_index);
  void DeliverEvents();

  WebhookContext& context_;
  const CallId call_id_;
  std::map<NodeId, Peer> peers_;
  std::optional<CallEventState> fetched_state_;
  // Those that the fetched nodes know, and those that were appended to `log_`.
  std::vector<EventLogVersion> delivered_versions_;
  std::optional<ReportBacklog> backlog_;  // Until there is `log_`, and until `deferral_end_time_`.
  bool is_backlog_sent_ = false;
  Timestamp deferral_end_time_ = Timestamp::min();
  BacklogRecords fetched_backlogs_;
  std::pair<uint64_t, uint64_t> replayed_version_;  // Of `log_` after its last replay.
  std::map<RecordingId, PendingUpload> pending_uploads_;
  std::optional<CallEventLog> log_;
  Timestamp next_expiry_time_;

  bool is_reading_settings_ = false;
  bool needs_recording_read_ = false;
  // Of the first change that no listing has covered.
  std::optional<Timestamp> recording_change_time_;
  bool is_reading_recordings_ = false;
  Backoff read_backoff_{{.initial_delay = 100ms, .max_delay = 4s}};
  Timestamp next_read_time_;
  bool is_delivering_ = false;
  Timestamp next_delivery_time_;
  TimeDelta retry_delay_{};
  CallbackGuard guard_;
};

}  // namespace ronde
