#pragma once

#include <set>

#include "base/io/task.h"
#include "cluster/cells/remote_cells.h"

namespace ronde {

// Has the home of a call mark the speech that a remote edge could not deliver. A report outlasts the edge's
// part in the call, and an outage of the home.
class LostSpeechReporter {
 public:
  struct Loss {
    CellId home_cell{};
    std::string recording_id;
    // The arrival times of the first and the last packet.
    Timestamp start_time;
    Timestamp end_time;
  };

  // The references must outlive this object.
  LostSpeechReporter(Scheduler& scheduler, RemoteCells& cells, Counters& counters)
      : scheduler_(scheduler), cells_(cells), counters_(counters), tasks_(scheduler) {}

  void ReportLoss(const Loss& loss) { AddTask(loss, SendReport(loss)); }
  // `delivery` sends the last packets of a stream, and returns true once a committed ledger has them.
  // Otherwise `loss` is reported, if `has_speech`.
  void AwaitDelivery(Task<bool> delivery, const Loss& loss, bool has_speech) {
    AddTask(loss, ReportFailedDelivery(std::move(delivery), loss, has_speech));
  }
  // Returns the earliest `Loss::start_time` of the reports and deliveries that have not ended.
  std::optional<Timestamp> FindUncommittedTime(const std::string& recording_id) const;

 private:
  void AddTask(const Loss& loss, Task<Status> task);
  Task<Status> ReportFailedDelivery(Task<bool> delivery, Loss loss, bool has_speech);
  Task<Status> SendReport(Loss loss);

  Scheduler& scheduler_;
  RemoteCells& cells_;
  Counters& counters_;
  // The recording and the start time of each task.
  std::multiset<std::pair<std::string, Timestamp>> uncommitted_losses_;
  TaskSet tasks_;
};

}  // namespace ronde
