#pragma once

#include <atomic>
#include <chrono>
#include <map>
#include <mutex>
#include <set>

#include "base/io/object_store.h"
#include "platform/event_loop.h"
#include "platform/thread_pool.h"

namespace ronde {

struct S3Config {
  // Of the bucket, without a trailing '/': "https://host/bucket" or "https://bucket.host".
  std::string url;
  std::string region;  // Of the first signature. A bucket in another region names its own.
  std::string access_key_id;
  std::string secret_access_key;
  std::string authority_file;         // Empty selects the system's certificate authorities.
  std::set<std::string> former_urls;  // Earlier addresses of the same bucket.
  // A request fails once it has been slower than 4 kB/s for this long, so a slow store still gets a large
  // part.
  std::chrono::seconds stall_timeout{30};
};

// Speaks S3 with libcurl, on threads of the lowest priority that each keep their
// connection. It follows no redirect, and uses no proxy.
class S3Client : public ObjectStore {
 public:
  S3Client(EventLoop& loop, S3Config config);
  // Aborts the requests in flight, which takes up to a second.
  ~S3Client() override { is_stopping_ = true; }

  std::string GetBucketUrl() const override { return config_.url; }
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
  struct Request {
    const char* method = "GET";
    std::string key;  // Needs no percent-encoding.
    std::map<std::string, std::string> query;
    std::map<std::string, std::string> headers;  // By lowercase name.
    ByteView body;
    // The store may work on it for minutes, and send nothing or only white space meanwhile.
    bool is_slow = false;
  };
  // What the store expects in a signature.
  struct SigningState {
    std::string region;
    std::chrono::seconds clock_offset{};  // From the local clock to the store's.

    bool operator==(const SigningState&) const = default;
  };
  struct Response {
    int status = 0;
    Bytes body;
    std::string entity_tag;
    std::string content_range;
    bool is_versioned = false;
  };

  // Runs `operation` on one of the threads.
  template <typename T, typename Operation>
  void RunOperation(Callback<T> callback, Operation operation);
  // Repeats a request that the store refuses for its region or time, and signs later ones accordingly.
  Result<Response> SendRequest(const Request& request);
  // Corrects `signing` if the store has refused the signature for it.
  Result<Response> SendSignedRequest(const Request& request, SigningState& signing);
  std::map<std::string, std::string> CreateHeaders(const Request& request, const SigningState& signing) const;
  Status DeleteVersions(const std::string& key);

  EventLoop& loop_;
  const S3Config config_;
  std::mutex signing_mutex_;
  SigningState signing_{config_.region};  // Guarded by `signing_mutex_`.
  size_t pending_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::map<std::string, std::unique_ptr<S3Client>> other_buckets_;
  CallbackGuard guard_;
  ThreadPool threads_;
};

}  // namespace ronde
