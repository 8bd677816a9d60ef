#include "testing/simulated_io/simulated_object_store.h"

namespace ronde::simulation {
namespace {

Error MakeNotFoundError(const std::string& key) { return {ErrorCode::kNotFound, key + " does not exist"}; }

}  // namespace

template <typename T, typename Operation>
void SimulatedObjectStore::RunOperation(Callback<T> callback, Operation operation) {
  ++bucket_.request_count;
  scheduler_.ScheduleTask(scheduler_.GetNow() + bucket_.latency,
                          [this, callback = std::move(callback), operation = std::move(operation)] {
                            if (is_reachable_ && bucket_.is_available) return callback(operation());
                            callback(Error{ErrorCode::kUnavailable, "the object store does not answer"});
                          });
}

ObjectStore& SimulatedObjectStore::OpenBucket(const std::string& url) {
  if (!bucket_.other_buckets.contains(url)) return *this;
  std::unique_ptr<SimulatedObjectStore>& store = other_stores_[url];
  if (!store) store = std::make_unique<SimulatedObjectStore>(scheduler_, *bucket_.other_buckets.at(url));
  return *store;
}

void SimulatedObjectStore::PutObject(std::string key, std::string, Bytes data,
                                     Callback<std::monostate> callback) {
  RunOperation(std::move(callback), [=, this]() -> Status {
    bucket_.objects[key] = data;
    return kOk;
  });
}

void SimulatedObjectStore::ReadObject(std::string key, uint64_t offset, size_t size,
                                      Callback<Bytes> callback) {
  RunOperation(std::move(callback), [=, this]() -> Result<Bytes> {
    const auto object = bucket_.objects.find(key);
    if (object == bucket_.objects.end()) return MakeNotFoundError(key);
    const ByteView rest = ByteView(object->second).subspan(std::min(offset, object->second.size()));
    const ByteView range = rest.first(std::min(size, rest.size()));
    return Bytes(range.begin(), range.end());
  });
}

void SimulatedObjectStore::DeleteObject(std::string key, Callback<std::monostate> callback) {
  RunOperation(std::move(callback), [=, this]() -> Status {
    if (bucket_.denied_prefix && key.starts_with(*bucket_.denied_prefix))
      return Error{ErrorCode::kUnavailable, "access to " + key + " is denied"};
    bucket_.objects.erase(key);
    return kOk;
  });
}

void SimulatedObjectStore::CreateUpload(std::string key, std::string, Callback<std::string> callback) {
  RunOperation(std::move(callback),
               [this, key, upload_id = std::to_string(bucket_.request_count)]() -> Result<std::string> {
                 if (bucket_.denied_prefix && key.starts_with(*bucket_.denied_prefix))
                   return Error{ErrorCode::kUnavailable, "access to " + key + " is denied"};
                 bucket_.uploads[{key, upload_id}];
                 return upload_id;
               });
}

void SimulatedObjectStore::UploadPart(std::string key, std::string upload_id, size_t part_number,
                                      std::shared_ptr<const Bytes> data, Callback<std::string> callback) {
  if (part_timeout_) {
    scheduler_.ScheduleTask(scheduler_.GetNow() + *part_timeout_, [callback = std::move(callback)] {
      callback(Error{ErrorCode::kUnavailable, "the upload of a part has timed out"});
    });
    return;
  }
  RunOperation(std::move(callback), [=, this]() -> Result<std::string> {
    const auto upload = bucket_.uploads.find({key, upload_id});
    if (upload == bucket_.uploads.end()) return MakeNotFoundError(key);
    upload->second[part_number] = *data;
    return std::to_string(part_number);
  });
}

void SimulatedObjectStore::CompleteUpload(std::string key, std::string upload_id,
                                          std::vector<std::string> entity_tags,
                                          Callback<std::monostate> callback) {
  RunOperation(std::move(callback), [=, this]() -> Status {
    const auto upload = bucket_.uploads.extract({key, upload_id});
    if (!upload) return MakeNotFoundError(key);
    Bytes object;
    const size_t part_size = upload.mapped().at(1).size();
    for (const std::string& tag : entity_tags) {
      const Bytes& part = upload.mapped().at(std::stoull(tag));
      // The rules of Amazon S3 and of Cloudflare R2.
      if (&tag == &entity_tags.back() ? part.size() > part_size
                                      : part.size() != part_size || part_size < kMinPartSize)
        return Error{ErrorCode::kUnavailable, "part " + tag + " has an invalid size"};
      AppendBytes(object, part);
    }
    if (bucket_.corrupts_uploads) object.at(object.size() / 2) ^= 1;
    bucket_.objects[key] = std::move(object);
    return kOk;
  });
}

void SimulatedObjectStore::AbortUploads(std::string key, std::string upload_id,
                                        Callback<std::monostate> callback) {
  RunOperation(std::move(callback), [=, this]() -> Status {
    std::erase_if(bucket_.uploads, [&](const auto& upload) {
      return upload.first.first == key && (upload_id.empty() || upload.first.second == upload_id);
    });
    return kOk;
  });
}

}  // namespace ronde::simulation
