#pragma once

#include "call/edge/client_migrator.h"
#include "pipeline/encoding/rendition_host.h"
#include "recording/service/recording_service.h"

namespace ronde {

// What a draining node still has.
struct DrainProgress {
  uint32_t client_count = 0;
  uint32_t rendition_count = 0;
  uint32_t recording_writer_count = 0;
  uint32_t stored_recording_count = 0;  // Of a decommission.

  RONDE_SERIALIZE(client_count, rendition_count, recording_writer_count, stored_recording_count)
};

struct DrainProgressRequest {
  static constexpr MessageType kType{"node.drain_progress", PriorityChannel::kControl};
  using Response = DrainProgress;

  NodeIdentity node;

  RONDE_SERIALIZE(node)
};

// Moves the work of one incarnation away once it is marked as draining. See docs/operate/maintenance.md.
class NodeDrain {
 public:
  // What has not moved by then fails over. A decommission waits for its segments without a limit.
  static constexpr TimeDelta kTimeout = 20s;

  // `move_rooms` runs repeatedly, and returns the number of SIP rooms and live streams that remain.
  // `on_finishing` runs a moment before `on_finished`. Each of these two runs once, and must not destroy this
  // object.
  NodeDrain(EdgeService& edge, const RenditionHost& rendition_host, RecordingService& recording_service,
            MetadataStore& metadata_store, std::function<size_t()> move_rooms,
            std::function<void()> on_finishing, std::function<void(bool is_decommissioned)> on_finished);

  // Marks the node as draining. A decommission in progress then ends within `kTimeout`, complete or not.
  void RequestDrain();
  bool IsStarted() const { return start_time_.has_value(); }

 private:
  DrainState GetState() const;
  void StartDrain();
  void WriteMark();
  void ContinueDrain();
  void FinishEvacuation(const Status& status);
  void UpdateExitTime();
  bool IsFinished() const;

  EdgeService& edge_;
  const EdgeContext& context_;
  const RenditionHost& rendition_host_;
  RecordingService& recording_service_;
  MetadataStore& metadata_store_;
  const std::function<size_t()> move_rooms_;
  const std::function<void()> on_finishing_;
  ClientMigrator client_migrator_;
  DrainProgress progress_;
  std::optional<Timestamp> start_time_;
  std::optional<Timestamp> request_time_;
  std::optional<Timestamp> exit_time_;  // Set shortly before the timeout.
  std::optional<Timestamp> history_deadline_;
  bool is_writing_mark_ = false;
  bool is_evacuating_ = false;
  bool has_evacuation_ended_ = false;
  bool is_evacuated_ = false;
  Timer timer_;
  Timer finish_timer_;
  Registration progress_handler_;
  Registration membership_observer_;
  CallbackGuard guard_;
};

}  // namespace ronde
