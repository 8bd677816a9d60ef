#include "recording/reader/speech_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>

#include "recording/model/track_order.h"
#include "recording/repair/saved_record.h"

namespace ronde {
namespace {

// 32 MB, for about 140 hours of one edge's speech.
constexpr size_t kMaxCachedEntryCount = 1 << 20;
constexpr size_t kMaxConcurrentReads = 8;
// By more than this, no stalled packet precedes the first packet of its ledger.
constexpr TimeDelta kMaxLeadOverOpenTime = 1min;

bool MayHaveSpeech(const RecordingRecord& record, const Ledger& ledger, const SpeechQuery& query) {
  return ledger.IsTrack() && ToCaptureTime(ledger.open_time) - kMaxLeadOverOpenTime < query.end_time &&
         query.start_time < GetSpeechLimit(record, ledger);
}

bool IsInInterval(const auto& entry, const SpeechQuery& query) {
  return entry.start_time < query.end_time && query.start_time < entry.end_time;
}

bool HasFault(const std::vector<TrackEntry>& entries) {
  return std::ranges::any_of(entries, [](const TrackEntry& entry) { return entry.fault.has_value(); });
}

Error CreateUnreachableError(const RecordingId& recording_id) {
  return {
      ErrorCode::kUnavailable,
      fmt::format("no node that stores some speech of recording_id={} answers; allow_partial=true omits it",
                  recording_id)};
}

// Returns the indexes of the segments that `query` needs.
std::vector<uint32_t> SelectSegments(const std::vector<TrackEntry>& entries, const SpeechQuery& query) {
  uint64_t mask = query.identity ? GetIdentityBit(*query.identity) : UINT64_MAX;
  // A missing segment may have been the first of an identity.
  if (query.lists_identities && !HasFault(entries)) mask = kNewIdentityBit;
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < entries.size(); ++index) {
    if (IsInInterval(entries[index], query) && (entries[index].identity_mask & mask) != 0)
      indexes.push_back(index);
  }
  return indexes;
}

Status AddSegment(const Segment& segment, bool ends_ledger, const SpeechQuery& query, CaptureTime limit,
                  SpeechTracks& tracks) {
  Result<SpeechTracks> segment_tracks = DecodeTrackSegment(segment.data, ends_ledger);
  if (!segment_tracks) return segment_tracks.GetError();
  for (auto& [identity, packets] : *segment_tracks) {
    std::erase_if(packets, [&](const SpeechPacket& packet) {
      return packet.time < query.start_time || packet.time >= std::min(query.end_time, limit);
    });
    if (packets.empty() || identity != query.identity.value_or(identity)) continue;
    std::vector<SpeechPacket>& track = tracks[identity];
    if (!query.lists_identities) std::ranges::move(packets, std::back_inserter(track));
  }
  return kOk;
}

}  // namespace

Task<Result<SpeechTracks>> SpeechReader::ReadSpeech(RecordingId recording_id, SpeechQuery query) {
  Query attempt{std::move(query)};
  Result<SpeechTracks> tracks = co_await ReadCurrentSpeech(recording_id, attempt);
  attempt.is_retry = true;
  if (!tracks && tracks.GetError().code == ErrorCode::kDataCorrupted)
    tracks = co_await ReadCurrentSpeech(recording_id, attempt);
  co_return tracks;
}

Task<Result<SpeechTracks>> SpeechReader::ReadSpeech(const StoredRecording& recording, SpeechQuery query) {
  Query attempt{std::move(query)};
  Result<SpeechTracks> tracks = co_await CollectSpeech(recording.id, recording.record, attempt);
  attempt.is_retry = true;
  if (!tracks) tracks = co_await ReadCurrentSpeech(recording.id, attempt);
  co_return tracks;
}

Task<Result<SpeechTracks>> SpeechReader::ReadCurrentSpeech(RecordingId recording_id, Query query) {
  const Result<RecordingRecord> record = co_await ReadRecord(recording_id, query);
  if (!record) co_return record.GetError();
  if (record->deletion_time) co_return CreateNotFoundError(recording_id);
  co_return co_await CollectSpeech(recording_id, *record, query);
}

Task<Result<SpeechTracks>> SpeechReader::CollectSpeech(const RecordingId& recording_id,
                                                       const RecordingRecord& record, const Query& query) {
  SpeechTracks tracks;
  for (uint32_t number = 0; number < record.ledgers.size(); ++number) {
    if (!MayHaveSpeech(record, record.ledgers[number], query)) continue;
    const Status status = co_await ReadLedger(recording_id, record, number, query, tracks);
    if (!status) co_return status.GetError();
  }
  for (auto& [identity, packets] : tracks) SortTrackPackets(packets);
  co_return tracks;
}

// Asks no writer if the cache covers the interval.
Task<Result<RecordingRecord>> SpeechReader::ReadRecord(RecordingId recording_id, SpeechQuery query) {
  Result<StoredRecording> stored = co_await context_.catalog.ReadRecording(recording_id);
  if (!stored) co_return stored.GetError();
  RecordingRecord record = stored->record;
  for (uint32_t number = 0; number < record.ledgers.size(); ++number) {
    Ledger& ledger = record.ledgers[number];
    if (ledger.IsFinal() || !MayHaveSpeech(record, ledger, query)) continue;
    const auto cached = cache_.find(record.GetLedgerId(recording_id, number));
    if (cached == cache_.end() || cached->second.entries->back().start_time < query.end_time)
      co_return co_await ExtendToSavedSegments(context_, *stored);
    ledger.SealSegments(cached->second.entries->size(), ledger.write_set);
  }
  co_return record;
}

Task<Result<SpeechReader::EntryList>> SpeechReader::ListEntries(const RecordingId& recording_id,
                                                                const RecordingRecord& record,
                                                                uint32_t number) {
  const LedgerId ledger_id = record.GetLedgerId(recording_id, number);
  const Ledger& ledger = record.ledgers[number];
  std::vector<TrackEntry> entries;
  if (const auto cached = cache_.find(ledger_id); cached != cache_.end()) {
    cached->second.use_number = ++use_count_;
    if (cached->second.entries->size() >= ledger.GetSealedCount()) co_return cached->second.entries;
    entries = *cached->second.entries;
  }
  LedgerListing listing;
  const Status status = co_await reader_.ListLedger(recording_id, record, number, entries.size(), listing);
  if (!status) co_return status.GetError();
  AppendTrackEntries(ledger, listing, context_.scheduler.GetWallTime(), entries);
  const EntryList list = std::make_shared<const std::vector<TrackEntry>>(std::move(entries));
  if (!list->empty() && !HasFault(*list)) CacheEntries(ledger_id, list);
  co_return list;
}

void SpeechReader::CacheEntries(const LedgerId& ledger_id, EntryList entries) {
  CachedLedger& cached = cache_[ledger_id];
  cached_entry_count_ += entries->size() - (cached.entries ? cached.entries->size() : 0);
  cached = {std::move(entries), ++use_count_};
  while (cached_entry_count_ > kMaxCachedEntryCount) {
    const auto oldest =
        std::ranges::min_element(cache_, {}, [](const auto& entry) { return entry.second.use_number; });
    cached_entry_count_ -= oldest->second.entries->size();
    cache_.erase(oldest);
  }
}

Task<Status> SpeechReader::ReadLedger(const RecordingId& recording_id, const RecordingRecord& record,
                                      uint32_t number, const Query& query, SpeechTracks& tracks) {
  const Ledger& ledger = record.ledgers[number];
  const Result<EntryList> list = co_await ListEntries(recording_id, record, number);
  if (!list) co_return list.GetError();
  const bool is_partial = query.unreachable == UnreachableSegments::kMarkAsGap;
  const std::optional<SpeechGap> tail = FindLostTail(ledger, **list, context_.scheduler.GetWallTime());
  if (tail && tail->reason == GapReason::kUnreachable && IsInInterval(*tail, query) && !is_partial)
    co_return CreateUnreachableError(recording_id);
  std::vector<uint32_t> indexes;
  for (const uint32_t index : SelectSegments(**list, query)) {
    const std::optional<GapReason> fault = (**list)[index].fault;
    if (fault == GapReason::kUnreachable && !is_partial) co_return CreateUnreachableError(recording_id);
    if (fault == GapReason::kNoReadableCopy && !query.is_retry) co_return Error{ErrorCode::kDataCorrupted};
    // Another request may have cached segments that `record` lacks.
    if (!fault && index < ledger.GetSealedCount()) indexes.push_back(index);
  }

  const uint64_t first_index = record.GetFirstSegmentIndex(number);
  std::deque<Task<Result<Segment>>> reads;
  for (auto index = indexes.begin(); index != indexes.end() || !reads.empty(); reads.pop_front()) {
    while (index != indexes.end() && reads.size() < kMaxConcurrentReads)
      reads.push_back(reader_.FetchSavedSegment(recording_id, record, first_index + *index++));
    const Result<Segment> segment = co_await reads.front();
    if (!segment && (segment.GetError().code == ErrorCode::kDataCorrupted ? query.is_retry && !query.is_strict
                                                                          : is_partial))
      continue;
    const bool ends_ledger = ledger.IsFinal() && *(index - std::ssize(reads)) + 1 == ledger.GetSealedCount();
    const Status status =
        segment ? AddSegment(*segment, ends_ledger, query, GetSpeechLimit(record, ledger), tracks)
                : segment.GetError();
    if (!status) co_return status;
  }
  co_return kOk;
}

}  // namespace ronde
