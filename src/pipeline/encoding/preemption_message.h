#pragma once

#include "cluster/membership/message.h"
#include "media/model/rendition.h"

namespace ronde {

// From an encoder to the controller that last asked for the rendition: a recording has taken its slot. The
// controller refreshes it at once, which moves or refuses it. Without this message, the next refresh does.
struct RenditionPreemptedMessage {
  static constexpr MessageType kType{"encoding.rendition_preempted", PriorityChannel::kControl};

  CallId call_id;
  RenditionKey key;

  RONDE_SERIALIZE(call_id, key)
};

}  // namespace ronde
