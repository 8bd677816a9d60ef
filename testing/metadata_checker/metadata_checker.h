#pragma once

#include <map>

#include "base/io/metadata_store.h"
#include "base/io/scheduler.h"

namespace ronde::simulation {

// Runs clients that send random transactions on a few keys, and checks that their responses are linearizable.
// The order of the writes comes from a watch of the store itself, so the check needs no search.
class MetadataChecker {
 public:
  // `store` must not use what is tested, and its watch must deliver each revision. The references, and those
  // of the clients, must outlive this object.
  MetadataChecker(Scheduler& scheduler, MetadataStore& store);

  bool IsWatching() const { return !states_.empty(); }
  // Starts a client that has one transaction in flight, until `StopClients`.
  void StartClient(MetadataStore& store);
  void StopClients() { is_stopped_ = true; }
  // Whether each client has its last response, and the watch has reached them all.
  bool IsComplete() const;

  size_t GetResponseCount() const { return operations_.size(); }
  size_t GetWriteCount() const { return write_count_; }
  std::vector<std::string> ListViolations() const;

 private:
  using State = std::map<std::string, MetadataEntry>;
  struct Operation {
    MetadataTransaction transaction;
    Revision start_revision = 0;  // The highest in any response before the request.
    MetadataResponse response;
  };

  void RecordChanges(const MetadataChanges& changes);
  MetadataTransaction GenerateTransaction();
  void SendTransaction(MetadataStore& store);
  const State& GetState(Revision revision) const;
  // Returns an empty string if the operation is correct.
  std::string FindViolation(const Operation& operation) const;

  Scheduler& scheduler_;
  std::map<Revision, State> states_;
  std::map<std::string, int> write_counts_by_value_;
  std::vector<Operation> operations_;
  Revision highest_revision_ = 0;
  size_t write_count_ = 0;
  uint64_t next_value_ = 0;
  int running_client_count_ = 0;
  bool is_stopped_ = false;
  Registration watch_;
  CallbackGuard guard_;
};

}  // namespace ronde::simulation
