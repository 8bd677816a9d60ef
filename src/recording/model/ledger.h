#pragma once

#include <optional>
#include <set>
#include <vector>

#include "base/bytes.h"
#include "recording/model/recording_types.h"

namespace ronde {

inline constexpr size_t kReplicaCount = 3;

// The IDs of one recording are ordered as their writers succeeded each other.
struct LedgerId {
  RecordingId recording_id;
  Epoch epoch{};
  uint32_t number = 0;  // The index in `RecordingRecord::ledgers`.

  auto operator<=>(const LedgerId&) const = default;
  RONDE_SERIALIZE(recording_id, epoch, number)
};

// A range of saved segments, and the nodes that store them. Only `nodes` can change, by repair.
struct Fragment {
  uint32_t begin_index = 0;
  uint32_t end_index = 0;     // Exclusive.
  std::vector<NodeId> nodes;  // Sorted.

  bool operator==(const Fragment&) const = default;
  RONDE_SERIALIZE(begin_index, end_index, nodes)
};

// Stored values: append only.
enum class LedgerState : uint8_t {
  kOpen,
  kRecovering,
  kFinished,   // Closed by its writer.
  kRecovered,  // Closed by recovery.
  kNoEncoder,  // Has no writer and no segments; it marks a gap.
};

// The segments of one writer.
struct Ledger {
  Epoch epoch{};
  LedgerState state = LedgerState::kOpen;
  NodeIdentity writer;
  // Numbers the writers of one incarnation. It orders two writers with the same epoch.
  uint64_t writer_sequence = 0;
  WallTime open_time;
  // The end of the last frame that the writer was given, saved or not. Set only in kFinished.
  std::optional<CaptureTime> end_time;
  // Consecutive from index 0.
  std::vector<Fragment> fragments;
  // The replicas of the segments after the last fragment. Empty once the ledger is closed.
  std::vector<NodeIdentity> write_set;
  Bytes unknown_fields;

  bool IsClosed() const { return state != LedgerState::kOpen && state != LedgerState::kRecovering; }
  // Returns the number of segments in `fragments`.
  uint32_t GetSealedCount() const { return fragments.empty() ? 0 : fragments.back().end_index; }
  // Declares the segments from `GetSealedCount()` to `end_index` saved on `replicas`, if there are any.
  void SealSegments(uint32_t end_index, const std::vector<NodeIdentity>& replicas);
  // Sets the nodes of the sealed range of `fragment`. Returns false and changes nothing unless that whole
  // range is still on `fragment.nodes`.
  bool MoveFragment(const Fragment& fragment, const std::vector<NodeIdentity>& replicas);
  void CloseLedger(LedgerState closed_state);

  RONDE_SERIALIZE(epoch, state, writer, writer_sequence, open_time, end_time, fragments, write_set)
};

// The value of a recording's metadata key.
struct RecordingRecord {
  WallTime start_time;
  std::optional<WallTime> stop_time;
  // Set in a tombstone, which has no ledgers.
  std::optional<WallTime> deletion_time;
  std::vector<Ledger> ledgers;
  // Every node that a ledger has ever named as a replica, and that may therefore hold files.
  std::set<NodeId> storage_nodes;
  // When the call first had video during the recording, whether or not a writer received it.
  std::optional<WallTime> video_start_time;
  Bytes unknown_fields;

  LedgerId GetLedgerId(const RecordingId& recording_id, uint32_t number) const {
    return {recording_id, ledgers.at(number).epoch, number};
  }
  // Returns null if the record does not contain `ledger_id`.
  Ledger* FindLedger(const LedgerId& ledger_id);
  RecordingState GetState() const;
  void UpdateStorageNodes();

  RONDE_SERIALIZE(start_time, stop_time, deletion_time, ledgers, storage_nodes, video_start_time)
};

// Returns the sorted IDs of `replicas`.
std::vector<NodeId> GetNodeIds(const std::vector<NodeIdentity>& replicas);

}  // namespace ronde
