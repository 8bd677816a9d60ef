#pragma once

#include "recording/upload/upload_context.h"

namespace ronde {

// Tells other nodes the URL of `store`, which is null on a node without object storage.
Registration ServeBucketUrl(Messenger& messenger, const ObjectStore* store);

// Finds out whether all live nodes upload to this node's bucket. While a change of the bucket has reached
// only some, no node can tell which bucket the operator will keep.
class BucketAgreement {
 public:
  explicit BucketAgreement(UploadContext& context) : context_(context) {}

  // Fails if a live node has another bucket, or does not answer.
  Task<Status> CheckBuckets();

 private:
  UploadContext& context_;
  // A node's bucket changes only with a restart, which changes the view.
  std::optional<ViewVersion> agreed_version_;
  Error last_error_;
  Timestamp retry_time_ = Timestamp::min();
};

}  // namespace ronde
