#include "recording/reader/uploaded_segments.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/hash.h"
#include "base/record_format.h"
#include "recording/playback/restorable_segment.h"

namespace ronde {
namespace {

//   | hash of the index: 8 | index |
using IndexFormat = RecordFormat<ObjectIndex, 1>;
// The index of one hour takes 1 MB.
constexpr size_t kMaxCachedIndexCount = 32;

ObjectKeys GetKeys(const RecordingId& recording_id, const RecordingRecord& record) {
  return {recording_id, *record.upload, record.upload->copy->attempt};
}

}  // namespace

ObjectKeys::ObjectKeys(const RecordingId& recording_id, const UploadState& upload, uint32_t attempt)
    : directory(fmt::format("{}{}/{}/", upload.key_prefix, recording_id, attempt)) {}

Bytes ObjectIndex::Encode() const {
  const std::string encoded = IndexFormat::Encode(*this);
  Bytes bytes;
  AppendBigEndian(bytes, ComputeHash(AsBytes(encoded)));
  AppendBytes(bytes, AsBytes(encoded));
  return bytes;
}

Result<ObjectIndex> ObjectIndex::Decode(ByteView bytes, std::string_view key) {
  ByteReader reader(bytes);
  const auto hash = reader.ReadInteger<uint64_t>();
  if (hash == ComputeHash(reader.GetRemaining()))
    return IndexFormat::Decode(AsText(reader.GetRemaining()), key);
  return Error{ErrorCode::kDataCorrupted, fmt::format("the object {} is corrupt", key)};
}

Task<Status> UploadedSegments::ListSegments(RecordingId recording_id, RecordingRecord record,
                                            uint32_t ledger_number, LedgerListing& listing) {
  const ObjectKeys keys = GetKeys(recording_id, record);
  const std::string bucket_url = record.upload->GetCopyBucketUrl();
  const Result<IndexPointer> index = co_await LoadIndex(bucket_url, keys);
  if (!index) co_return index.GetError();
  const auto& entries = (*index)->entries;
  const uint64_t first_index = record.GetFirstSegmentIndex(ledger_number);
  for (auto entry = entries.lower_bound(first_index);
       entry != entries.end() && entry->first < first_index + kMaxLedgerSegments; ++entry)
    listing.segments[entry->second.info.index] = entry->second.info;
  co_return kOk;
}

Task<Result<Segment>> UploadedSegments::ReadSegment(RecordingId recording_id, RecordingRecord record,
                                                    uint64_t segment_index) {
  const ObjectKeys keys = GetKeys(recording_id, record);
  const std::string bucket_url = record.upload->GetCopyBucketUrl();
  const Result<IndexPointer> index = co_await LoadIndex(bucket_url, keys);
  if (!index) co_return index.GetError();
  const auto entry = (*index)->entries.find(segment_index);
  if (entry == (*index)->entries.end())
    co_return Error{ErrorCode::kDataCorrupted,
                    fmt::format("segment={} was lost before the upload", segment_index)};
  const Result<Bytes> media_segment =
      co_await ReadObject(bucket_url, keys.video, entry->second.offset, entry->second.size);
  if (!media_segment) co_return media_segment.GetError();
  co_return RestoreSegment(entry->second.info, *media_segment);
}

void UploadedSegments::EvictIndex(const RecordingId& recording_id, const RecordingRecord& record) {
  cached_indexes_.erase(GetKeys(recording_id, record).index);
}

Task<Result<UploadedSegments::IndexPointer>> UploadedSegments::LoadIndex(std::string bucket_url,
                                                                         ObjectKeys keys) {
  if (const auto cached = cached_indexes_.find(keys.index); cached != cached_indexes_.end()) {
    cached->second.first = ++use_count_;
    co_return cached->second.second;
  }
  const Result<Bytes> bytes = co_await ReadObject(bucket_url, keys.index, 0, ObjectIndex::kMaxEncodedSize);
  Result<ObjectIndex> index = bytes ? ObjectIndex::Decode(*bytes, keys.index) : bytes.GetError();
  if (!index) co_return index.GetError();
  if (cached_indexes_.size() >= kMaxCachedIndexCount) {
    cached_indexes_.erase(
        std::ranges::min_element(cached_indexes_, {}, [](const auto& entry) { return entry.second.first; }));
  }
  const auto pointer = std::make_shared<const ObjectIndex>(*std::move(index));
  cached_indexes_[keys.index] = {++use_count_, pointer};
  co_return pointer;
}

Task<Result<Bytes>> UploadedSegments::ReadObject(std::string bucket_url, std::string key, uint64_t offset,
                                                 size_t size) {
  if (store_ == nullptr)
    co_return Error{ErrorCode::kUnavailable,
                    "the recording is in object storage, and this node has no object_storage_url"};
  Channel<Result<Bytes>> reads;
  // The configured URL may be a new address of the same bucket, and the stored one may no longer answer.
  store_->ReadObject(key, offset, size, reads.CreateCallback());
  Result<Bytes> bytes = co_await reads.Receive();
  if (!bytes && bucket_url != store_->GetBucketUrl()) {
    store_->OpenBucket(bucket_url).ReadObject(key, offset, size, reads.CreateCallback());
    Result<Bytes> former_bytes = co_await reads.Receive();
    // The object is lost only if both deny having it.
    if (former_bytes || bytes.GetError().code == ErrorCode::kNotFound) bytes = std::move(former_bytes);
  }
  // Not kNotFound, which would deny the existence of the recording.
  if (!bytes && bytes.GetError().code == ErrorCode::kNotFound)
    co_return Error{ErrorCode::kDataCorrupted, bytes.GetError().message};
  co_return bytes;
}

}  // namespace ronde
