#pragma once

#include <list>
#include <map>
#include <set>

#include "gateway/api/http_router.h"

namespace ronde {

// Bounds the memory and the main thread's time that a node spends on playback. Requests for the same file
// share one read, but only one that starts after they have arrived, so no response is stale. See
// journal/decisions/playback_limits.md.
class PlaybackQueue {
 public:
  // A read's weight is about the number of stored segments that it holds in memory.
  static constexpr int kMaxReadWeight = 16;
  // No read starts while the running ones have these weights.
  static constexpr int kMaxRecordingWeight = 48;
  static constexpr int kMaxNodeWeight = 96;
  // Of the requests that have no response yet.
  static constexpr size_t kMaxRecordingRequestCount = 4096;
  static constexpr size_t kMaxNodeRequestCount = 16'384;
  static constexpr TimeDelta kQueueTimeout = 30s;
  // Each response is a copy, which the main thread makes.
  static constexpr size_t kMaxBytesPerSecond = 500'000'000;

  using ResponseFactory = std::function<Task<HttpResponse>()>;

  explicit PlaybackQueue(Scheduler& scheduler) : scheduler_(scheduler), tasks_(scheduler) {}

  // `request` is authorized, and has the path parameter "id". `route` and the parameters other than "token"
  // determine the response.
  void AddRequest(std::string_view route, const ApiRequest& request, int weight,
                  ResponseFactory create_response, HttpResponder responder);

 private:
  struct Read {
    std::string key;
    int weight = 0;
    Timestamp deadline;
    ResponseFactory create_response;
    std::vector<HttpResponder> responders;
  };
  struct Recording {
    std::list<Read> waiting_reads;
    std::set<std::string> running_keys;
    int running_weight = 0;
    size_t request_count = 0;
  };

  void StartReads();
  Task<bool> RunRead(Read read);

  Scheduler& scheduler_;
  // Those with requests, by ID.
  std::map<std::string, Recording> recordings_;
  int running_weight_ = 0;
  size_t request_count_ = 0;
  Timestamp next_response_time_;
  TaskSet tasks_;
};

}  // namespace ronde
