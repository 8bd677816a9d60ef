#pragma once

#include <boost/json/value.hpp>
#include <set>

#include "base/io/timer.h"
#include "tools/loadgen/api_client.h"

namespace ronde::tools {

// Records one call through the HTTP API: starts with the call, lists the segments while it runs, stops with
// the call or waits until the cluster does, and reads everything back at the end of the run.
class RecordingClient {
 public:
  // `history.call_index` must be set. The references must outlive this object, and `api_client` must not
  // call back after its destruction. A call without media has no segments, so its listing is not polled.
  RecordingClient(Scheduler& scheduler, const RunClock& clock, ApiClient& api_client, const RunPlan& plan,
                  RecordingHistory& history, bool has_media);

  // The nodes that store the newest segments, as of the latest listing.
  const std::vector<int>& GetReplicaIndexes() const { return replica_indexes_; }
  // For a call whose media has just started.
  void StartPolling();
  bool IsFinished() const { return is_finished_; }

 private:
  // Passes the parsed response to `reader`. A failure becomes the recording's error and finishes it.
  void SendRequiredRequest(const ApiClient::Request& request,
                           const std::function<void(const boost::json::value&)>& reader);
  std::string GetPath() const { return "/v1/recordings/" + history_.recording_id; }
  void StartRecording();
  void PollListing();
  void AddPolledListing(const boost::json::value& listing);
  void StopRecording();
  void RequestStop(Timestamp deadline);
  void PollState(Timestamp deadline);
  void HandleStopOutcome(const std::string& state);
  void ReadFinalListing();
  void ReadSegment(size_t position);
  void ListTracks();
  void ReadTracks(std::vector<std::string> identities);
  void VerifyCopies();

  Scheduler& scheduler_;
  const RunClock& clock_;
  ApiClient& api_client_;
  const RunPlan& plan_;
  const PlannedCall& call_;
  RecordingHistory& history_;
  bool has_media_;
  std::set<ListedSegmentRecord> polled_segments_;
  std::vector<int> replica_indexes_;
  TrackHistory speech_;
  Timestamp read_deadline_;
  bool is_finished_ = false;
  Timer start_timer_;
  Timer poll_timer_;
  Timer stop_timer_;
  std::optional<Timer> state_timer_;
  Timer read_timer_;
};

}  // namespace ronde::tools
