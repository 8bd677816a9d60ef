#pragma once

#include "call/state/call_event.h"
#include "call/state/call_record.h"
#include "recording/model/ledger.h"

namespace ronde {

// A change of a recording's record, which its writers change too. It is applied to the current record.
struct RecordingEdit {
  enum class Type : uint8_t {
    kCreate,
    kBind,
    kUnbind,
    kStartMedia,
    kSetFault,
    kMarkMissingEncoder,
    kMarkLostSpeech,
    kStop
  };

  Type type = Type::kCreate;
  RecordingId recording_id;
  WallTime time;
  WallTime end_time;  // Of kMarkMissingEncoder.
  std::optional<SaveFault> fault;
  StopReason stop_reason = StopReason::kRequested;
  std::optional<RecordingId> continued_id;   // Of kCreate.
  LostSpeech lost_speech;                    // Of kMarkLostSpeech.
  SpeechEdges speech_edges;                  // Of kStop.
  std::optional<CompositeWriter> composite;  // Likewise.

  // Returns false if `record` certainly needs no write.
  bool ApplyTo(RecordingRecord& record) const;
};

// The effect of one command, or of several in order.
struct CallChanges {
  CallHead head;
  std::optional<CallSettings> settings;
  // No value deletes the session.
  std::map<ParticipantId, std::optional<SessionRecord>> sessions;
  std::vector<CallEvent> events;
  std::vector<RecordingEdit> recording_edits;
  CommandResult result;
  // No value deletes the dial.
  std::map<ParticipantId, std::optional<DialRecord>> dials;
  // Likewise.
  std::map<LiveStreamId, std::optional<LiveStreamRecord>> live_streams;
  std::vector<UsageMeter> closed_meters;
  // No value deletes the entry. Only `RouteEvents` adds to it, after the last command.
  std::map<uint64_t, std::optional<std::string>> event_entries;

  // Returns the changes that turn an empty record into `record`.
  static CallChanges CreateSnapshot(const CallRecord& record);

  void ApplyTo(CallRecord& record) const;
  void AppendChanges(CallChanges later);
};

}  // namespace ronde
