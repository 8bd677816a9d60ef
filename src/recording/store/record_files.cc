#include "recording/store/record_files.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "base/record_format.h"
#include "recording/model/record_merge.h"

namespace ronde {
namespace {

constexpr std::string_view kExtension = ".record";
// A file is never truncated, so bytes of a longer, earlier copy can follow.
//
//   | size of the copy: 4 | hash of the copy: 8 | copy |
using CopyFormat = RecordFormat<RecordCopy, 1>;
// The limit of a value in the metadata store.
constexpr size_t kMaxFileSize = 2 << 20;

std::optional<RecordCopy> DecodeFile(ByteView file, std::string_view file_name) {
  ByteReader reader(file);
  const auto size = reader.ReadInteger<uint32_t>();
  const auto hash = reader.ReadInteger<uint64_t>();
  const ByteView encoded = reader.ReadBytes(size);
  if (encoded.empty() || ComputeHash(encoded) != hash) return std::nullopt;
  Result<RecordCopy> copy = CopyFormat::Decode(AsText(encoded), file_name);
  return copy ? std::optional(*std::move(copy)) : std::nullopt;
}

}  // namespace

// The name does not reveal the call of a deleted recording.
std::string RecordFiles::GetFileName(const RecordingId& recording_id) {
  return fmt::format("{:016x}{}", ComputeHash(AsBytes(recording_id)), kExtension);
}

Task<Result<std::optional<RecordCopy>>> RecordFiles::ReadFile(std::string file_name) {
  Channel<Result<Bytes>> reads;
  disk_.ReadFile(file_name, 0, kMaxFileSize, reads.CreateCallback());
  const Result<Bytes> file = co_await reads.Receive();
  if (file) co_return DecodeFile(*file, file_name);
  if (file.GetError().code == ErrorCode::kNotFound) co_return std::optional<RecordCopy>();
  co_return file.GetError();
}

Task<Result<std::optional<RecordCopy>>> RecordFiles::ReadCopy(RecordingId recording_id) {
  if (const auto entry = write_queues_.find(recording_id); entry != write_queues_.end()) {
    Channel<bool> completions;
    entry->second.idle_callbacks.emplace_back(completions.CreateCallback());
    co_await completions.Receive();
  }
  const std::string file_name = GetFileName(recording_id);
  co_return co_await ReadFile(file_name);
}

Task<Status> RecordFiles::SaveCopy(RecordingId recording_id, RecordingRecord record) {
  const auto [entry, is_idle] = write_queues_.try_emplace(recording_id);
  WriteQueue& queue = entry->second;
  if (queue.next_record) MergeRecord(*queue.next_record, record);
  queue.next_record = std::move(record);
  Status status = kOk;
  if (!is_idle) co_return status;
  while (queue.next_record) {
    RecordingRecord next_record = *std::exchange(queue.next_record, std::nullopt);
    status = co_await MergeIntoFile(recording_id, next_record);
  }
  const std::vector<std::function<void(bool)>> callbacks = std::move(queue.idle_callbacks);
  write_queues_.erase(entry);
  for (const auto& callback : callbacks) callback(true);
  co_return status;
}

Task<Status> RecordFiles::MergeIntoFile(RecordingId recording_id, RecordingRecord record) {
  const std::string file_name = GetFileName(recording_id);
  const Result<std::optional<RecordCopy>> existing = co_await ReadFile(file_name);
  if (!existing) co_return existing.GetError();
  uint32_t generation = context_.GetClusterGeneration();
  if (const std::optional<RecordCopy>& copy = *existing) {
    if (MergeRecord(copy->record, record) ||
        (generation != copy->cluster_generation && AddObjectsToTombstone(copy->record, record)))
      generation = copy->cluster_generation;
    if (generation == copy->cluster_generation && EncodeRecord(record) == EncodeRecord(copy->record))
      co_return kOk;
  }
  const std::string encoded =
      CopyFormat::Encode({recording_id, std::move(record), generation, context_.scheduler.GetWallTime()});
  Bytes file;
  AppendBigEndian(file, static_cast<uint32_t>(encoded.size()));
  AppendBigEndian(file, ComputeHash(AsBytes(encoded)));
  AppendBytes(file, AsBytes(encoded));
  Channel<Status> completions;
  disk_.WriteFile(file_name, 0, std::move(file), completions.CreateCallback());
  const Status status = co_await completions.Receive();
  if (!status) co_return status;
  disk_.SyncFile(file_name, completions.CreateCallback());
  co_return co_await completions.Receive();
}

Task<Result<std::vector<RecordCopy>>> RecordFiles::ListCopies(std::vector<RecordingId> excluded_ids,
                                                              Status* read_status) {
  std::set<std::string> excluded_names;
  for (const RecordingId& recording_id : excluded_ids) excluded_names.insert(GetFileName(recording_id));
  Channel<Result<std::vector<FileInfo>>> listings;
  disk_.ListFiles(listings.CreateCallback());
  const Result<std::vector<FileInfo>> files = co_await listings.Receive();
  if (!files) co_return files.GetError();
  std::vector<RecordCopy> copies;
  for (const FileInfo& file : *files) {
    if (!file.name.ends_with(kExtension) || excluded_names.contains(file.name)) continue;
    Result<std::optional<RecordCopy>> copy = co_await ReadFile(file.name);
    if (!copy && read_status != nullptr) *read_status = copy.GetError();
    if (copy && *copy && ParseCallId((*copy)->recording_id)) copies.push_back(**std::move(copy));
  }
  co_return copies;
}

Task<Status> RecordFiles::RemoveCopy(RecordingId recording_id) {
  Channel<Status> removals;
  disk_.RemoveFile(GetFileName(recording_id), removals.CreateCallback());
  co_return co_await removals.Receive();
}

}  // namespace ronde
