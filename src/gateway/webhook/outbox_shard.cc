#include "gateway/webhook/outbox_shard.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

#include "base/tenant.h"
#include "call/state/call_keys.h"
#include "call/state/event_routing.h"
#include "recording/writer/archive_writer.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

constexpr TimeDelta kMinRetryDelay = 1s;
constexpr TimeDelta kMaxRetryDelay = 1min;

// A queue with an older event is dropped.
constexpr TimeDelta kMaxEventAge = 24h;
// An entry waits for a former home until it has this age, so that its queue is not dropped for that cell.
constexpr TimeDelta kMaxBlockedAge = kMaxEventAge - 1h;
// Twice the joins and leaves of a call of 50,000.
constexpr uint64_t kMaxEventsPerCall = 200'000;
// About 300 MB of memory. Beyond it, each call of a tenant with at least an average backlog is limited to the
// second number.
constexpr uint64_t kMaxEventsPerNode = 1'000'000;
constexpr uint64_t kMinEventsPerCall = 10;
// For a receiver that is gone for good, a node keeps the `events.lost` of at most this many calls.
constexpr size_t kMaxRetainedCallCount = 10'000;

// From this size on, a shard's entries move to a page: etcd holds at most 32 MB of all shards. A lower value
// makes more pages, which have two keys each.
constexpr size_t kMaxUnpagedSize = 128 << 10;
// While no page can be written, a node limits the calls of a shard's largest backlogs once its shards average
// this size. That is 512 MiB of all shards, a quarter of etcd's default quota.
constexpr size_t kMaxMeanUnpagedSize = 2 << 20;
// Outlasts the failover of a page's disk, and an election of etcd.
constexpr TimeDelta kPageFailureTimeout = 10s;
constexpr size_t kMaxPageSize = 512 << 10;
// Until a page is rewritten, a successor repeats its acknowledged events.
constexpr TimeDelta kRewriteDelay = 30s;
// Each page and each loss takes up to two operations of a transaction.
constexpr size_t kMaxChangeCount = 30;

constexpr TimeDelta kMaintenanceInterval = 1s;
constexpr TimeDelta kWatchPollInterval = 20ms;
constexpr TimeDelta kPagePollInterval = 100ms;
constexpr TimeDelta kWatchTimeout = 10s;
// An empty queue recognises the copies of acknowledged entries for this long.
constexpr TimeDelta kQueueRetention = 1min;

// Each entry that needs the page points to it, and so does the shard.
size_t CountNeededEntries(const std::shared_ptr<OutboxPage>& page) {
  return static_cast<size_t>(page.use_count() - 1);
}

OutboxPage ParsePage(const RecordingId& page_id, const std::string& value) {
  return {page_id, std::strtoull(value.c_str(), nullptr, 10), ParsePageTenants(value),
          ParsePageSummary(value)};
}

std::string FormatPage(uint64_t event_count, std::vector<PagedCall> calls,
                       const std::set<std::string_view>& tenants) {
  std::string text = std::to_string(event_count) + FormatPageSummary(std::move(calls));
  if (tenants.empty() || tenants.rbegin()->empty()) return text;
  return fmt::format("{} {}", text, fmt::join(tenants, " "));
}

}  // namespace

OutboxShard::Call::Call(OutboxShard& shard, const CallId& call_id)
    : queue(call_id), send_timer(shard.scheduler_, [&shard, call_id] { shard.RequestSend(call_id); }) {}

OutboxShard::OutboxShard(OutboxContext& context, std::string prefix)
    : context_(context),
      scheduler_(context.recording.scheduler),
      prefix_(std::move(prefix)),
      page_prefix_(prefix_ + '~'),
      maintenance_timer_(scheduler_, [this] { StartMaintenance(); }),
      tasks_(scheduler_) {}

bool OutboxShard::MayHaveEntryBefore(const CallId& call_id, const std::string& key) const {
  if (revision_ == 0 || IsLoading(call_id)) return true;
  const auto call = calls_.find(call_id);
  if (call == calls_.end()) return false;
  const auto& entries = call->second.queue.GetEntries();
  return !entries.empty() &&
         (entries.begin()->first < key ||
          (!entries.begin()->second.first_lost_key.empty() && entries.begin()->second.first_lost_key < key));
}

uint64_t OutboxShard::CountEvents() const {
  uint64_t event_count = 0;
  for (const auto& [call_id, call] : calls_) event_count += call.queue.GetEventCount();
  for (const auto& [page_id, page] : pages_) event_count += page->entry_count == 0 ? page->event_count : 0;
  return event_count;
}

size_t OutboxShard::GetUnpagedSize() const {
  size_t size = 0;
  for (const auto& [call_id, call] : calls_) size += call.queue.GetUnpagedSize();
  return size;
}

void OutboxShard::AddEventCounts(EventCounts& counts) const {
  for (const auto& [call_id, call] : calls_) {
    if (call.queue.GetEventCount() > 0) counts[std::string(GetTenant(call_id))] += call.queue.GetEventCount();
  }
}

void OutboxShard::ApplyChanges(const MetadataChanges& changes) {
  revision_ = changes.revision;
  std::set<std::string> deleted_keys(changes.deleted_keys.begin(), changes.deleted_keys.end());
  if (changes.is_snapshot)
    std::ranges::move(ListStoredKeys(), std::inserter(deleted_keys, deleted_keys.end()));
  for (const MetadataEntry& entry : changes.updated) {
    deleted_keys.erase(entry.key);
    if (entry.key.starts_with(page_prefix_)) {
      const RecordingId page_id = entry.key.substr(page_prefix_.size());
      if (pages_.contains(page_id)) continue;
      pages_[page_id] = std::make_shared<OutboxPage>(ParsePage(page_id, entry.value));
      StartLoading(*pages_[page_id]);
    } else if (entry.key.starts_with(prefix_)) {
      AddEntry(entry.key, entry.value, nullptr);
    }
  }
  for (const std::string& key : deleted_keys) RemoveKey(key);
  if (!is_maintaining_ && (!calls_.empty() || !pages_.empty()))
    maintenance_timer_.StartNoLaterThan(scheduler_.GetNow() + kMaintenanceInterval);
}

std::vector<std::string> OutboxShard::ListStoredKeys() const {
  std::vector<std::string> keys;
  keys.reserve(pages_.size() + calls_.size());
  for (const auto& [page_id, page] : pages_) keys.push_back(page_prefix_ + page_id);
  for (const auto& [call_id, call] : calls_) {
    for (const auto& [key, entry] : call.queue.GetEntries()) {
      if (entry.is_in_metadata_store) keys.push_back(key);
    }
  }
  return keys;
}

void OutboxShard::AddEntry(const std::string& key, const std::string& value,
                           const std::shared_ptr<OutboxPage>& page) {
  const CallId call_id = key.substr(prefix_.size(), key.rfind('/') - prefix_.size());
  Call& call = calls_.try_emplace(call_id, *this, call_id).first->second;
  call.change_time = scheduler_.GetNow();
  context_.deleter.AddKeys(call.queue.AddEntry(key, value, page, scheduler_.GetWallTime()));
  if (!call.is_sending && !call.send_timer.IsRunning()) call.send_timer.StartAfter({});
}

void OutboxShard::RemoveKey(const std::string& key) {
  if (key.starts_with(page_prefix_)) {
    const auto page = pages_.extract(key.substr(page_prefix_.size()));
    if (!page) return;
    page.mapped()->is_removed = true;
    if (CountNeededEntries(page.mapped()) > 0) StartLoading(*page.mapped());
  } else if (key.starts_with(prefix_)) {
    const auto call = calls_.find(key.substr(prefix_.size(), key.rfind('/') - prefix_.size()));
    if (call != calls_.end()) call->second.queue.RemoveStoredKey(key);
  }
}

void OutboxShard::RequestSend(const CallId& call_id) {
  if (!context_.sender) return;
  calls_.at(call_id).is_sending = true;
  context_.sender->WaitForCapacity(GetTenant(call_id), guard_.Bind([this, call_id] { SendBatch(call_id); }));
}

bool OutboxShard::AskFormerHome(const CallId& call_id) {
  const Call& call = calls_.at(call_id);
  const auto& [key, entry] = *call.queue.GetEntries().begin();
  if (!entry.awaited_cell_id || !context_.check_former_home || key == call.unblocked_key ||
      scheduler_.GetWallTime() - entry.time >= kMaxBlockedAge)
    return false;
  context_.check_former_home(*entry.awaited_cell_id, call_id, key,
                             guard_.Bind([this, call_id, key = key](const Status& status) {
                               if (status) calls_.at(call_id).unblocked_key = key;
                               if (!status)
                                 context_.recording.counters.Increment("webhook_former_home_waits");
                               FinishBatch(call_id, {}, status);
                             }));
  return true;
}

void OutboxShard::SendBatch(const CallId& call_id) {
  Call& call = calls_.at(call_id);
  if (IsLoading(call_id) || call.queue.GetEntries().empty()) {
    call.is_sending = false;
    return;
  }
  if (AskFormerHome(call_id)) return;
  Result<EventQueue::Batch> batch = call.queue.CreateBatch(WebhookSender::kMaxBatchSize);
  if (!batch) {
    spdlog::error("event=webhook_entry_unreadable call_id={} error={:?}", call_id, batch.GetError().message);
    return FinishBatch(call_id, {}, batch.GetError());
  }
  const std::vector<std::string> events = std::move(batch->events);
  // The keys are deleted even if another node serves the shard by then.
  context_.sender->SendEvents(GetTenant(call_id), events,
                              [&deleter = context_.deleter, batch = *std::move(batch),
                               finish = guard_.Bind(std::bind_front(&OutboxShard::FinishBatch, this,
                                                                    call_id))](const Status& status) mutable {
                                if (status) deleter.AddKeys(std::move(batch.stored_keys));
                                finish(batch, status);
                              });
}

void OutboxShard::FinishBatch(const CallId& call_id, const EventQueue::Batch& batch, const Status& status) {
  Call& call = calls_.at(call_id);
  call.is_sending = false;
  call.change_time = scheduler_.GetNow();
  call.retry_delay = status ? TimeDelta() : std::clamp(2 * call.retry_delay, kMinRetryDelay, kMaxRetryDelay);
  if (status) call.queue.AcknowledgeBatch(batch);
  // The jitter keeps the calls from retrying together.
  call.send_timer.StartAfter(status ? TimeDelta() : AddJitter(call.retry_delay, scheduler_));
}

void OutboxShard::StartLoading(const OutboxPage& page) {
  loading_tenants_.insert(page.tenants.begin(), page.tenants.end());
  if (!std::exchange(is_loading_, true)) tasks_.AddTask(LoadPages());
}

Task<bool> OutboxShard::LoadPages() {
  // The changes of one revision are applied first, since a page can replace others.
  co_await SleepFor(scheduler_, TimeDelta());
  for (ReleaseLoadedTenants(); !loading_tenants_.empty(); ReleaseLoadedTenants()) {
    // A new page precedes those that could not be read.
    std::shared_ptr<OutboxPage> page;
    for (const auto& [page_id, candidate] : pages_) {
      if (candidate->entry_count == 0 && (!page || candidate->read_time < page->read_time)) page = candidate;
    }
    if (page->read_time > scheduler_.GetNow()) {
      co_await SleepFor(scheduler_, kPagePollInterval);
      continue;
    }
    const Result<ArchivePage> content = co_await ReadPage(context_.recording, page->id);
    page->read_time = scheduler_.GetNow() + kMinRetryDelay;
    if (page->is_removed) continue;
    if (content) {
      page->entry_count = std::max<size_t>(content->size(), 1);
      for (const auto& [key, value] : *content) AddEntry(key, value, page);
    } else if (scheduler_.GetWallTime() - GetCreationTime(page->id) >= kMaxEventAge ||
               content.GetError().code == ErrorCode::kDataCorrupted) {
      ReplaceLostPage(page);
      context_.recording.counters.GetCounter("webhook_events_lost") += page->event_count;
      spdlog::error("event=webhook_page_lost page_id={} event_count={} error={:?}", page->id,
                    page->event_count, content.GetError().message);
    }
  }
  is_loading_ = false;
  co_return true;
}

// They are entries of the page, so a successor adds the same ones until a new page has them.
void OutboxShard::ReplaceLostPage(const std::shared_ptr<OutboxPage>& page) {
  // More than are needed, so the next maintenance replaces the page.
  page->entry_count = page->calls.size() + 1;
  page->obsolescence_time = scheduler_.GetNow() - kRewriteDelay;
  for (const PagedCall& paged_call : page->calls) {
    const std::string key = prefix_ + paged_call.last_key;
    if (const auto call = calls_.find(paged_call.last_key.substr(0, paged_call.last_key.rfind('/')));
        call != calls_.end()) {
      const auto& entries = call->second.queue.GetEntries();
      if (const auto entry = entries.find(key); entry != entries.end()) {
        // The metadata store or another page still has it.
        if (!entry->second.page || !entry->second.page->is_removed) continue;
        call->second.queue.RemoveEntriesOfRemovedPages();
      }
    }
    const OutboxEntry loss{.time = scheduler_.GetWallTime(), .lost_count = paged_call.event_count};
    AddEntry(key, OutboxFormat::Encode(loss), page);
  }
}

void OutboxShard::ReleaseLoadedTenants() {
  auto loaded_tenants = std::exchange(loading_tenants_, {});
  for (const auto& [page_id, page] : pages_) {
    if (page->entry_count == 0) loading_tenants_.insert(page->tenants.begin(), page->tenants.end());
  }
  for (const std::string& tenant : loading_tenants_) loaded_tenants.erase(tenant);
  if (loaded_tenants.empty()) return;
  for (auto& [call_id, call] : calls_) {
    if (!loaded_tenants.contains(GetTenant(call_id))) continue;
    call.queue.RemoveEntriesOfRemovedPages();
    if (!call.is_sending && !call.send_timer.IsRunning()) call.send_timer.StartAfter({});
  }
}

bool OutboxShard::IsLoading(const CallId& call_id) const {
  return loading_tenants_.contains(GetTenant(call_id));
}

bool OutboxShard::HasLoadingTenant(const OutboxPage& page) const {
  return std::ranges::any_of(page.tenants,
                             [this](const std::string& tenant) { return loading_tenants_.contains(tenant); });
}

void OutboxShard::StartMaintenance() {
  is_maintaining_ = true;
  tasks_.AddTask(MaintainStorage(), [this](const Result<bool>& has_changed) {
    is_maintaining_ = false;
    if (!has_changed) context_.recording.counters.Increment("webhook_storage_failures");
    if (!calls_.empty() || !pages_.empty())
      maintenance_timer_.StartAfter(has_changed && *has_changed ? TimeDelta() : kMaintenanceInterval);
  });
}

Task<Result<bool>> OutboxShard::MaintainStorage() {
  std::erase_if(calls_, [this](const auto& entry) {
    const Call& call = entry.second;
    return call.queue.GetEntries().empty() && !call.is_sending && !IsLoading(entry.first) &&
           context_.deleter.IsIdle() && scheduler_.GetNow() - call.change_time >= kQueueRetention;
  });
  const Result<bool> has_losses = co_await CommitLosses();
  // At etcd's quota a loss cannot be written, and a delivered page can still be deleted.
  const Result<bool> has_rewritten = co_await RewritePages();
  if (has_rewritten) first_page_failure_time_.reset();
  if (!has_rewritten && !first_page_failure_time_) first_page_failure_time_ = scheduler_.GetNow();
  co_return has_losses&& has_rewritten ? Result<bool>(*has_losses || *has_rewritten)
                                       : (has_losses ? has_rewritten : has_losses);
}

uint64_t OutboxShard::GetCapacity(const CallId& call_id) const {
  const EventCounts& counts = context_.event_counts_by_tenant;
  const auto own = counts.find(GetTenant(call_id));
  const bool is_limited = context_.event_count >= kMaxEventsPerNode && own != counts.end() &&
                          (counts.size() == 1 || own->second * counts.size() >= kMaxEventsPerNode);
  return is_limited ? kMinEventsPerCall : kMaxEventsPerCall;
}

// A page delays the events of its tenants while it is read, so it takes only those with the largest backlogs.
std::set<std::string_view> OutboxShard::SelectSpilledTenants() const {
  std::map<std::string_view, size_t> sizes_by_tenant;
  size_t total_size = 0;
  for (const auto& [call_id, call] : calls_) {
    sizes_by_tenant[GetTenant(call_id)] += call.queue.GetUnpagedSize();
    total_size += call.queue.GetUnpagedSize();
  }
  if (total_size < kMaxUnpagedSize) return {};
  std::multimap<size_t, std::string_view, std::greater<>> tenants_by_size;
  for (const auto& [tenant, size] : sizes_by_tenant) tenants_by_size.emplace(size, tenant);
  std::set<std::string_view> tenants;
  size_t spilled_size = 0;
  for (auto entry = tenants_by_size.begin(); 2 * spilled_size < total_size; ++entry) {
    spilled_size += entry->first;
    tenants.insert(entry->second);
  }
  return tenants;
}

Task<Result<bool>> OutboxShard::CommitLosses() {
  const WallTime now = scheduler_.GetWallTime();
  MetadataTransaction transaction;
  transaction.conditions = {MakeRegisteredCondition(context_.recording.membership.GetSelf().identity)};
  uint64_t dropped_event_count = 0;
  const bool is_out_of_space = first_page_failure_time_ &&
                               scheduler_.GetNow() - *first_page_failure_time_ >= kPageFailureTimeout &&
                               context_.unpaged_size > kMaxMeanUnpagedSize * context_.shard_count;
  const std::set<std::string_view> limited_tenants =
      is_out_of_space ? SelectSpilledTenants() : std::set<std::string_view>();
  for (auto& [call_id, call] : calls_) {
    const auto& entries = call.queue.GetEntries();
    if (entries.empty() || IsLoading(call_id) || transaction.writes.size() == kMaxChangeCount) continue;
    // An `events.lost` does not shorten the time of the events that follow it.
    const bool starts_with_loss = entries.begin()->second.lost_count > 0;
    const auto oldest = std::next(entries.begin(), starts_with_loss && entries.size() > 1 ? 1 : 0);
    const bool has_expired = now - oldest->second.time >= kMaxEventAge;
    const uint64_t capacity =
        limited_tenants.contains(GetTenant(call_id)) ? kMinEventsPerCall : GetCapacity(call_id);
    std::optional<EventQueue::Loss> loss;
    if (has_expired && starts_with_loss && entries.size() == 1) {
      if (context_.call_count > kMaxRetainedCallCount) context_.deleter.AddKeys(call.queue.DiscardEntries());
    } else if (has_expired) {
      loss = call.queue.CreateTotalLoss(now);
    } else if (call.queue.GetEventCount() > capacity) {
      loss = call.queue.CreateOverflowLoss(capacity, now);
    }
    if (!loss) continue;
    spdlog::error("event=webhook_events_dropped call_id={} event_count={}", call_id,
                  loss->dropped_event_count);
    transaction.writes.push_back(std::move(loss->write));
    dropped_event_count += loss->dropped_event_count;
  }
  if (transaction.writes.empty()) co_return false;
  const Result<Revision> revision = co_await CommitTransaction(context_.recording, transaction);
  if (revision) context_.recording.counters.GetCounter("webhook_events_lost") += dropped_event_count;
  co_return co_await WaitForWatch(revision);
}

// One new page takes the unpaged entries, and what is left of the pages that it replaces.
Task<Result<bool>> OutboxShard::RewritePages() {
  const Timestamp now = scheduler_.GetNow();
  std::set<RecordingId> replaced_ids;
  bool copies_page = false;
  for (const auto& [page_id, page] : pages_) {
    const size_t needed_count = CountNeededEntries(page);
    if (HasLoadingTenant(*page) || needed_count == page->entry_count ||
        replaced_ids.size() == kMaxChangeCount)
      continue;
    page->obsolescence_time = page->obsolescence_time.value_or(now);
    if (needed_count == 0 ||
        (now - *page->obsolescence_time >= kRewriteDelay && !std::exchange(copies_page, true)))
      replaced_ids.insert(page_id);
  }
  const std::set<std::string_view> spilled_tenants =
      copies_page ? std::set<std::string_view>() : SelectSpilledTenants();
  if (replaced_ids.empty() && spilled_tenants.empty()) co_return false;

  ArchivePage content;
  size_t size = 0;
  uint64_t event_count = 0;
  std::set<std::string_view> tenants;
  std::vector<PagedCall> paged_calls;
  for (const auto& [call_id, call] : calls_) {
    const bool spills = spilled_tenants.contains(GetTenant(call_id));
    if (!copies_page && (!spills || call.queue.GetUnpagedSize() == 0)) continue;
    PagedCall paged_call;
    for (const auto& [key, entry] : call.queue.GetEntries()) {
      if (entry.page ? !replaced_ids.contains(entry.page->id) : !spills || size >= kMaxPageSize) continue;
      content.emplace(key, entry.value);
      size += key.size() + entry.value.size();
      event_count += entry.event_count;
      tenants.insert(GetTenant(call_id));
      paged_call.last_key = key.substr(prefix_.size());
      paged_call.event_count += entry.event_count - (entry.lost_count > 0 ? 1 : 0) + entry.lost_count;
    }
    if (paged_call.event_count > 0) paged_calls.push_back(std::move(paged_call));
  }
  const std::string description = FormatPage(event_count, std::move(paged_calls), tenants);
  const Result<Revision> revision =
      co_await ExchangePages(context_.recording, page_prefix_, replaced_ids, content, description);
  if (revision && !content.empty()) context_.recording.counters.Increment("webhook_pages_written");
  co_return co_await WaitForWatch(revision);
}

// A decision from an earlier state would repeat the change.
Task<Result<bool>> OutboxShard::WaitForWatch(Result<Revision> revision) {
  if (!revision) co_return revision.GetError();
  const Timestamp deadline = scheduler_.GetNow() + kWatchTimeout;
  const auto is_new_page = [](const auto& entry) { return entry.second->read_time == Timestamp(); };
  while ((revision_ < *revision || std::ranges::any_of(pages_, is_new_page)) &&
         scheduler_.GetNow() < deadline)
    co_await SleepFor(scheduler_, kWatchPollInterval);
  co_return true;
}

}  // namespace ronde
