#pragma once

#include <functional>

#include "call/controller/controller_context.h"
#include "call/state/call_commands.h"

namespace ronde {

// Watches whether the active recording of one call is being saved, and has that committed: its faults, the
// start of its media, and the times at which its composite was refused.
class RecordingMonitor {
 public:
  // What the call's controller sees.
  struct Observation {
    bool is_recorded = false;
    bool has_participants = false;
    bool has_media = false;
  };

  // `on_changed` runs when the fault has changed, or a command may have become due.
  RecordingMonitor(const ControllerContext& context, std::function<void()> on_changed)
      : context_(context), on_changed_(std::move(on_changed)) {}

  // `fault` is the one that an earlier controller has reported. Both are ignored if the ID is unchanged.
  void SetRecording(const std::optional<RecordingId>& recording_id, std::optional<SaveFault> fault);
  void SetObservation(Observation observation);
  void SetCompositeRefused(bool is_refused);
  // Absent while no composite runs.
  void SetComposite(std::optional<CompositeWriter> composite) {
    if (composite && recording_.expects_writer) recording_.composite = composite;
  }
  // The composite has been refused from `start_time` until now.
  void AddRefusal(WallTime start_time);
  void HandleWriterStatus(NodeIdentity writer, const WriterStatus& status);
  // Call a few times per second.
  void RunMaintenance();
  void HandleRecord(const CallRecord& record);

  const std::optional<RecordingId>& GetRecordingId() const { return recording_.id; }
  std::optional<SaveFault> GetFault() const { return recording_.fault; }
  // Returns the last encoder that may hold video for the recording. Its writer can outlive the composite.
  std::optional<CompositeWriter> FindComposite() const { return recording_.composite; }
  bool HasMedia() const { return observation_.has_media; }
  // Returns the live node that had the writer when the meeting last lost all its participants.
  std::optional<NodeIdentity> FindSuspendedWriter() const;
  void ListDueCommands(const CallRecord& record, std::vector<CallCommand>& commands) const;

 private:
  // All that belongs to one recording.
  struct Recording {
    std::optional<RecordingId> id;
    bool expects_writer = false;
    Timestamp writer_deadline;
    std::optional<CompositeWriter> composite;
    Epoch writer_epoch{};
    std::optional<NodeIdentity> writer;
    std::optional<NodeIdentity> suspended_writer;
    // Since when the call has had participants who are not recorded.
    std::optional<Timestamp> exclusion_time;
    // `composite_fault`, or else `track_fault`.
    std::optional<SaveFault> fault;
    std::optional<SaveFault> composite_fault;
    // Of the last track ledger that has reported one. It ends at `track_fault_deadline`.
    std::optional<SaveFault> track_fault;
    Timestamp track_fault_deadline;
    // It is reported even if it ends before the metadata store returns.
    std::optional<SaveFault> uncommitted_fault;
    std::optional<WallTime> media_start_time;
    std::optional<Timestamp> refusal_start_time;  // Set while the composite is refused.
    // From the first to the last time at which the composite was refused, of those that the record lacks.
    std::optional<ReportMissingEncoder> uncommitted_refusal;
  };

  // Of the composite.
  void SetFault(std::optional<SaveFault> fault, std::string_view detail = {});
  void UpdateFault(std::string_view detail);

  const ControllerContext& context_;
  const std::function<void()> on_changed_;
  Observation observation_;
  Recording recording_;
};

}  // namespace ronde
