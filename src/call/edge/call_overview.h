#pragma once

// The parts of a call's state that its participants are told.

#include <memory>

#include "call/protocol/call_settings.h"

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
  std::vector<Source> sources;  // In the order of `CallState::RankPublishers`.
  bool needs_h264_cameras = false;
  std::optional<SaveFault> recording_fault;
  std::vector<ParticipantId> pinned_ids;
  bool is_streamed = false;
  bool has_audio_feed = false;

  bool operator==(const CallOverview&) const = default;
};

// All that a participant in the waiting room is told: what would capture it once it is admitted.
struct CallNotices {
  bool is_recording = false;  // Also if the recording waits for its meeting.
  bool is_streamed = false;
  bool has_audio_feed = false;

  bool operator==(const CallNotices&) const = default;
};

struct ListedParticipant {
  ParticipantId id{};
  std::string identity;
  std::string name;
  std::vector<SourceKind> source_kinds;
  ParticipantAccess access;

  bool operator==(const ListedParticipant&) const = default;
};

using ParticipantList = std::vector<ListedParticipant>;

// A version of a call's list, and how it differs from the one before.
struct ParticipantListUpdate {
  std::shared_ptr<const ParticipantList> list;
  std::shared_ptr<const ParticipantList> previous_list;  // Null for the first version.
  std::vector<ParticipantId> removed_ids;
  ParticipantList changed;  // Also those who were added.
};

// What only moderators are told.
struct ModerationView {
  EntryPolicy entry_policy;
  uint32_t waiting_count = 0;
  ParticipantList unlisted_participants;       // See `CallState`.
  std::map<std::string, CallId> destinations;  // Of those who are moved and have not returned, by identity.
  std::vector<std::string> pinned_identities;

  bool operator==(const ModerationView&) const = default;
};

CallOverview CreateCallOverview(const CallState& state);
CallNotices CreateCallNotices(const CallState& state);
ParticipantList CreateParticipantList(const CallState& state, const CallSettings& settings);
ParticipantListUpdate CreateListUpdate(std::shared_ptr<const ParticipantList> previous_list,
                                       ParticipantList list);
ModerationView CreateModerationView(const CallState& state, const CallSettings& settings);

}  // namespace ronde
