#include "recording/catalog/catalog_format.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/hash.h"
#include "base/serialization.h"

namespace ronde {
namespace {

constexpr uint8_t kRecordVersion = 2;
// Of a page and of its index entry.
constexpr uint8_t kArchiveVersion = 1;

template <typename T>
Bytes EncodeVersioned(uint8_t version, const T& value) {
  Bytes bytes{version};
  AppendSerialized(bytes, value);
  return bytes;
}

template <typename T>
Result<T> DecodeVersioned(uint8_t version, ByteView bytes, std::string_view name) {
  if (!bytes.empty() && bytes.front() == version) return Deserialize<T>(bytes.subspan(1));
  return Error{ErrorCode::kDataCorrupted, fmt::format("{:?} does not have format version={}", name, version)};
}

}  // namespace

std::string GetRecordKey(const RecordingId& recording_id) {
  std::string key = std::string(kRecordingPrefix) + recording_id;
  key.at(key.rfind('-')) = '/';
  return key;
}

bool IsArchivePage(const RecordingId& recording_id) {
  return std::string_view(recording_id).substr(0, recording_id.rfind('-')) == kArchiveCallId;
}

std::string EncodeRecord(const RecordingRecord& record) {
  return std::string(AsText(EncodeVersioned(kRecordVersion, record)));
}

Result<StoredRecording> DecodeEntry(const MetadataEntry& entry) {
  Result<RecordingRecord> record =
      DecodeVersioned<RecordingRecord>(kRecordVersion, AsBytes(entry.value), entry.key);
  if (!record) return record.GetError();
  RecordingId recording_id = entry.key.substr(kRecordingPrefix.size());
  std::ranges::replace(recording_id, '/', '-');
  return StoredRecording{std::move(recording_id), std::move(*record), entry.revision};
}

MetadataRange CreatePageLookup(const std::string& key) {
  const std::string prefix(kPageIndexPrefix);
  return {.key = prefix, .is_prefix = true, .start_after = prefix + key, .limit = 1};
}

std::string EncodePageReference(const RecordingId& page_id) {
  return std::string(AsText(EncodeVersioned(kArchiveVersion, page_id)));
}

Result<PageReference> DecodePageLookup(const std::vector<MetadataEntry>& entries) {
  if (entries.empty()) return PageReference{};
  const MetadataEntry& entry = entries.front();
  const Result<RecordingId> page_id =
      DecodeVersioned<RecordingId>(kArchiveVersion, AsBytes(entry.value), entry.key);
  if (!page_id) return page_id.GetError();
  if (const Result<CallId> call_id = ParseCallId(*page_id); !call_id) return call_id.GetError();
  return PageReference{entry.key.substr(kPageIndexPrefix.size()), *page_id, entry.revision};
}

Segment EncodePage(const ArchivePage& page) {
  Segment segment{.data = EncodeVersioned(kArchiveVersion, page)};
  segment.info.size = static_cast<uint32_t>(segment.data.size());
  segment.info.checksum = ComputeHash(segment.data);
  return segment;
}

Result<ArchivePage> DecodePage(const Segment& segment) {
  return DecodeVersioned<ArchivePage>(kArchiveVersion, segment.data, "archive page");
}

}  // namespace ronde
