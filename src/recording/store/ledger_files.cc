#include "recording/store/ledger_files.h"

#include <fmt/format.h>

#include <charconv>

#include "base/fixed_layout.h"
#include "base/hash.h"

namespace ronde {
namespace {

constexpr std::string_view kDataExtension = ".segments";
constexpr std::string_view kIndexExtension = ".index";

// An index entry, at `index * kEntrySize`. It never spans two disk sectors.
//
//   | version: 1 | SegmentInfo: 55 | hash of the first 56 bytes, seeded by the file name: 8 |
constexpr size_t kEntrySize = 64;
constexpr size_t kHashOffset = 56;
constexpr uint8_t kFormatVersion = 1;
// In place of the version. The entry then has only zeros and the hash.
constexpr uint8_t kConfirmationMark = 0xff;

std::string GetFileName(const LedgerId& ledger_id, std::string_view extension) {
  return fmt::format("{}.{}.{}{}", ledger_id.recording_id, ledger_id.number, ToInteger(ledger_id.epoch),
                     extension);
}

// Removes the last '.' and what follows from `text`. Returns the number that followed, or zero.
uint64_t RemoveNumberSuffix(std::string_view& text) {
  const size_t separator_index = text.rfind('.');
  if (separator_index == std::string_view::npos) return 0;
  uint64_t number = 0;
  std::from_chars(text.data() + separator_index + 1, text.data() + text.size(), number);
  text = text.substr(0, separator_index);
  return number;
}

std::optional<LedgerId> ParseFileName(std::string_view file_name) {
  const std::string_view extension = file_name.ends_with(kDataExtension) ? kDataExtension : kIndexExtension;
  if (!file_name.ends_with(extension)) return std::nullopt;
  std::string_view stem = file_name.substr(0, file_name.size() - extension.size());
  LedgerId ledger_id;
  ledger_id.epoch = Epoch{RemoveNumberSuffix(stem)};
  ledger_id.number = static_cast<uint32_t>(RemoveNumberSuffix(stem));
  ledger_id.recording_id = stem;
  if (!ParseCallId(stem) || GetFileName(ledger_id, extension) != file_name) return std::nullopt;
  return ledger_id;
}

using EntryLayout = FixedLayout<Fields<SegmentInfo, 11>>;

uint64_t ComputeEntryHash(ByteView entry, std::string_view file_name) {
  return ComputeHash(entry.first(kHashOffset), ComputeHash(AsBytes(file_name)));
}

Bytes EncodeEntry(const SegmentInfo& info, std::string_view file_name) {
  Bytes entry{kFormatVersion};
  EntryLayout::AppendSerialized(entry, info);
  RONDE_CHECK(entry.size() <= kHashOffset);
  entry.resize(kHashOffset);
  AppendBigEndian(entry, ComputeEntryHash(entry, file_name));
  return entry;
}

Bytes EncodeConfirmation(std::string_view file_name) {
  Bytes entry(kHashOffset);
  entry.front() = kConfirmationMark;
  AppendBigEndian(entry, ComputeEntryHash(entry, file_name));
  return entry;
}

std::optional<SegmentInfo> DecodeEntry(ByteView entry, std::string_view file_name) {
  if (entry.front() != kFormatVersion ||
      LoadBigEndian<uint64_t>(entry.data() + kHashOffset) != ComputeEntryHash(entry, file_name)) {
    return std::nullopt;
  }
  return *EntryLayout::Deserialize<SegmentInfo>(entry.subspan(1));
}

}  // namespace

// The data is durable before its index entry exists, so a listed segment is never a torn write.
Task<Status> LedgerFiles::WriteSegment(LedgerId ledger_id, Segment segment) {
  const std::string data_file_name = GetFileName(ledger_id, kDataExtension);
  Status status = co_await WriteDurably(data_file_name, segment.info.file_offset, std::move(segment.data));
  const std::string index_file_name = GetFileName(ledger_id, kIndexExtension);
  const Bytes entry = EncodeEntry(segment.info, index_file_name);
  if (status) status = co_await WriteDurably(index_file_name, segment.info.index * kEntrySize, entry);
  if (status) {
    synced_ledgers_.insert(ledger_id);
    corrupt_segments_.erase({ledger_id, segment.info.index});
    unsynced_segments_.erase({ledger_id, segment.info.index});
  } else {
    unsynced_segments_.emplace(ledger_id, segment.info.index);
  }
  co_return status;
}

Task<Result<Segment>> LedgerFiles::ReadSegment(LedgerId ledger_id, uint32_t index) {
  const Result<std::vector<SegmentInfo>> entries = co_await ReadIndex(ledger_id, index, index + 1);
  if (!entries) co_return entries.GetError();
  const std::string file_name = GetFileName(ledger_id, kDataExtension);
  if (entries->empty()) {
    co_return Error{ErrorCode::kNotFound, fmt::format("file={} has no segment index={}", file_name, index)};
  }
  Segment segment{.info = entries->front()};
  Channel<Result<Bytes>> reads;
  disk_.ReadFile(file_name, segment.info.file_offset, segment.info.size, reads.CreateCallback());
  Result<Bytes> data = co_await reads.Receive();
  // A disk that hangs shows nothing about the copy.
  if (!data && data.GetError().code == ErrorCode::kTimeout) co_return data.GetError();
  if (data) segment.data = std::move(*data);
  if (segment.IsIntact()) {
    corrupt_segments_.erase({ledger_id, index});
    co_return segment;
  }
  corrupt_segments_.emplace(ledger_id, index);
  co_return Error{ErrorCode::kDataCorrupted,
                  fmt::format("segment index={} in file={} is corrupt: {}", index, file_name,
                              data ? "checksum mismatch" : data.GetError().message)};
}

Task<Result<std::vector<SegmentInfo>>> LedgerFiles::ListSegments(LedgerId ledger_id, uint32_t begin_index,
                                                                 uint32_t end_index) {
  const std::string file_name = GetFileName(ledger_id, kIndexExtension);
  const uint64_t failure_count = GetSyncFailureCount(file_name);
  Result<std::vector<SegmentInfo>> entries = co_await ReadIndex(ledger_id, begin_index, end_index);
  if (!entries || entries->empty()) co_return entries;
  // An entry can be in the page cache only, if its writer was killed or is still syncing.
  const Status status = co_await SyncFile(file_name, failure_count);
  // Repair overwrites an unsynced copy, which a failing disk can destroy. So durable ones must not be marked.
  if (!status && !synced_ledgers_.contains(ledger_id)) {
    for (const SegmentInfo& info : *entries) unsynced_segments_.emplace(ledger_id, info.index);
  }
  if (!status) co_return status.GetError();
  std::erase_if(*entries, [&](const SegmentInfo& info) {
    return IsKnownCorrupt(ledger_id, info.index) || unsynced_segments_.contains({ledger_id, info.index});
  });
  co_return entries;
}

Task<Result<uint32_t>> LedgerFiles::FindEndIndex(LedgerId ledger_id, uint32_t begin_index) {
  const std::string file_name = GetFileName(ledger_id, kIndexExtension);
  uint32_t end_index = begin_index;
  // The file can have holes of any length, so only its end completes the search.
  for (uint32_t index = begin_index; index < kMaxLedgerSegments; index += kMaxListedSegments) {
    const Result<std::vector<SegmentInfo>> page = co_await ReadIndex(ledger_id, index, kMaxLedgerSegments);
    if (!page) co_return page.GetError();
    if (!page->empty()) end_index = page->back().index + 1;
    Channel<Result<Bytes>> reads;
    disk_.ReadFile(file_name, (index + kMaxListedSegments) * kEntrySize, 1, reads.CreateCallback());
    const Result<Bytes> next_byte = co_await reads.Receive();
    if (!next_byte && next_byte.GetError().code != ErrorCode::kNotFound) co_return next_byte.GetError();
    if (!next_byte || next_byte->empty()) break;
  }
  co_return end_index;
}

Task<Status> LedgerFiles::WriteConfirmation(const LedgerId& ledger_id, uint32_t end_index) {
  const std::string file_name = GetFileName(ledger_id, kIndexExtension);
  return WriteDurably(file_name, end_index * kEntrySize, EncodeConfirmation(file_name));
}

Task<Result<bool>> LedgerFiles::HasConfirmation(LedgerId ledger_id, uint32_t end_index) {
  const std::string file_name = GetFileName(ledger_id, kIndexExtension);
  Channel<Result<Bytes>> reads;
  disk_.ReadFile(file_name, end_index * kEntrySize, kEntrySize, reads.CreateCallback());
  const Result<Bytes> entry = co_await reads.Receive();
  if (!entry && entry.GetError().code != ErrorCode::kNotFound) co_return entry.GetError();
  co_return entry && *entry == EncodeConfirmation(file_name);
}

Task<Result<std::map<LedgerId, uint32_t>>> LedgerFiles::ListLedgers() {
  Channel<Result<std::vector<FileInfo>>> listings;
  disk_.ListFiles(listings.CreateCallback());
  const Result<std::vector<FileInfo>> files = co_await listings.Receive();
  if (!files) co_return files.GetError();
  std::map<LedgerId, uint32_t> end_indexes;
  for (const FileInfo& file : *files) {
    const std::optional<LedgerId> ledger_id = ParseFileName(file.name);
    if (!ledger_id) continue;
    uint32_t& end_index = end_indexes[*ledger_id];
    if (file.name.ends_with(kIndexExtension)) end_index = static_cast<uint32_t>(file.size / kEntrySize);
  }
  co_return end_indexes;
}

Task<Status> LedgerFiles::RemoveLedger(LedgerId ledger_id) {
  Channel<Status> removals;
  disk_.RemoveFile(GetFileName(ledger_id, kIndexExtension), removals.CreateCallback());
  disk_.RemoveFile(GetFileName(ledger_id, kDataExtension), removals.CreateCallback());
  for (int file_count = 0; file_count < 2; ++file_count) {
    const Status status = co_await removals.Receive();
    if (!status && status.GetError().code != ErrorCode::kNotFound) co_return status;
  }
  synced_ledgers_.erase(ledger_id);
  for (auto* segments : {&corrupt_segments_, &unsynced_segments_})
    segments->erase(segments->lower_bound({ledger_id, 0}),
                    segments->lower_bound({ledger_id, kMaxLedgerSegments}));
  co_return kOk;
}

// The index entries go first, so that no listed segment lacks its data.
Task<Status> LedgerFiles::RemoveSegments(LedgerId ledger_id, std::vector<SegmentInfo> segments) {
  for (const std::string_view extension : {kIndexExtension, kDataExtension}) {
    const std::string file_name = GetFileName(ledger_id, extension);
    const uint64_t failure_count = GetSyncFailureCount(file_name);
    const bool is_index = extension == kIndexExtension;
    Channel<Status> completions;
    for (const SegmentInfo& info : segments) {
      disk_.DiscardRange(file_name, is_index ? info.index * kEntrySize : info.file_offset,
                         is_index ? kEntrySize : info.size, completions.CreateCallback());
      const Status status = co_await completions.Receive();
      if (!status) co_return status;
    }
    const Status status = co_await SyncFile(file_name, failure_count);
    if (!status) co_return status;
  }
  co_return kOk;
}

Task<Status> LedgerFiles::WriteDurably(std::string file_name, uint64_t offset, Bytes data) {
  const uint64_t failure_count = GetSyncFailureCount(file_name);
  Channel<Status> writes;
  disk_.WriteFile(file_name, offset, std::move(data), writes.CreateCallback());
  const Status status = co_await writes.Receive();
  if (!status) co_return status;
  co_return co_await SyncFile(file_name, failure_count);
}

Task<Status> LedgerFiles::SyncFile(std::string file_name, uint64_t failure_count) {
  Channel<Status> completions;
  disk_.SyncFile(file_name, completions.CreateCallback());
  const Status status = co_await completions.Receive();
  if (!status) ++sync_failure_counts_[file_name];
  if (!status || GetSyncFailureCount(file_name) == failure_count) co_return status;
  co_return Error{ErrorCode::kUnavailable, fmt::format("a concurrent sync of file={} failed", file_name)};
}

uint64_t LedgerFiles::GetSyncFailureCount(const std::string& file_name) const {
  const auto entry = sync_failure_counts_.find(file_name);
  return entry != sync_failure_counts_.end() ? entry->second : 0;
}

Task<Result<std::vector<SegmentInfo>>> LedgerFiles::ReadIndex(LedgerId ledger_id, uint32_t begin_index,
                                                              uint32_t end_index) {
  std::vector<SegmentInfo> entries;
  if (end_index <= begin_index) co_return entries;
  const std::string file_name = GetFileName(ledger_id, kIndexExtension);
  Channel<Result<Bytes>> reads;
  disk_.ReadFile(file_name, begin_index * kEntrySize,
                 std::min(end_index - begin_index, kMaxListedSegments) * kEntrySize, reads.CreateCallback());
  const Result<Bytes> data = co_await reads.Receive();
  if (!data && data.GetError().code == ErrorCode::kNotFound) co_return entries;
  if (!data) co_return data.GetError();
  for (size_t slot = 0; slot < data->size() / kEntrySize; ++slot) {
    const std::optional<SegmentInfo> info =
        DecodeEntry(ByteView(*data).subspan(slot * kEntrySize, kEntrySize), file_name);
    if (info && info->index == begin_index + slot) entries.push_back(*info);
  }
  co_return entries;
}

}  // namespace ronde
