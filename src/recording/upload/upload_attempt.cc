#include "recording/upload/upload_attempt.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/crypto/sha256.h"
#include "base/hash.h"
#include "recording/playback/media_segment.h"
#include "recording/playback/mp4_writer.h"
#include "recording/playback/restorable_segment.h"
#include "recording/reader/speech_reader.h"
#include "recording/upload/manifest.h"

namespace ronde {
namespace {

// A month of video.
constexpr size_t kMaxManifestSize = 512 << 20;
constexpr TimeDelta kMaxBurst = 20ms;
// Of one request, so that a brief fault of the store does not restart a long upload.
constexpr int kMaxAttemptCount = 4;
constexpr BackoffPolicy kRetryPolicy = {.initial_delay = 1s, .max_delay = 8s};
// A request is repeated for this long, plus the time that the upload has taken before it. A new attempt then
// costs less than waiting, and another node may make it.
constexpr TimeDelta kMinRetryDuration = 15s;

// The MP4 file so far. A worker thread extends it while the upload waits, and can outlive the upload.
struct VideoFile {
  explicit VideoFile(const Playlist& playlist)
      : part_size(SelectPartSize(playlist.entries.back().start_time)), seek_index(playlist.entries.size()) {}

  const size_t part_size;
  Bytes part;  // Not yet uploaded.
  uint64_t size = 0;
  Sha256 hash;  // Of the parts that were read back.
  ObjectIndex index;
  Mp4SeekIndex seek_index;
  size_t seek_index_offset = 0;
  std::map<uint64_t, std::string> digests;
  // Those of the entry that is appended next.
  std::map<uint64_t, Segment> source_segments;
  SpeechTracks speech;

  void AppendData(ByteView data) {
    part.reserve(part_size + (1 << 20));
    AppendBytes(part, data);
    size += data.size();
  }

  // `data` was created from `segment`, or is empty.
  Status AppendSegment(uint64_t segment_index, const Segment& segment, Bytes& data) {
    if (Status status = AppendRestorationBox(segment, data); !status) return status;
    // The replicas may be dropped on the strength of this.
    if (const Result<Segment> restored = RestoreSegment(segment.info, data); !restored)
      return restored.GetError();
    index.entries[segment_index] = {segment.info, size, static_cast<uint32_t>(data.size())};
    AppendData(data);
    return kOk;
  }

  Status AppendEntry(const PlaylistEntry& entry) {
    if (size == 0) {
      AppendData(CreateInitializationSegment());
      seek_index_offset = size;
      AppendData(seek_index.WriteBoxes());
    }
    Result<Bytes> data = CreateMediaSegment(entry, source_segments, speech);
    if (!data) return data.GetError();
    if (const std::optional<uint64_t> segment_index = entry.segment_index) {
      if (Status status = AppendSegment(*segment_index, source_segments.at(*segment_index), *data); !status)
        return status;
      digests[*segment_index] = ComputeSha256(*data);
    } else {
      AppendData(*data);
    }
    seek_index.AddMediaSegment(*data);
    return kOk;
  }

  Status AppendTrackSegment(uint64_t segment_index, const Segment& segment) {
    Bytes data;
    Status status = AppendSegment(segment_index, segment, data);
    seek_index.AddTrailingBytes(data.size());
    return status;
  }
};

class UploadAttempt {
 public:
  UploadAttempt(UploadContext& context, StoredRecording recording, std::string upload_id)
      : context_(context),
        recording_(std::move(recording)),
        keys_(recording_.id, *recording_.record.upload, recording_.record.upload->attempt_count),
        upload_id_(std::move(upload_id)) {}

  Task<Result<UploadedCopy>> Run() {
    const Result<RecordingTimeline> timeline = co_await ReadUploadTimeline(context_, recording_.id);
    if (!timeline) co_return timeline.GetError();
    const Playlist playlist = CreatePlaylist(*timeline, PlaylistKind::kSnapshot);
    if (playlist.entries.empty()) co_return Error{ErrorCode::kInternal, "the timeline is empty"};
    file_ = std::make_shared<VideoFile>(playlist);
    Status status = co_await UploadVideo(playlist, timeline->track_segment_indexes);
    for (const Range& range : parts_) {
      if (status) status = co_await VerifyPart(range);
    }
    if (!status) co_return status.GetError();
    UploadedCopy copy = DescribeCopy(*timeline, playlist);
    const Bytes index = file_->index.Encode();
    const std::string manifest = FormatManifest(*timeline, playlist, copy, file_->index, file_->digests);
    copy.manifest_hash = ComputeHash(AsBytes(manifest));
    status = co_await PutObject(keys_.index, "application/octet-stream", index);
    if (status) status = co_await PutObject(keys_.manifest, "application/json", AsBytes(manifest));
    if (!status) co_return status.GetError();
    co_return copy;
  }

 private:
  struct Range {
    uint64_t offset = 0;
    size_t size = 0;
    uint64_t hash = 0;
  };

  template <typename T, typename Method, typename... Arguments>
  Task<Result<T>> CallWithRetries(Method method, const Arguments&... arguments) {
    Backoff backoff(kRetryPolicy);
    const Timestamp request_time = context_.recording.scheduler.GetNow();
    const Timestamp deadline = request_time + kMinRetryDuration + (request_time - start_time_);
    while (true) {
      Result<T> result = co_await context_.CallStore<T>(method, arguments...);
      if (result || result.GetError().code == ErrorCode::kNotFound ||
          backoff.GetRetryCount() + 1 == kMaxAttemptCount ||
          context_.recording.scheduler.GetNow() >= deadline)
        co_return result;
      co_await SleepFor(context_.recording.scheduler, backoff.TakeDelay(context_.recording.scheduler));
    }
  }

  Task<bool> WaitForRate(Pacer& pacer, size_t byte_count) const {
    return pacer.WaitForTurn(context_.config.max_rate.GetTransmissionTime(static_cast<int64_t>(byte_count)),
                             kMaxBurst);
  }

  Task<Status> UploadVideo(const Playlist& playlist, const std::vector<uint64_t>& track_segment_indexes) {
    Status status = kOk;
    for (const PlaylistEntry& entry : playlist.entries) {
      if (status) status = co_await AppendEntry(entry);
      while (status && IsPartFull()) status = co_await FinishPart();
    }
    for (const uint64_t index : track_segment_indexes) {
      if (!status) break;
      const Result<Segment> segment = co_await ReadSegment(index);
      status = segment ? file_->AppendTrackSegment(index, *segment) : Status(segment.GetError());
      while (status && IsPartFull()) status = co_await FinishPart();
    }
    if (status && !file_->part.empty()) status = co_await FinishPart();
    if (!status) co_return status;
    std::ranges::copy(file_->seek_index.WriteBoxes(), &first_part_[file_->seek_index_offset]);
    status = co_await UploadPart(0, first_part_);
    if (!status) co_return status;
    status = co_await CallWithRetries<std::monostate>(&ObjectStore::CompleteUpload, keys_.video, upload_id_,
                                                      entity_tags_);
    // An earlier request may have completed the upload. Reading it back decides.
    co_return status || status.GetError().code == ErrorCode::kNotFound ? kOk : status;
  }

  Task<Result<Segment>> ReadSegment(uint64_t index) {
    Result<Segment> segment =
        co_await context_.reader.FetchSavedSegment(recording_.id, recording_.record, index);
    // The segment may have moved since the record was read.
    if (!segment) segment = co_await context_.reader.ReadSavedSegment(recording_.id, index);
    if (segment) co_await WaitForRate(context_.write_pacer, segment->data.size());
    co_return segment;
  }

  Task<Status> AppendEntry(const PlaylistEntry& entry) {
    std::map<uint64_t, Segment> previous_segments = std::exchange(file_->source_segments, {});
    const std::vector<uint64_t> indexes = ListSourceSegments(entry);
    for (const uint64_t index : indexes) {
      if (file_->source_segments.insert(previous_segments.extract(index)).inserted) continue;
      Result<Segment> segment = co_await ReadSegment(index);
      if (!segment) co_return segment.GetError();
      file_->source_segments[index] = *std::move(segment);
    }
    if (std::optional<SpeechQuery> query = CreateSpeechQuery(entry)) {
      query->is_strict = true;
      Result<SpeechTracks> speech = co_await speech_reader_.ReadSpeech(recording_, *query);
      if (!speech) co_return speech.GetError();
      file_->speech = *std::move(speech);
    }
    const std::function<Status()> work = [file = file_, entry] { return file->AppendEntry(entry); };
    co_return co_await RunOnWorker(work);
  }

  Task<Status> RunOnWorker(std::function<Status()> work) {
    Channel<bool> completions;
    const auto status = std::make_shared<Status>(kOk);
    context_.worker_pool.SubmitWork(
        {.work = [work, status] { *status = work(); },
         .on_complete = [callback = completions.CreateCallback()]() mutable { callback(true); }});
    co_await completions.Receive();
    co_return *status;
  }

  bool IsPartFull() const { return file_->part.size() >= file_->part_size; }

  Task<Status> FinishPart() {
    Bytes part = std::exchange(file_->part, {});
    const size_t size = std::min(part.size(), file_->part_size);
    parts_.push_back({file_->size - part.size(), size});
    entity_tags_.emplace_back();
    AppendBytes(file_->part, ByteView(part).subspan(size));
    part.resize(size);
    if (parts_.size() > 1) co_return co_await UploadPart(parts_.size() - 1, part);
    first_part_ = std::move(part);
    co_return kOk;
  }

  // Empties `data`. The main thread does not copy it, which would delay live frames by milliseconds.
  Task<Status> UploadPart(size_t part_index, Bytes& data) {
    const size_t part_number = part_index + 1;
    const auto part = std::make_shared<const Bytes>(std::exchange(data, {}));
    parts_[part_index].hash = ComputeHash(*part);
    const Result<std::string> entity_tag = co_await CallWithRetries<std::string>(
        &ObjectStore::UploadPart, keys_.video, upload_id_, part_number, part);
    if (!entity_tag) co_return entity_tag.GetError();
    entity_tags_[part_index] = *entity_tag;
    context_.recording.counters.GetCounter("recording_bytes_uploaded") += part->size();
    co_return kOk;
  }

  Task<Status> PutObject(const std::string& key, std::string content_type, ByteView content) {
    const Bytes data(content.begin(), content.end());
    const Status status =
        co_await CallWithRetries<std::monostate>(&ObjectStore::PutObject, key, content_type, data);
    if (!status) co_return status;
    const Range range{0, data.size(), ComputeHash(data)};
    const Result<Bytes> copy = co_await ReadVerifiedRange(key, range);
    co_return copy ? kOk : Status(copy.GetError());
  }

  Task<Status> VerifyPart(Range range) {
    Result<Bytes> data = co_await ReadVerifiedRange(keys_.video, range);
    if (!data) co_return data.GetError();
    const std::function<Status()> work = [file = file_, part = std::make_shared<Bytes>(*std::move(data))] {
      file->hash.AddData(*part);
      return Status(kOk);
    };
    co_return co_await RunOnWorker(work);
  }

  Task<Result<Bytes>> ReadVerifiedRange(const std::string& key, Range range) {
    co_await WaitForRate(context_.read_pacer, range.size);
    Result<Bytes> data =
        co_await CallWithRetries<Bytes>(&ObjectStore::ReadObject, key, range.offset, range.size);
    if (!data) co_return data.GetError();
    if (ComputeHash(*data) == range.hash) co_return std::move(data);
    co_return Error{ErrorCode::kDataCorrupted,
                    fmt::format("{} differs from what was written, within {} bytes at offset={}",
                                context_.store.GetLocation(key), range.size, range.offset)};
  }

  UploadedCopy DescribeCopy(const RecordingTimeline& timeline, const Playlist& playlist) const {
    const uint64_t segment_count = recording_.record.CountSealedSegments();
    UploadedCopy copy{.attempt = recording_.record.upload->attempt_count,
                      .time = context_.recording.scheduler.GetWallTime(),
                      .location = context_.store.GetLocation(keys_.directory),
                      .byte_count = file_->size,
                      .sha256 = file_->hash.Finish(),
                      .segment_count = segment_count,
                      .lost_segment_count =
                          segment_count - std::min<uint64_t>(segment_count, timeline.CountReadableSegments()),
                      .duration = playlist.entries.back().start_time + playlist.entries.back().duration};
    for (const TimelineGap& gap : timeline.gaps) {
      if (gap.reason != GapReason::kNoVideo) copy.lost_duration += gap.end_time - gap.start_time;
    }
    return copy;
  }

  UploadContext& context_;
  const StoredRecording recording_;
  const ObjectKeys keys_;
  const std::string upload_id_;
  const Timestamp start_time_ = context_.recording.scheduler.GetNow();
  SpeechReader speech_reader_{context_.recording, context_.reader};
  std::shared_ptr<VideoFile> file_;
  // It has the seek index, so it is uploaded last.
  Bytes first_part_;
  std::vector<Range> parts_;
  std::vector<std::string> entity_tags_;
};

Task<Result<ObjectIndex>> ReadIndex(UploadContext& context, ObjectKeys keys) {
  const Result<Bytes> bytes = co_await context.CallStore<Bytes>(&ObjectStore::ReadObject, keys.index,
                                                                uint64_t{0}, ObjectIndex::kMaxEncodedSize);
  if (!bytes) co_return bytes.GetError();
  co_return ObjectIndex::Decode(*bytes, keys.index);
}

Task<Status> VerifyManifest(UploadContext& context, StoredRecording recording) {
  const UploadState& upload = *recording.record.upload;
  const ObjectKeys keys(recording.id, upload, upload.copy->attempt);
  const Result<Bytes> manifest = co_await context.CallStore<Bytes>(&ObjectStore::ReadObject, keys.manifest,
                                                                   uint64_t{0}, kMaxManifestSize);
  if (!manifest && manifest.GetError().code != ErrorCode::kNotFound) co_return manifest.GetError();
  if (manifest && IsManifestOfCopy(AsText(*manifest), *upload.copy)) co_return kOk;
  co_return Error{ErrorCode::kDataCorrupted,
                  fmt::format("{} is missing or damaged", context.store.GetLocation(keys.manifest))};
}

}  // namespace

size_t SelectPartSize(TimeDelta duration) {
  constexpr size_t kMinSize = 8 << 20;
  // ObjectStore::kMaxPartCount parts of it hold 500 GB.
  constexpr size_t kMaxSize = 48 << 20;
  // About ten times the rate of an ordinary recording.
  constexpr size_t kMaxBytesPerSecond = 2 << 20;
  return std::clamp(duration / 1s * kMaxBytesPerSecond / ObjectStore::kMaxPartCount, kMinSize, kMaxSize);
}

Task<Result<RecordingTimeline>> ReadUploadTimeline(UploadContext& context, RecordingId recording_id) {
  Result<RecordingTimeline> timeline =
      co_await context.reader.ReadEntries(recording_id, UnreachableSegments::kMarkAsGap);
  if (!timeline || timeline->unreachable_segment_count == 0) co_return timeline;
  co_return Error{ErrorCode::kUnavailable, fmt::format("no node that stores {} saved segments answers",
                                                       timeline->unreachable_segment_count)};
}

Task<Result<UploadedCopy>> UploadObjects(UploadContext& context, StoredRecording recording,
                                         std::string upload_id) {
  UploadAttempt attempt(context, std::move(recording), std::move(upload_id));
  co_return co_await attempt.Run();
}

Task<Status> VerifyObjects(UploadContext& context, StoredRecording recording) {
  recording.record.DropReplicas();
  // The node's reader may have cached the index.
  RecordingReader reader(context.recording, &context.store);
  const Result<RecordingTimeline> timeline = co_await reader.ListTimeline(recording.id, recording.record);
  if (!timeline) co_return timeline.GetError();
  if (timeline->CountReadableSegments() != recording.record.CountSealedSegments()) {
    co_return Error{ErrorCode::kDataCorrupted,
                    fmt::format("the uploaded index lists {} of {} segments",
                                timeline->CountReadableSegments(), recording.record.CountSealedSegments())};
  }
  std::vector<uint64_t> indexes = timeline->track_segment_indexes;
  for (const TimelineSegment& entry : timeline->segments) indexes.push_back(entry.index);
  for (const uint64_t index : indexes) {
    const Result<Segment> segment = co_await reader.FetchSavedSegment(recording.id, recording.record, index);
    if (!segment) co_return segment.GetError();
    co_await context.read_pacer.WaitForTurn(context.config.max_rate.GetTransmissionTime(segment->info.size),
                                            kMaxBurst);
  }
  co_return co_await VerifyManifest(context, recording);
}

Task<Result<std::optional<uint64_t>>> CountIndexedSegments(UploadContext& context, ObjectKeys keys) {
  const Result<ObjectIndex> index = co_await ReadIndex(context, keys);
  if (!index && index.GetError().code == ErrorCode::kNotFound) co_return std::optional<uint64_t>();
  if (!index && index.GetError().code != ErrorCode::kDataCorrupted) co_return index.GetError();
  // The MP4 file of a corrupt index may have any number.
  co_return std::optional<uint64_t>(index ? index->entries.size() : UINT64_MAX);
}

Task<Status> DeleteObjects(ObjectStore& store, StoredRecording recording, uint32_t first_attempt,
                           uint32_t last_attempt) {
  const std::string any_upload;
  for (uint32_t attempt = first_attempt; attempt <= last_attempt; ++attempt) {
    const ObjectKeys keys(recording.id, *recording.record.upload, attempt);
    Channel<Status> results;
    store.AbortUploads(keys.video, any_upload, results.CreateCallback());
    Status status = co_await results.Receive();
    const std::array object_keys = {keys.manifest, keys.index, keys.video};
    for (const std::string& key : object_keys) {
      if (!status) break;
      store.DeleteObject(key, results.CreateCallback());
      status = co_await results.Receive();
    }
    if (!status) co_return status;
  }
  co_return kOk;
}

}  // namespace ronde
