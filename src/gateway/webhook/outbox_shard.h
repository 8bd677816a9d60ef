#pragma once

#include "gateway/webhook/event_queue.h"
#include "gateway/webhook/key_deleter.h"
#include "gateway/webhook/webhook_sender.h"
#include "recording/catalog/recording_context.h"

namespace ronde {

// By tenant, for those that have events.
using EventCounts = std::map<std::string, uint64_t, std::less<>>;

// What the shards of one node share. It outlives them.
struct OutboxContext {
  RecordingContext& recording;
  KeyDeleter deleter;
  // Without it, the events only wait.
  std::optional<WebhookSender> sender;
  // Calls back with success if that cell has no undelivered entry of the call before `key`. May be null.
  std::function<void(uint16_t cell_id, const CallId&, const std::string& key, std::function<void(Status)>)>
      check_former_home;
  // Of all shards, as of about a second ago.
  uint64_t event_count = 0;
  size_t call_count = 0;
  size_t shard_count = 0;
  size_t unpaged_size = 0;
  EventCounts event_counts_by_tenant;
};

// Delivers the events of the calls whose outbox keys start with one prefix:
//
//   <prefix><call_id>/<sequence>   OutboxEntry
//   <prefix><call_id>/<sequence>+  OutboxEntry that replaces dropped entries by an `events.lost`
//   <prefix>~<page_id>             the number of events in an archive page, which holds such keys and values,
//                                  its summary, and for each tenant of its calls, a space and that name
//
// Its memory only mirrors those keys and pages. It sends each call's events from the first one on, and
// deletes only what the receiver has acknowledged, or what a page or an `events.lost` has replaced. So a
// second node that serves the shard at the same time, or a successor, can only repeat events.
class OutboxShard {
 public:
  OutboxShard(OutboxContext& context, std::string prefix);

  // Ignores the keys of other shards.
  void ApplyChanges(const MetadataChanges& changes);
  // False if the call certainly has no undelivered entry before `key`.
  bool MayHaveEntryBefore(const CallId& call_id, const std::string& key) const;
  const std::string& GetPrefix() const { return prefix_; }
  uint64_t CountEvents() const;
  void AddEventCounts(EventCounts& counts) const;
  size_t GetUnpagedSize() const;
  size_t GetCallCount() const { return calls_.size(); }

 private:
  struct Call {
    Call(OutboxShard& shard, const CallId& call_id);

    EventQueue queue;
    // It waits for the sender's capacity, or for a response.
    bool is_sending = false;
    // Of the last entry whose `awaited_cell_id` has delivered all earlier ones.
    std::string unblocked_key;
    TimeDelta retry_delay{};
    Timestamp change_time;
    Timer send_timer;
  };

  void AddEntry(const std::string& key, const std::string& value, const std::shared_ptr<OutboxPage>& page);
  void RemoveKey(const std::string& key);
  std::vector<std::string> ListStoredKeys() const;

  void RequestSend(const CallId& call_id);
  // Returns whether the call's first entry has to wait for an answer of a former home.
  bool AskFormerHome(const CallId& call_id);
  void SendBatch(const CallId& call_id);
  void FinishBatch(const CallId& call_id, const EventQueue::Batch& batch, const Status& status);

  void StartLoading(const OutboxPage& page);
  Task<bool> LoadPages();
  // Adds an `events.lost` in place of the last entry of each call in the summary of `page`.
  void ReplaceLostPage(const std::shared_ptr<OutboxPage>& page);
  // Resumes the delivery for each tenant whose pages are all read.
  void ReleaseLoadedTenants();
  bool IsLoading(const CallId& call_id) const;
  bool HasLoadingTenant(const OutboxPage& page) const;

  void StartMaintenance();
  // Each returns whether it has committed a change.
  Task<Result<bool>> MaintainStorage();
  Task<Result<bool>> CommitLosses();
  uint64_t GetCapacity(const CallId& call_id) const;
  // Returns the tenants whose unpaged entries should move to a page.
  std::set<std::string_view> SelectSpilledTenants() const;
  Task<Result<bool>> RewritePages();
  Task<Result<bool>> WaitForWatch(Result<Revision> revision);

  OutboxContext& context_;
  Scheduler& scheduler_;
  const std::string prefix_;
  const std::string page_prefix_;
  std::map<CallId, Call> calls_;
  std::map<RecordingId, std::shared_ptr<OutboxPage>> pages_;
  bool is_loading_ = false;
  // Those of the pages that are being loaded. Their events wait, because a page can have earlier ones.
  std::set<std::string, std::less<>> loading_tenants_;
  bool is_maintaining_ = false;
  // Set while the attempts to write a page fail.
  std::optional<Timestamp> first_page_failure_time_;
  Revision revision_ = 0;
  Timer maintenance_timer_;
  TaskSet tasks_;
  CallbackGuard guard_;
};

}  // namespace ronde
