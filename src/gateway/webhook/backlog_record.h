#pragma once

#include <variant>

#include "gateway/webhook/call_event_log.h"

namespace ronde {

// The inputs that one owner has kept for its call's log. The record is append-only, so that other nodes and
// their disks can follow it in pages. Its times are offsets from `id`.
struct BacklogRecord {
  using Connection = std::pair<ParticipantId, uint32_t>;
  struct Version {
    uint64_t input_count = 0;
    TimeDelta duration{};
    bool is_committed = false;

    bool operator==(const Version&) const = default;
  };

  // Each of `participants` is present until its departure or its Silence.
  struct Report {
    std::vector<Participant> participants;
    std::vector<Departure> departures;
    std::set<ParticipantId> lost_ids;  // Those of `participants` whose connection has ended.
    RONDE_SERIALIZE(participants, departures, lost_ids)
  };
  struct Silence {
    Connection connection;
    TimeDelta last_report_offset{};
    RONDE_SERIALIZE(connection, last_report_offset)
  };
  struct SaveFaultChange {
    RecordingId recording_id;
    std::optional<SaveFault> fault;
    RONDE_SERIALIZE(recording_id, fault)
  };
  struct Pause {
    TimeDelta end_offset{};
    RONDE_SERIALIZE(end_offset)
  };
  struct Input {
    TimeDelta offset{};  // Ascending, except that of a Pause.
    std::variant<Report, Silence, CallSettings, SaveFaultChange, Pause> change;
    RONDE_SERIALIZE(offset, change)
  };

  WallTime id;  // Its start.
  NodeIdentity owner;
  // Three nodes have it, so a successor replays it unless all of them fail. Only then may a disk keep it.
  bool is_committed = false;
  TimeDelta duration{};      // No input before this offset is missing.
  uint64_t first_index = 0;  // Of a page.
  std::vector<Input> inputs;

  Version GetVersion() const { return {first_index + inputs.size(), duration, is_committed}; }
  // Returns the record with as many inputs from `start_index` on as fit one message.
  BacklogRecord CreatePage(size_t start_index) const;
  // Returns false if inputs before `page` are missing.
  bool AddPage(BacklogRecord page);
  std::vector<Departure> ListDepartures(size_t start_index) const;
  // Causes the events that `log` would have had. `start_time` is `id` on this node's monotonic clock.
  void ReplayInputs(CallEventLog& log, Timestamp start_time) const;

  RONDE_SERIALIZE(id, owner, is_committed, duration, first_index, inputs)
};

using BacklogRecords = std::map<WallTime, BacklogRecord>;  // By `id`.

}  // namespace ronde
