#include "call/protocol/meeting_note_snapshots.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/hash.h"
#include "base/record_format.h"

namespace ronde {
namespace {

struct Snapshot {
  uint64_t sequence_number = 0;
  std::vector<MeetingNote> notes;

  RONDE_SERIALIZE(sequence_number, notes)
};
using SnapshotFormat = RecordFormat<Snapshot, 1>;
constexpr std::string_view kSnapshotExtension = ".meetings";

std::string GetSnapshotName(uint64_t sequence_number) {
  return fmt::format("{}{}", sequence_number % 2, kSnapshotExtension);
}

// Returns an empty snapshot if a crash tore the write.
Snapshot DecodeSnapshot(ByteView file) {
  ByteReader reader(file);
  const auto size = reader.ReadInteger<uint32_t>();
  const auto hash = reader.ReadInteger<uint64_t>();
  const ByteView encoded = reader.ReadBytes(size);
  if (reader.HasFailed() || ComputeHash(encoded) != hash) return {};
  Result<Snapshot> snapshot = SnapshotFormat::Decode(AsText(encoded), kSnapshotExtension);
  return snapshot ? *std::move(snapshot) : Snapshot();
}

}  // namespace

void MeetingNoteSnapshots::LoadNotes(const std::vector<FileInfo>& files,
                                     std::function<void(std::vector<MeetingNote>)> callback) {
  const auto is_snapshot = [](const FileInfo& file) { return file.name.ends_with(kSnapshotExtension); };
  const auto pending_count = std::make_shared<ptrdiff_t>(std::ranges::count_if(files, is_snapshot));
  if (*pending_count == 0) return callback({});
  const auto newest = std::make_shared<Snapshot>();
  const auto handle_file = [=, this, callback = std::move(callback)](const Result<Bytes>& file) {
    Snapshot snapshot = file ? DecodeSnapshot(*file) : Snapshot();
    if (snapshot.sequence_number > newest->sequence_number) *newest = std::move(snapshot);
    sequence_number_ = newest->sequence_number;
    if (--*pending_count == 0) callback(std::move(newest->notes));
  };
  for (const FileInfo& file : files) {
    if (is_snapshot(file)) disk_.ReadFile(file.name, 0, file.size, guard_.Bind(handle_file));
  }
}

void MeetingNoteSnapshots::WriteNotes(std::vector<MeetingNote> notes, std::function<void(Status)> callback) {
  if (notes.empty()) {
    for (const uint64_t number : {0, 1}) disk_.RemoveFile(GetSnapshotName(number), [](const Status&) {});
    return callback(kOk);
  }
  const std::string encoded = SnapshotFormat::Encode({sequence_number_ + 1, std::move(notes)});
  Bytes file;
  AppendBigEndian(file, static_cast<uint32_t>(encoded.size()));
  AppendBigEndian(file, ComputeHash(AsBytes(encoded)));
  AppendBytes(file, AsBytes(encoded));
  const std::string name = GetSnapshotName(sequence_number_ + 1);
  const auto finish_write = [this, callback = std::move(callback)](const Status& status) {
    if (status) ++sequence_number_;
    callback(status);
  };
  disk_.WriteFile(name, 0, std::move(file), guard_.Bind([=, this](const Status& status) {
    status ? disk_.SyncFile(name, guard_.Bind(finish_write)) : finish_write(status);
  }));
}

}  // namespace ronde
