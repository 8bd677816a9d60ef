#pragma once

#include <vector>

#include "call/protocol/call_settings.h"
#include "call/protocol/connection_quality.h"
#include "call/protocol/dial_messages.h"
#include "call/protocol/live_stream_messages.h"
#include "recording/model/recording_types.h"

namespace ronde {

// Stored values: append only.
enum class CallEventType : uint8_t {
  kCallStarted,
  kCallEnded,
  kCallRecovered,
  kParticipantJoined,
  kParticipantLeft,
  kRecordingStarted,
  kRecordingStopped,
  kRecordingNotSaving,
  kRecordingSaving,
  kRecordingUploaded,
  kDialUpdated,
  kCallUpdated,
  kCallAdmitted,
  kParticipantUpdated,
  kParticipantAdmitted,
  kLayoutChanged,
  kLiveStreamUpdated,
};

// What a webhook reports. Each type sets the fields that docs/integrate/webhooks.md lists for it.
struct CallEvent {
  CallEventType type = CallEventType::kCallStarted;
  // With the call ID and the type, it identifies the event for ever. A kParticipantLeft has the number of its
  // kParticipantJoined, and a kCallEnded that of its kCallStarted.
  uint64_t number = 0;
  WallTime time;
  bool is_resumed = false;
  ParticipantId participant_id{};
  std::string identity;
  std::string name;
  // Of a kCallEnded: kCallEnded, or absent if the call was empty.
  std::optional<DepartureReason> departure_reason;
  RecordingId recording_id;
  std::optional<StopReason> stop_reason;
  std::optional<SaveFault> fault;
  std::optional<UploadedCopy> upload;
  std::optional<DialRecord> dial;
  // Of a kParticipantJoined, only if it differs from the default.
  std::optional<ParticipantAccess> access;
  std::optional<EntryPolicy> entry_policy;
  std::optional<CallId> destination;  // Of a kParticipantLeft with kMoved.
  std::optional<CompositeLayout> layout;
  std::vector<std::string> pinned_identities;
  std::optional<QualitySample> quality;  // Of a kParticipantLeft, unless it is unknown.
  std::optional<LiveStreamRecord> live_stream;

  RONDE_SERIALIZE(type, number, time, is_resumed, participant_id, identity, name, departure_reason,
                  recording_id, stop_reason, fault, upload, dial, access, entry_policy, destination, layout,
                  pinned_identities, quality, live_stream)
};

// The events of one transaction, in order. Webhook delivery and the upgrade write the other fields.
struct OutboxEntry {
  std::vector<CallEvent> events;
  // Of an entry without `events`.
  WallTime time;
  // JSON objects that an earlier release had not delivered.
  std::vector<std::string> formatted_events;
  // The entry is an `events.lost`. It replaces the call's entries from `first_lost_key` on, if that is set.
  uint64_t lost_count = 0;
  std::string first_lost_key;
  // A former home of the call, which may have earlier entries. This one is delivered after those.
  std::optional<uint16_t> awaited_cell_id;

  RONDE_SERIALIZE(events, time, formatted_events, lost_count, first_lost_key, awaited_cell_id)
};

}  // namespace ronde
