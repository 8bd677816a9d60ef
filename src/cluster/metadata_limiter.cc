#include "cluster/metadata_limiter.h"

#include <fmt/format.h>

#include <algorithm>

namespace ronde {
namespace {

// A transaction without an answer leaves the window after this long, since it may be lost in an election.
constexpr TimeDelta kStallTimeout = 400ms;
// The limit of a MetadataTransaction.
constexpr size_t kMaxRangeCount = 128;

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

void MetadataLimiter::Store::ExecuteTransaction(MetadataTransaction transaction, Callback callback) {
  Queue& queue = IsMergeable(transaction) ? limiter_.read_queue_ : queue_;
  queue.push_back(
      {std::move(transaction), std::move(callback), limiter_.scheduler_.GetNow() + kQueueTimeout});
  limiter_.SendRequests();
}

void MetadataLimiter::SendRequests() {
  const size_t window = std::max<size_t>(kClusterWindow / std::max<size_t>(get_node_count_(), 1), 1);
  std::erase_if(send_times_,
                [this](const auto& entry) { return entry.second + kStallTimeout <= scheduler_.GetNow(); });
  while (send_times_.size() < window) {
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
    if (!queue->empty())
      timer_.StartNoLaterThan(
          std::min(queue->front().expiry_time, send_times_.begin()->second + kStallTimeout));
  }
}

// Each merged request started before the transaction and ends after it, so the reads stay linearizable.
void MetadataLimiter::SendMergedReads() {
  MetadataTransaction merged;
  std::vector<Request> requests;
  while (!read_queue_.empty() &&
         merged.reads.size() + read_queue_.front().transaction.reads.size() <= kMaxRangeCount) {
    const Request& request = requests.emplace_back(std::move(read_queue_.front()));
    read_queue_.pop_front();
    merged.reads.insert(merged.reads.end(), request.transaction.reads.begin(),
                        request.transaction.reads.end());
  }
  counters_.GetCounter("metadata_merged_reads") += requests.size() - 1;
  // A callback may destroy this object.
  const auto call_guarded = guard_.Bind([](const MetadataStore::Callback& callback,
                                           Result<MetadataResponse> result) { callback(std::move(result)); });
  SendTransaction(std::move(merged), [requests = std::move(requests),
                                      call = call_guarded](const Result<MetadataResponse>& response) mutable {
    size_t first_index = 0;
    for (const Request& request : requests) {
      if (!response) {
        call(request.callback, response.GetError());
        continue;
      }
      MetadataResponse part{response->conditions_held, response->revision};
      for (size_t count = 0; count < request.transaction.reads.size(); ++count)
        part.reads.push_back(response->reads.at(first_index++));
      call(request.callback, std::move(part));
    }
  });
}

void MetadataLimiter::SendTransaction(MetadataTransaction transaction, MetadataStore::Callback callback) {
  const uint64_t id = next_transaction_id_++;
  send_times_[id] = scheduler_.GetNow();
  store_.ExecuteTransaction(
      std::move(transaction),
      guard_.Bind([this, id, callback = std::move(callback)](Result<MetadataResponse> response) {
        send_times_.erase(id);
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
