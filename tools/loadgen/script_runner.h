#pragma once

#include <deque>
#include <map>

#include "tools/loadgen/api_client.h"
#include "tools/loadgen/script_recording_reader.h"
#include "tools/loadgen/synthetic_client.h"

namespace ronde::tools {

// Carries out one CallScript. Its clients are phones with a camera. At the end of the run they leave, and the
// call's recordings are stopped and read.
class ScriptRunner {
 public:
  // The references must outlive this object.
  ScriptRunner(Scheduler& scheduler, ClientNetwork& network, const RunClock& clock,
               const ClusterEndpoints& endpoints, ApiClient& api_client, const CallScript& script,
               const Workload& workload, ScriptHistory& history);

  bool IsFinished() const { return reader_ && reader_->IsFinished(); }

 private:
  struct Identity {
    std::optional<ClientIndex> client_index;  // Of the newest client.
    std::optional<ClientHandover> last_session;
    ClientIndex last_session_client_index = 0;
    ParticipantId last_participant_id{};
  };

  void RunStep(const ScriptStep& step);
  void StartClient(const ScriptStep& step);
  // Remembers the client's resume token, unless a newer client of its identity has left one.
  void StopClient(ClientIndex client_index, bool sends_leave);
  void SendRequest(ScriptAction action, const std::string& subject, int remaining_attempt_count);
  // `summary` is the answer to a stop.
  void ReadFirstSpeech(const std::string& recording_id, const std::string& summary);
  void FinishScript();
  void ScheduleAction(RunTime time, std::function<void()> action);

  Scheduler& scheduler_;
  const RunClock& clock_;
  ApiClient& api_client_;
  const CallScript& script_;
  ScriptHistory& history_;
  // Has one client for each element of `history_.clients`.
  const RunPlan plan_;
  const DtlsContext dtls_context_;
  Counters counters_;
  const ClientEnvironment environment_;
  std::map<ClientIndex, std::unique_ptr<SyntheticClient>> clients_;
  ClientIndex next_client_index_ = 0;
  std::map<std::string, Identity> identities_;
  std::string recording_id_;
  std::set<std::string> stopped_recording_ids_;
  int pending_request_count_ = 0;
  std::optional<ScriptRecordingReader> reader_;
  CallbackGuard guard_;
};

}  // namespace ronde::tools
