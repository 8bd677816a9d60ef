#include "cluster/metadata/metadata_limiter.h"

#include <fmt/format.h>

#include <algorithm>

namespace ronde {
namespace {

// A full cluster window of such transactions must take etcd less than their timeout of 1 s, or an overload
// sustains itself. 1,024 of 16 keys take 0.7 s.
constexpr size_t kMaxRangeCount = 16;

// Scans are not merged, which bounds the size of a response.
bool IsMergeable(const MetadataTransaction& transaction) {
  return transaction.conditions.empty() && transaction.writes.empty() &&
         transaction.reads.size() <= kMaxRangeCount &&
         std::ranges::all_of(transaction.reads,
                             [](const MetadataRange& range) { return !range.is_prefix || range.limit == 1; });
}

}  // namespace

MetadataLimiter::MetadataLimiter(Scheduler& scheduler, MetadataStore& store, Counters& counters,
                                 std::function<size_t()> get_node_count)
    : scheduler_(scheduler),
      store_(store),
      counters_(counters),
      get_node_count_(std::move(get_node_count)),
      timer_(scheduler, [this] { HandleTimeouts(); }) {}

void MetadataLimiter::ExecuteTransaction(MetadataTransaction transaction, Callback callback) {
  Queue& write_queue = transaction.priority == MetadataPriority::kUrgent ? urgent_queue_ : background_queue_;
  Queue& queue = IsMergeable(transaction) ? read_queue_ : write_queue;
  queue.push_back({std::move(transaction), std::move(callback), scheduler_.GetNow() + kQueueTimeout});
  SendRequests();
}

void MetadataLimiter::SendRequests() {
  const size_t window =
      std::clamp<size_t>(kClusterWindow / std::max<size_t>(get_node_count_(), 1), 1, kMaxWindow);
  while (in_flight_count_ < window) {
    const bool are_reads_next =
        !read_queue_.empty() &&
        (urgent_queue_.empty() || read_queue_.front().expiry_time < urgent_queue_.front().expiry_time);
    if (are_reads_next) {
      SendMergedReads();
      continue;
    }
    Queue& queue = urgent_queue_.empty() ? background_queue_ : urgent_queue_;
    if (queue.empty()) return;
    SendTransaction(std::move(queue.front().transaction), std::move(queue.front().callback));
    queue.pop_front();
  }
  for (const Queue* queue : {&urgent_queue_, &read_queue_, &background_queue_}) {
    if (!queue->empty()) timer_.StartNoLaterThan(queue->front().expiry_time);
  }
}

// Each merged request started before the transaction and ends after it, so the reads stay linearizable.
void MetadataLimiter::SendMergedReads() {
  MetadataTransaction merged;
  std::vector<Request> requests;
  // Retries repeat the ranges of requests that are still waiting.
  for (Request& request : std::exchange(read_queue_, {})) {
    std::vector<MetadataRange> new_ranges = request.transaction.reads;
    std::erase_if(new_ranges,
                  [&](const MetadataRange& range) { return std::ranges::count(merged.reads, range) > 0; });
    if (merged.reads.size() + new_ranges.size() > kMaxRangeCount) {
      read_queue_.push_back(std::move(request));
      continue;
    }
    merged.reads.insert(merged.reads.end(), new_ranges.begin(), new_ranges.end());
    requests.push_back(std::move(request));
  }
  counters_.GetCounter("metadata_merged_reads") += requests.size() - 1;
  // A callback may destroy this object.
  const auto call_guarded = guard_.Bind([](const MetadataStore::Callback& callback,
                                           Result<MetadataResponse> result) { callback(std::move(result)); });
  SendTransaction(merged, [ranges = merged.reads, requests = std::move(requests),
                           call = call_guarded](const Result<MetadataResponse>& response) mutable {
    for (const Request& request : requests) {
      if (!response) {
        call(request.callback, response.GetError());
        continue;
      }
      MetadataResponse part{response->conditions_held, response->revision};
      for (const MetadataRange& range : request.transaction.reads)
        part.reads.push_back(response->reads.at(std::ranges::find(ranges, range) - ranges.begin()));
      call(request.callback, std::move(part));
    }
  });
}

void MetadataLimiter::SendTransaction(MetadataTransaction transaction, MetadataStore::Callback callback) {
  ++in_flight_count_;
  store_.ExecuteTransaction(
      std::move(transaction),
      guard_.Bind([this, callback = std::move(callback)](Result<MetadataResponse> response) {
        --in_flight_count_;
        // The requests that the callback makes compete for the free position too.
        timer_.StartNoLaterThan(scheduler_.GetNow());
        callback(std::move(response));
      }));
}

void MetadataLimiter::HandleTimeouts() {
  for (Queue* queue : {&urgent_queue_, &read_queue_, &background_queue_}) {
    for (; !queue->empty() && queue->front().expiry_time <= scheduler_.GetNow(); queue->pop_front()) {
      counters_.Increment("metadata_queue_timeouts");
      scheduler_.ScheduleTask(scheduler_.GetNow(), guard_.Bind([callback =
                                                                    std::move(queue->front().callback)] {
        callback(Error{ErrorCode::kUnavailable,
                       fmt::format("the metadata store is overloaded: a transaction waited for timeout_ms={}",
                                   ToMilliseconds(kQueueTimeout))});
      }));
    }
  }
  SendRequests();
}

}  // namespace ronde
