#pragma once

#include "cluster/membership/message.h"
#include "recording/model/recording_id.h"

namespace ronde {

// An edge of another cell counts as failed once it has not answered for this long. Its lease has ended by
// then.
inline constexpr TimeDelta kRemoteEdgeTimeout = 5s;

enum class SpeechOutcome : uint8_t {
  kUncommitted,  // The request must be repeated.
  kCommitted,    // All speech from before the stop is in a ledger or a marker of the record.
  kLost,         // The sender must mark it.
};

// To each of the `RecordingRecord::pending_edges` of a stopped recording.
struct FinishSpeechRequest {
  static constexpr MessageType kType{"recording.finish_speech", PriorityChannel::kControl};
  // The edge answers kUncommitted after this time.
  static constexpr TimeDelta kMaxResponseDelay = 500ms;
  using Response = SpeechOutcome;

  NodeIdentity edge_node;
  RecordingId recording_id;
  // Since the recording's start. The clocks of two cells may differ.
  TimeDelta start_age{};
  // The addressee is the `RecordingRecord::pending_writer`, and only confirms that its ledgers are committed.
  bool is_for_writer = false;

  RONDE_SERIALIZE(edge_node, recording_id, start_age, is_for_writer)
};

}  // namespace ronde
