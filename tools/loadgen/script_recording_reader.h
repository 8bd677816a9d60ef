#pragma once

#include <boost/json/fwd.hpp>

#include "tools/loadgen/api_client.h"
#include "tools/loadgen/run_clock.h"

namespace ronde::tools {

// Stops all recordings of a scripted call, and reads them into `history.recordings`.
class ScriptRecordingReader {
 public:
  // The references must outlive this object.
  ScriptRecordingReader(Scheduler& scheduler, const RunClock& clock, ApiClient& api_client,
                        const CallId& call_id, ScriptHistory& history);

  bool IsFinished() const { return pending_request_count_ == 0; }

 private:
  using Reader = std::function<Status(const std::string& body)>;

  // Repeats the request until it succeeds or the reader's deadline passes. A failure sets `history.error`.
  void SendRequest(std::string method, std::string target, Reader reader);
  void SendJsonRequest(std::string method, std::string target,
                       std::function<void(const boost::json::value&)> reader);
  void ListRecordings(const std::string& target, const std::string& start_after);
  void StopRecording(size_t index);
  void ReadRecording(size_t index);
  std::string GetPath(size_t index) const {
    return "/v1/recordings/" + history_.recordings[index].recording_id;
  }

  Scheduler& scheduler_;
  const RunClock& clock_;
  ApiClient& api_client_;
  ScriptHistory& history_;
  const Timestamp deadline_;
  int pending_request_count_ = 0;
  CallbackGuard guard_;
};

}  // namespace ronde::tools
