#include "server/node/node_drain.h"

#include <spdlog/spdlog.h>

#include "call/protocol/call_history.h"

namespace ronde {
namespace {

constexpr TimeDelta kStepInterval = 100ms;
// In this time, the other nodes replace this one as a controller, a standby and a replica.
constexpr TimeDelta kMinDuration = 1200ms;
// For the last records of the call history, which the disk of a drained node keeps too.
constexpr TimeDelta kHistoryTimeout = 500ms;
// Before a timeout, the edge has this long to confirm the speech of the clients that remain.
constexpr TimeDelta kExitNoticeDuration = 2s;
// Lets the last packets leave while the node has its lease.
constexpr TimeDelta kFinishDelay = 3ms;

}  // namespace

NodeDrain::NodeDrain(EdgeService& edge, const RenditionHost& rendition_host,
                     RecordingService& recording_service, MetadataStore& metadata_store,
                     std::function<size_t()> move_rooms, std::function<void()> on_finishing,
                     std::function<void(bool)> on_finished)
    : edge_(edge),
      context_(edge.GetContext()),
      rendition_host_(rendition_host),
      recording_service_(recording_service),
      metadata_store_(metadata_store),
      move_rooms_(std::move(move_rooms)),
      on_finishing_(std::move(on_finishing)),
      client_migrator_(edge),
      timer_(context_.scheduler, [this] { ContinueDrain(); }),
      finish_timer_(context_.scheduler,
                    [this, on_finished = std::move(on_finished)] { on_finished(is_evacuated_); }),
      progress_handler_(context_.messenger.RegisterRequestHandler<DrainProgressRequest>(
          [this](const MessageSender&, const DrainProgressRequest&, const auto& responder) {
            responder(progress_);
          })),
      membership_observer_(
          context_.membership.AddObserver({.on_schedulability_changed = [this](const NodeRecord& node) {
            if (node.identity == context_.membership.GetSelf().identity && node.IsDraining()) StartDrain();
          }})) {
  if (GetState() != DrainState::kNone) StartDrain();
}

DrainState NodeDrain::GetState() const {
  return context_.membership.FindNode(context_.membership.GetSelf().identity.id)->drain_state;
}

void NodeDrain::RequestDrain() {
  if (!request_time_) request_time_ = context_.scheduler.GetNow();
  StartDrain();
}

void NodeDrain::StartDrain() {
  if (start_time_) return;
  spdlog::info("event=drain_started node_id={}", ToInteger(context_.membership.GetSelf().identity.id));
  start_time_ = context_.scheduler.GetNow();
  timer_.StartAfter({});
}

void NodeDrain::WriteMark() {
  if (std::exchange(is_writing_mark_, true)) return;
  metadata_store_.ExecuteTransaction(
      MakeDrainTransaction(context_.membership.GetSelf().identity, DrainState::kDraining),
      guard_.Bind([this](const Result<MetadataResponse>&) { is_writing_mark_ = false; }));
}

void NodeDrain::ContinueDrain() {
  if (GetState() == DrainState::kNone) WriteMark();
  if (GetState() == DrainState::kDecommissioning && !std::exchange(is_evacuating_, true)) {
    recording_service_.EvacuateSegments(std::bind_front(&NodeDrain::FinishEvacuation, this));
  }
  if (context_.membership.IsUnschedulable(context_.membership.GetSelf().identity.id))
    progress_.client_count = static_cast<uint32_t>(client_migrator_.MoveClients() + move_rooms_());
  progress_.rendition_count = static_cast<uint32_t>(rendition_host_.GetUsedSlotCount());
  progress_.recording_writer_count = static_cast<uint32_t>(recording_service_.GetWriterCount());
  progress_.stored_recording_count = static_cast<uint32_t>(recording_service_.GetUnevacuatedCount());
  const bool is_history_copied =
      context_.history->HandOverRecords(GetState() == DrainState::kDecommissioning);
  UpdateExitTime();
  if (!IsFinished()) return timer_.StartAfter(kStepInterval);
  const Timestamp now = context_.scheduler.GetNow();
  if (!history_deadline_) history_deadline_ = now + (is_evacuated_ ? kTimeout : kHistoryTimeout);
  if (!is_history_copied && now < *history_deadline_) return timer_.StartAfter(kStepInterval);
  spdlog::info("event=drain_finished remaining_clients={} remaining_renditions={} is_decommissioned={}",
               progress_.client_count, progress_.rendition_count, is_evacuated_);
  on_finishing_();
  finish_timer_.StartAfter(kFinishDelay);
}

void NodeDrain::FinishEvacuation(const Status& status) {
  is_evacuated_ = status.IsOk();
  has_evacuation_ended_ = true;
  if (!status) spdlog::error("event=decommission_failed error={:?}", status.GetError().message);
}

void NodeDrain::UpdateExitTime() {
  const Timestamp now = context_.scheduler.GetNow();
  const std::optional<Timestamp> time =
      is_evacuating_ && !has_evacuation_ended_ ? request_time_ : start_time_;
  if (!time || now < *time + kTimeout - kExitNoticeDuration) {
    exit_time_.reset();
  } else if (!exit_time_) {
    exit_time_ = std::max(*time + kTimeout, now + kExitNoticeDuration - kStepInterval);
  }
  edge_.SetExitNear(exit_time_.has_value());
}

bool NodeDrain::IsFinished() const {
  const Timestamp now = context_.scheduler.GetNow();
  if (exit_time_ && now >= *exit_time_) return true;
  if (is_evacuating_ && !has_evacuation_ended_) return false;
  const Membership& membership = context_.membership;
  const bool has_other_node = std::ranges::any_of(membership.GetLiveNodes(), [&](const NodeRecord& node) {
    return !node.IsDraining() && node.identity != membership.GetSelf().identity;
  });
  if (!has_other_node) return true;
  // A leave that is lost with this process would count as a lost connection.
  const auto has_uncommitted_changes = [](const auto& entry) { return entry.second.HasUncommittedChanges(); };
  if (std::ranges::any_of(edge_.GetCalls(), has_uncommitted_changes)) return false;
  if (!context_.speech_buffers->IsFlushed()) return false;
  return GetState() != DrainState::kNone && now - *start_time_ >= kMinDuration &&
         progress_.client_count == 0 && progress_.rendition_count == 0 &&
         progress_.recording_writer_count == 0;
}

}  // namespace ronde
