#pragma once

#include <map>
#include <optional>

#include "base/io/object_store.h"
#include "base/io/scheduler.h"

namespace ronde::simulation {

// What the hosts' clients share.
struct SimulatedBucket {
  std::string url = "https://store/bucket";
  std::map<std::string, Bytes> objects;
  // The parts of the unfinished uploads, by key and upload ID.
  std::map<std::pair<std::string, std::string>, std::map<size_t, Bytes>> uploads;
  std::map<std::string, SimulatedBucket*> other_buckets;  // By URL. Any other URL is an alias of this bucket.
  uint64_t request_count = 0;

  TimeDelta latency = 10ms;
  bool is_available = true;
  // Each completed upload has one wrong byte.
  bool corrupts_uploads = false;
  // No upload can be created, and no object deleted, for a key that starts with it.
  std::optional<std::string> denied_prefix;
};

// One host's client. A request takes effect when it completes, unless the host has crashed by then.
class SimulatedObjectStore : public ObjectStore {
 public:
  SimulatedObjectStore(Scheduler& scheduler, SimulatedBucket& bucket)
      : scheduler_(scheduler), bucket_(bucket) {}

  void SetReachable(bool is_reachable) { is_reachable_ = is_reachable; }
  // Each `UploadPart` then fails after `timeout`, as on a path that drops large packets.
  void StallParts(TimeDelta timeout) { part_timeout_ = timeout; }

  std::string GetBucketUrl() const override { return bucket_.url; }
  ObjectStore& OpenBucket(const std::string& url) override;
  void PutObject(std::string key, std::string content_type, Bytes data,
                 Callback<std::monostate> callback) override;
  void ReadObject(std::string key, uint64_t offset, size_t size, Callback<Bytes> callback) override;
  void DeleteObject(std::string key, Callback<std::monostate> callback) override;
  void CreateUpload(std::string key, std::string content_type, Callback<std::string> callback) override;
  void UploadPart(std::string key, std::string upload_id, size_t part_number,
                  std::shared_ptr<const Bytes> data, Callback<std::string> callback) override;
  void CompleteUpload(std::string key, std::string upload_id, std::vector<std::string> entity_tags,
                      Callback<std::monostate> callback) override;
  void AbortUploads(std::string key, std::string upload_id, Callback<std::monostate> callback) override;

 private:
  template <typename T, typename Operation>
  void RunOperation(Callback<T> callback, Operation operation);

  Scheduler& scheduler_;
  SimulatedBucket& bucket_;
  std::map<std::string, std::unique_ptr<SimulatedObjectStore>> other_stores_;
  bool is_reachable_ = true;
  std::optional<TimeDelta> part_timeout_;
};

}  // namespace ronde::simulation
