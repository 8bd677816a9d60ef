#pragma once

#include <map>

#include "tools/history/script_history.h"
#include "tools/loadgen/api_client.h"
#include "tools/loadgen/synthetic_client.h"

namespace ronde::tools {

// Carries out one HostScript with phones. At the end of the run it lists the calls, and its clients leave.
class HostScriptRunner {
 public:
  // The references must outlive this object.
  HostScriptRunner(Scheduler& scheduler, ClientNetwork& network, const RunClock& clock,
                   const ClusterEndpoints& endpoints, ApiClient& api_client, const Workload& workload,
                   const HostScript& script, HostScriptHistory& history);

  bool IsFinished() const { return is_finished_; }

 private:
  struct Identity {
    std::unique_ptr<SyntheticClient> client;
    // Where its last move or recall leads. Absent if two of them have overlapped.
    std::optional<int> call_index = 0;
    // Of the moves, recalls and readmissions that may still take effect.
    int pending_count = 0;
    bool is_removed = false;

    bool IsSettled() const { return call_index && pending_count == 0; }
  };

  void RunStep(const HostStep& step, ClientIndex client_index);
  void StartClient(const HostStep& step, ClientIndex client_index);
  void StopClient(Identity& identity);
  void StartMove(HostStep step);
  void StartRecordingOrStream(const HostStep& step);
  void ChangeIdentity(const HostStep& step);
  void ChangeMainCall(const HostStep& step);
  // Until `request` is confirmed, none of `identities` is moved or readmitted.
  void SendChange(const HostStep& step, const HttpRequest& request, std::vector<Identity*> identities);
  // Repeats each request until it is answered or the run ends. `on_confirmed` runs if all have succeeded.
  void SendRequests(const std::vector<HttpRequest>& requests, HostChangeRecord& record,
                    const std::function<void()>& on_confirmed);
  void SendRequest(const HttpRequest& request, HostChangeRecord& record,
                   const std::function<void()>& on_success);
  void ListParticipants(int call_index, const std::string& start_after, std::set<std::string> identities);
  void ScheduleAction(RunTime time, std::function<void()> action);

  Scheduler& scheduler_;
  const RunClock& clock_;
  ApiClient& api_client_;
  const HostScript& script_;
  HostScriptHistory& history_;
  // Has one client for each step that can start one.
  const RunPlan plan_;
  const DtlsContext dtls_context_;
  Counters counters_;
  const ClientEnvironment environment_;
  std::map<std::string, Identity> identities_;
  // The main call may be ended.
  bool is_ended_ = false;
  bool is_finished_ = false;
  CallbackGuard guard_;
};

}  // namespace ronde::tools
