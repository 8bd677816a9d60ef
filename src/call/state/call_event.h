#pragma once

#include <vector>

#include "call/protocol/call_settings.h"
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

  RONDE_SERIALIZE(type, number, time, is_resumed, participant_id, identity, name, departure_reason,
                  recording_id, stop_reason, fault, upload)
};

// The events of one transaction, in order.
struct OutboxEntry {
  std::vector<CallEvent> events;

  RONDE_SERIALIZE(events)
};

// Present on a node with webhooks. Without it, no outbox entry is written.
class EventObserver {
 public:
  virtual ~EventObserver() = default;
  // This node has committed an entry of the call. It saves polling, and is not called for an entry whose
  // commit had an unknown outcome.
  virtual void HandleOutboxEntry(const CallId& call_id, uint64_t sequence, const OutboxEntry& entry) = 0;
  // This node has read the call's state, at a takeover or after an unknown outcome. The outbox may have
  // entries of which it was not told.
  virtual void HandleCallLoaded(const CallId& call_id) = 0;
};

}  // namespace ronde
