#pragma once

#include "recording/model/timeline.h"

namespace ronde {

// A sealed segment of a track ledger: see track_segment.h.
struct TrackEntry {
  // Of a segment that no node lists, they come from its neighbours.
  CaptureTime start_time;
  CaptureTime end_time;
  uint64_t identity_mask = 0;
  bool follows_dropped_packets = false;
  // kNoReadableCopy or kUnreachable, if no node lists it.
  std::optional<GapReason> fault;
};

// Extends `entries`, which has one element per index, to the sealed segments of `ledger`.
void AppendTrackEntries(const Ledger& ledger, const LedgerListing& listing, WallTime now,
                        std::vector<TrackEntry>& entries);

// Returns the time of a requested stop or of the call's end. No other stop excludes saved speech.
std::optional<WallTime> FindSpeechCutTime(const RecordingRecord& record);

// Returns the time from which the packets of a track ledger do not belong to the recording.
CaptureTime GetSpeechLimit(const RecordingRecord& record, const Ledger& ledger);

// Returns the interval after the last of `entries` whose speech `ledger` may have lost.
std::optional<SpeechGap> FindLostTail(const Ledger& ledger, std::span<const TrackEntry> entries,
                                      WallTime now);

// Marks the speech of `edge_node` from `start_time` until the stop as not saved. Returns true after a change.
bool MarkLateSpeech(const NodeIdentity& edge_node, WallTime start_time, RecordingRecord& record);

// Adds the segments and speech gaps of the track ledger `number`. Returns the end of its speech.
CaptureTime AddTrackLedger(const RecordingRecord& record, uint32_t number, const LedgerListing& listing,
                           WallTime now, RecordingTimeline& timeline);

}  // namespace ronde
