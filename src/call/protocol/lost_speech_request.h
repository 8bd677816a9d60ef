#pragma once

#include "cluster/membership/message.h"

namespace ronde {

// From a remote edge to any node of a call's home: it has discarded speech that no track ledger is known to
// have saved or marked. The response follows the commit of a marker.
struct LostSpeechRequest {
  static constexpr MessageType kType{"call.lost_speech", PriorityChannel::kControl};
  using Response = std::monostate;

  std::string recording_id;
  // Since the first and the last lost packet arrived. The clocks of two cells may differ.
  TimeDelta start_age{};
  TimeDelta end_age{};
  // From any edge: the speech from `start_age` ago until the recording's stop has arrived after that stop.
  bool is_late = false;

  RONDE_SERIALIZE(recording_id, start_age, end_age, is_late)
};

}  // namespace ronde
