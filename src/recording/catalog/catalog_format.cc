#include "recording/catalog/catalog_format.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/hash.h"
#include "base/record_format.h"

namespace ronde {
namespace {

using RecordingFormat = RecordFormat<
    RecordingRecord, 3,
    FixedLayout<Fields<RecordingRecord, 6>, Fields<Ledger, 8>, Fields<Fragment, 3>, Fields<NodeIdentity, 2>>>;

// A page and its index entry hold only strings, and the records in a page have their own versions.
constexpr uint8_t kArchiveVersion = 1;

template <typename T>
Bytes EncodeArchiveValue(const T& value) {
  return FixedLayout<>::Serialize(std::tie(kArchiveVersion, value));
}

template <typename T>
Result<T> DecodeArchiveValue(ByteView bytes, std::string_view name) {
  if (!bytes.empty() && bytes.front() == kArchiveVersion)
    return FixedLayout<>::Deserialize<T>(bytes.subspan(1));
  return Error{ErrorCode::kDataCorrupted,
               fmt::format("{:?} does not have format version={}", name, kArchiveVersion)};
}

}  // namespace

std::string GetRecordKey(const RecordingId& recording_id) {
  std::string key = std::string(kRecordingPrefix) + recording_id;
  key.at(key.rfind('-')) = '/';
  return key;
}

RecordingId GetRecordingId(std::string_view record_key) {
  RecordingId recording_id(record_key.substr(kRecordingPrefix.size()));
  std::ranges::replace(recording_id, '/', '-');
  return recording_id;
}

bool IsArchivePage(const RecordingId& recording_id) {
  return std::string_view(recording_id).substr(0, recording_id.rfind('-')) == kArchiveCallId;
}

std::string EncodeRecord(const RecordingRecord& record) { return RecordingFormat::Encode(record); }

Result<StoredRecording> DecodeEntry(const MetadataEntry& entry) {
  Result<RecordingRecord> record = RecordingFormat::Decode(entry.value, entry.key);
  if (!record) return record.GetError();
  return StoredRecording{GetRecordingId(entry.key), std::move(*record), entry.revision};
}

MetadataRange CreatePageLookup(const std::string& key) {
  const std::string prefix(kPageIndexPrefix);
  return {.key = prefix, .is_prefix = true, .start_after = prefix + key, .limit = 1};
}

std::string EncodePageReference(const RecordingId& page_id) {
  return std::string(AsText(EncodeArchiveValue(page_id)));
}

Result<PageReference> DecodePageLookup(const std::vector<MetadataEntry>& entries) {
  if (entries.empty()) return PageReference{};
  const MetadataEntry& entry = entries.front();
  const Result<RecordingId> page_id = DecodeArchiveValue<RecordingId>(AsBytes(entry.value), entry.key);
  if (!page_id) return page_id.GetError();
  if (const Result<CallId> call_id = ParseCallId(*page_id); !call_id) return call_id.GetError();
  return PageReference{entry.key.substr(kPageIndexPrefix.size()), *page_id, entry.revision};
}

Segment EncodePage(const ArchivePage& page) {
  Segment segment{.data = EncodeArchiveValue(page)};
  segment.info.size = static_cast<uint32_t>(segment.data.size());
  segment.info.checksum = ComputeHash(segment.data);
  return segment;
}

Result<ArchivePage> DecodePage(const Segment& segment) {
  return DecodeArchiveValue<ArchivePage>(segment.data, "archive page");
}

}  // namespace ronde
