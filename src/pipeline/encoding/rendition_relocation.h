#pragma once

#include "cluster/membership/message.h"
#include "pipeline/encoding/rendition_messages.h"

namespace ronde {

// From an encoder's node to the call's controller, repeatedly: the node has no time for this rendition.
struct RelocateRenditionMessage {
  static constexpr MessageType kType{"encoding.relocate_rendition", PriorityChannel::kControl};

  CallId call_id;
  RenditionKey key;

  RONDE_SERIALIZE(call_id, key)
};

}  // namespace ronde
