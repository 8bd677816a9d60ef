#pragma once

#include "recording/model/speech_query.h"
#include "recording/model/track_timeline.h"
#include "recording/reader/recording_reader.h"

namespace ronde {

// Reads a recording's track ledgers by time. RecordingService documents the operations.
class SpeechReader {
 public:
  SpeechReader(RecordingContext& context, RecordingReader& reader) : context_(context), reader_(reader) {}

  Task<Result<SpeechTracks>> ReadSpeech(RecordingId recording_id, SpeechQuery query);
  // The same for a stopped recording that the caller has read. It reads the record again only after a
  // failure.
  Task<Result<SpeechTracks>> ReadSpeech(const StoredRecording& recording, SpeechQuery query);

 private:
  struct Query : SpeechQuery {
    // The copies that a record names can be moved during a read, so a loss counts only if it repeats.
    bool is_retry = false;
  };
  using EntryList = std::shared_ptr<const std::vector<TrackEntry>>;
  struct CachedLedger {
    EntryList entries;
    uint64_t use_number = 0;
  };

  Task<Result<SpeechTracks>> ReadCurrentSpeech(RecordingId recording_id, Query query);
  Task<Result<RecordingRecord>> ReadRecord(RecordingId recording_id, SpeechQuery query);
  // The arguments of these outlive their tasks.
  Task<Result<SpeechTracks>> CollectSpeech(const RecordingId& recording_id, const RecordingRecord& record,
                                           const Query& query);
  Task<Result<EntryList>> ListEntries(const RecordingId& recording_id, const RecordingRecord& record,
                                      uint32_t number);
  Task<Status> ReadLedger(const RecordingId& recording_id, const RecordingRecord& record, uint32_t number,
                          const Query& query, SpeechTracks& tracks);
  void CacheEntries(const LedgerId& ledger_id, EntryList entries);

  RecordingContext& context_;
  RecordingReader& reader_;
  // Of the ledgers without a missing segment. A saved segment never changes.
  std::map<LedgerId, CachedLedger> cache_;
  size_t cached_entry_count_ = 0;
  uint64_t use_count_ = 0;
};

}  // namespace ronde
