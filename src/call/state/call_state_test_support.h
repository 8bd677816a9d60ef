#pragma once

#include <gmock/gmock.h>

#include "call/state/apply_command.h"

namespace ronde {

inline JoinCall CreateJoin(uint64_t participant_id, std::string identity) {
  return {{.id = ParticipantId{participant_id}, .generation = 1, .identity = std::move(identity)}};
}

}  // namespace ronde
