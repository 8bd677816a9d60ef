#pragma once

#include <map>
#include <memory>

#include "base/io/object_store.h"
#include "base/io/task.h"
#include "recording/model/timeline.h"

namespace ronde {

// The objects of one attempt to upload a recording.
struct ObjectKeys {
  ObjectKeys(const RecordingId& recording_id, const UploadState& upload, uint32_t attempt);

  std::string directory;  // Ends with '/'.
  std::string video = directory + std::string(UploadedCopy::kVideoName);
  std::string manifest = directory + std::string(UploadedCopy::kManifestName);
  std::string index = directory + "index.bin";
};

// Where each segment is in the MP4 file. Stored: append only.
struct ObjectIndex {
  struct Entry {
    SegmentInfo info;
    uint64_t offset = 0;
    uint32_t size = 0;

    RONDE_SERIALIZE(info, offset, size)
  };

  // Three weeks of video with one track ledger.
  static constexpr size_t kMaxEncodedSize = 512 << 20;

  std::map<uint64_t, Entry> entries;  // By the index in the recording.
  bool includes_late_audio = false;   // See UploadedCopy.

  Bytes Encode() const;
  static Result<ObjectIndex> Decode(ByteView bytes, std::string_view key);
  RONDE_SERIALIZE(entries, includes_late_audio)
};

// Reads the segments of recordings whose replicas were dropped. Each `record` has an uploaded copy.
class UploadedSegments {
 public:
  // `store` is null if the node has none.
  explicit UploadedSegments(ObjectStore* store) : store_(store) {}

  Task<Status> ListSegments(RecordingId recording_id, RecordingRecord record, uint32_t ledger_number,
                            LedgerListing& listing);
  Task<Result<Segment>> ReadSegment(RecordingId recording_id, RecordingRecord record, uint64_t segment_index);
  // The next read gets the index from the store.
  void EvictIndex(const RecordingId& recording_id, const RecordingRecord& record);

 private:
  using IndexPointer = std::shared_ptr<const ObjectIndex>;

  Task<Result<IndexPointer>> LoadIndex(std::string bucket_url, ObjectKeys keys);
  Task<Result<Bytes>> ReadObject(std::string bucket_url, std::string key, uint64_t offset, size_t size);

  ObjectStore* const store_;
  // By key, with the number of the last use. An object never changes.
  std::map<std::string, std::pair<uint64_t, IndexPointer>> cached_indexes_;
  uint64_t use_count_ = 0;
};

}  // namespace ronde
