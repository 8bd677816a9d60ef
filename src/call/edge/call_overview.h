#pragma once

// The parts of a call's state that its participants are told.

#include "call/protocol/call_state.h"

namespace ronde {

struct CallOverview {
  struct Source {
    SourceId id;
    std::string identity;
    std::string name;

    bool operator==(const Source&) const = default;
  };

  uint32_t participant_count = 0;
  std::optional<ParticipantId> active_speaker;
  bool is_recording = false;
  std::vector<Source> sources;  // The most recent speaker's first.
  bool needs_h264_cameras = false;
  std::optional<SaveFault> recording_fault;

  bool operator==(const CallOverview&) const = default;
};

struct ListedParticipant {
  ParticipantId id{};
  std::string identity;
  std::string name;
  std::vector<SourceKind> source_kinds;

  bool operator==(const ListedParticipant&) const = default;
};

using ParticipantList = std::vector<ListedParticipant>;

CallOverview CreateCallOverview(const CallState& state);
ParticipantList CreateParticipantList(const CallState& state);

}  // namespace ronde
