#include "gateway/api/playback_queue.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/crypto/sha256.h"

namespace ronde {
namespace {

// Responses are not delayed until they are this far ahead of kMaxBytesPerSecond.
constexpr TimeDelta kMaxResponseBurst = 4ms;

// A digest, so that the time of a comparison does not depend on the request.
std::string CreateKey(std::string_view route, const ApiRequest& request) {
  std::string text(route);
  for (const auto* parameters : {&request.path_parameters, &request.query_parameters}) {
    text += '?';
    for (const auto& [name, value] : *parameters) {
      if (name != "token" || parameters != &request.path_parameters)
        text += fmt::format("{}:{}{}:{}", name.size(), name, value.size(), value);
    }
  }
  return ComputeSha256(AsBytes(text));
}

HttpResponse CreateOverloadResponse(std::string message) {
  Error error{ErrorCode::kUnavailable, std::move(message)};
  error.retry_after = 1s;
  return MakeErrorResponse(error);
}

}  // namespace

void PlaybackQueue::AddRequest(std::string_view route, const ApiRequest& request, int weight,
                               ResponseFactory create_response, HttpResponder responder) {
  if (request_count_ >= kMaxNodeRequestCount) {
    return responder(CreateOverloadResponse(
        fmt::format("the node has {} pending playback requests, which is the limit", request_count_)));
  }
  const std::string& recording_id = request.path_parameters.at("id");
  Recording& recording = recordings_[recording_id];
  if (recording.request_count >= kMaxRecordingRequestCount) {
    return responder(CreateOverloadResponse(
        fmt::format("recording_id={} has {} pending playback requests on this node, which is the limit",
                    recording_id, recording.request_count)));
  }
  ++request_count_;
  ++recording.request_count;
  std::string key = CreateKey(route, request);
  auto read = std::ranges::find(recording.waiting_reads, key, &Read::key);
  if (read == recording.waiting_reads.end()) {
    read = recording.waiting_reads.insert(
        read, {std::move(key), std::clamp(weight, 1, kMaxReadWeight), {}, std::move(create_response)});
  }
  read->deadline = scheduler_.GetNow() + kQueueTimeout;
  read->responders.push_back(std::move(responder));
  StartReads();
}

// The recording with the least running weight goes first, so one link cannot delay the other recordings.
void PlaybackQueue::StartReads() {
  while (running_weight_ < kMaxNodeWeight) {
    auto selected = recordings_.end();
    std::list<Read>::iterator read;
    for (auto entry = recordings_.begin(); entry != recordings_.end(); ++entry) {
      Recording& recording = entry->second;
      if (recording.running_weight >= kMaxRecordingWeight) continue;
      const auto first_read = std::ranges::find_if(recording.waiting_reads, [&](const Read& other) {
        return !recording.running_keys.contains(other.key);
      });
      if (first_read == recording.waiting_reads.end()) continue;
      if (selected == recordings_.end() || std::pair(recording.running_weight, first_read->deadline) <
                                               std::pair(selected->second.running_weight, read->deadline)) {
        selected = entry;
        read = first_read;
      }
    }
    if (selected == recordings_.end()) return;
    Recording& recording = selected->second;
    Read started_read = std::move(*read);
    recording.waiting_reads.erase(read);
    recording.running_keys.insert(started_read.key);
    recording.running_weight += started_read.weight;
    running_weight_ += started_read.weight;
    auto finish_read = [this, selected, key = started_read.key, weight = started_read.weight,
                        request_count = started_read.responders.size()](bool) {
      selected->second.running_keys.erase(key);
      selected->second.running_weight -= weight;
      selected->second.request_count -= request_count;
      running_weight_ -= weight;
      request_count_ -= request_count;
      if (selected->second.request_count == 0) recordings_.erase(selected);
      StartReads();
    };
    tasks_.AddTask(RunRead(std::move(started_read)), std::move(finish_read));
  }
}

Task<bool> PlaybackQueue::RunRead(Read read) {
  HttpResponse response;
  if (scheduler_.GetNow() > read.deadline) {
    response = CreateOverloadResponse(
        fmt::format("the request waited for over {} s behind other playback requests", kQueueTimeout / 1s));
  } else {
    response = co_await read.create_response();
  }
  const TimeDelta duration = FromSeconds(static_cast<double>(response.body.size()) / kMaxBytesPerSecond);
  for (size_t index = 0; index < read.responders.size(); ++index) {
    const Timestamp response_time = std::max(next_response_time_, scheduler_.GetNow() - kMaxResponseBurst);
    next_response_time_ = response_time + duration;
    if (const TimeDelta delay = response_time - scheduler_.GetNow(); delay > 0us)
      co_await SleepFor(scheduler_, delay);
    if (index + 1 < read.responders.size()) read.responders[index](response);
  }
  read.responders.back()(std::move(response));
  co_return true;
}

}  // namespace ronde
