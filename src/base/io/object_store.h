#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace ronde {

// One bucket of an S3-compatible store. Each operation calls back once, and does not retry. kNotFound means
// that the store has denied having the object. After any other error a write may have been applied.
class ObjectStore {
 public:
  template <typename T>
  using Callback = std::function<void(Result<T>)>;

  // Each part of an upload but the last has at least this size.
  static constexpr size_t kMinPartSize = 5 << 20;
  static constexpr size_t kMaxPartCount = 10'000;

  virtual ~ObjectStore() = default;

  // Without a trailing '/'.
  virtual std::string GetBucketUrl() const = 0;
  // Returns the bucket at `url`, with the same credentials. It lives as long as this object.
  virtual ObjectStore& OpenBucket(const std::string& url) = 0;
  // The URL of `key`.
  std::string GetLocation(const std::string& key) const { return GetBucketUrl() + "/" + key; }

  virtual void PutObject(std::string key, std::string content_type, Bytes data,
                         Callback<std::monostate> callback) = 0;
  // Returns fewer than `size` bytes at the end of the object. `size` is positive.
  virtual void ReadObject(std::string key, uint64_t offset, size_t size, Callback<Bytes> callback) = 0;
  // Deletes every version. Succeeds if the object is absent.
  virtual void DeleteObject(std::string key, Callback<std::monostate> callback) = 0;

  // Returns the ID of a multipart upload.
  virtual void CreateUpload(std::string key, std::string content_type, Callback<std::string> callback) = 0;
  // Returns the part's entity tag. `part_number` starts at 1.
  virtual void UploadPart(std::string key, std::string upload_id, size_t part_number,
                          std::shared_ptr<const Bytes> data, Callback<std::string> callback) = 0;
  virtual void CompleteUpload(std::string key, std::string upload_id, std::vector<std::string> entity_tags,
                              Callback<std::monostate> callback) = 0;
  // Discards the unfinished upload `upload_id` of `key`, or all of them if it is empty.
  virtual void AbortUploads(std::string key, std::string upload_id, Callback<std::monostate> callback) = 0;
};

}  // namespace ronde
