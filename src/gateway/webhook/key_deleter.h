#pragma once

#include <deque>

#include "base/io/metadata_store.h"
#include "base/io/timer.h"

namespace ronde {

// Deletes keys of the metadata store in order and in batches, and retries until it succeeds.
class KeyDeleter {
 public:
  // The references must outlive this object.
  KeyDeleter(Scheduler& scheduler, MetadataStore& store)
      : scheduler_(scheduler), store_(store), timer_(scheduler, [this] { SendBatch(); }) {}

  void AddKeys(std::vector<std::string> keys);
  bool IsIdle() const { return keys_.empty(); }

 private:
  void ScheduleBatch();
  void SendBatch();

  Scheduler& scheduler_;
  MetadataStore& store_;
  std::deque<std::string> keys_;
  bool is_in_flight_ = false;
  Timestamp next_send_time_;
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
