#include <algorithm>
#include <boost/circular_buffer.hpp>

#include "tools/checker/promise_checks.h"
#include "tools/checker/thresholds.h"

namespace ronde::tools {
namespace {

// A source's recent transit time is the minimum over this long.
constexpr TimeDelta kTransitWindow = 1s;
// A clock that loses more than this share of real time excuses no further delay.
constexpr double kMaxClockDrift = 0.25;
// A tile whose frames arrive moves again within this time.
constexpr TimeDelta kMaxFreezeDuration = 2s;
// The compositor measures arrival at its own node, and the checker at the cluster's ingress.
constexpr TimeDelta kTransitTolerance = 50ms;
// A room without transport-wide feedback is paced for its slow link until this long after that has recovered.
constexpr TimeDelta kPacedRoomRecoveryAllowance = 12s;

// Checks the frames of one composite and epoch, in order.
class CompositeInspector {
 public:
  CompositeInspector(const CallRecord& call, Epoch epoch, NodeId writer_node, PromiseFindings& findings)
      : call_(call), epoch_(epoch), writer_node_(writer_node), findings_(findings) {}

  void InspectFrame(const RenditionFrame& frame) {
    const RenditionFrame* previous = std::exchange(current_, &frame);
    const bool is_consecutive = previous && previous->record->frame_number + 1 == frame.record->frame_number;
    min_output_delay_ = std::min(min_output_delay_, frame.record->exit_time - frame.record->capture_time);
    if (is_consecutive) CheckOutputInterval(*previous);
    CheckTileCount();

    const ClientHistory& viewer = call_.history.clients[frame.viewer_index];
    for (const TileRecord& tile : GetTiles(viewer, *frame.record)) {
      const std::optional<PlannedSource> source = call_.ResolveSource(viewer.sources[tile.source_index]);
      if (source) InspectTile(*source, tile, is_consecutive);
    }
  }

 private:
  struct TileState {
    TileRecord shown;
    uint32_t frame_number = 0;
    const ReceivedFrameRecord* first_showing = nullptr;
    // The latest output at which the tile was on time, absent, or without frames.
    RunTime unfrozen_time{};
    // Of the frames that were shown on time.
    boost::circular_buffer<RunTime> recent_capture_times{kCompositeFrameRate};
  };

  template <typename Describe>
  void CheckFact(bool holds, Describe describe) {
    findings_.CheckFact(holds, current_->record->exit_time, [&] {
      return fmt::format("call={} composite on node {} epoch={} frame_number={}: {}", call_.call.call_id,
                         ToInteger(writer_node_), ToInteger(epoch_), current_->record->frame_number,
                         describe());
    });
  }

  // Returns the frame that the current frame's viewer received before it, or null.
  const ReceivedFrameRecord* FindViewersLastRecord() const {
    const auto& frames = call_.history.clients[current_->viewer_index].received_frames;
    return current_->record == frames.data() ? nullptr : std::prev(current_->record);
  }

  TimeDelta GetLinkRecoveryAllowance() const {
    const auto& group = call_.plan.GetGroup(call_.call);
    // Transport-wide feedback needs the retransmission stream.
    const bool is_paced = call_.plan.clients[current_->viewer_index].kind == ClientKind::kRoom &&
                          !(group.has_room_nack && group.has_room_transport_feedback);
    return is_paced ? kPacedRoomRecoveryAllowance : kLinkRecoveryAllowance;
  }

  void CheckOutputInterval(const RenditionFrame& previous) {
    const ReceivedFrameRecord& record = *current_->record;
    const RunTime start = previous.record->exit_time;
    if (call_.cluster.CanStopNode(writer_node_, start, record.exit_time) ||
        call_.cluster.IsLeaseUnobtainable(start, record.exit_time))
      return;
    // Each viewer has its own pacer, so the exit times of two viewers do not give an interval.
    const ReceivedFrameRecord* last = FindViewersLastRecord();
    const bool has_previous_frame = last != nullptr && last->stream_index == record.stream_index &&
                                    last->frame_number + 1 == record.frame_number;
    // With a fault on its path, pacing for a slow link, a retransmission or a replay after a reconnect, the
    // exit time does not show when it was written.
    const NodeId edge_node =
        call_.history.clients[current_->viewer_index].connections.at(record.connection_index).node_id;
    const DeploymentLayout& layout = call_.cluster.GetLayout();
    const bool has_lossy_route =
        layout.GetLink(call_.GetRegion(current_->viewer_index), layout.GetRegionOfNode(writer_node_))
            .loss_percent > 0;
    const bool is_exit_time_usable =
        !has_lossy_route && !record.was_retransmitted &&
        (last == nullptr || last->connection_index == record.connection_index) &&
        !call_.links.IsImpaired(current_->viewer_index, LinkSide::kDownlink,
                                start - GetLinkRecoveryAllowance(), record.exit_time) &&
        !call_.cluster.CanDelayPackets(edge_node, start, record.exit_time) &&
        !call_.cluster.CanDelayPackets(writer_node_, start, record.exit_time);
    const TimeDelta interval = is_exit_time_usable
                                   ? record.exit_time - (has_previous_frame ? last->exit_time : start)
                                   : GetElapsedTime(*previous.record, record);
    // A frame that was stamped before its node stopped leaves at the end of that stop.
    if (!is_exit_time_usable && call_.cluster.CanStopNode(writer_node_, start - interval, start)) return;
    CheckFact(interval <= kTileDeadline, [&] {
      return fmt::format("output {:.0f} ms after the previous frame", ToMilliseconds(interval));
    });
  }

  size_t GetExpectedTileCount(RunTime time) const {
    const CallState& state = *FindCallState(call_.states, time);
    const auto is_unimpaired = [&](ClientIndex index) {
      return !call_.links.IsImpaired(index, LinkSide::kUplink, time - kAnswerDeadline, time) &&
             !call_.links.IsImpaired(index, LinkSide::kDownlink, time - kAnswerDeadline, time);
    };
    std::vector<ClientIndex> cameras = state.cameras;
    // A composite's only consumer gets no tile of itself.
    if (!current_->has_several_viewers) std::erase(cameras, current_->viewer_index);
    const size_t source_count = cameras.size() + (state.screen ? 1 : 0);
    const bool has_main_tile =
        state.screen || call_.plan.GetGroup(call_.call).view == CompositeLayout::kSpeaker;
    const size_t tile_count = std::min(source_count, has_main_tile ? 1 + kMaxThumbnails : kMaxGridCameras);
    const size_t impaired_count = source_count - std::ranges::count_if(cameras, is_unimpaired) -
                                  (state.screen && is_unimpaired(*state.screen) ? 1 : 0);
    return tile_count - std::min(tile_count, impaired_count);
  }

  // Leaving a tile out would meet the deadline without a flag. A tile may be absent until its first frame.
  void CheckTileCount() {
    const ReceivedFrameRecord& record = *current_->record;
    const size_t expected_count = GetExpectedTileCount(record.exit_time);
    // A source that joined or left starts the wait again.
    if (record.tile_count >= expected_count || !complete_time_ ||
        std::exchange(expected_tile_count_, expected_count) != expected_count) {
      complete_time_ = record.exit_time;
    }
    const TimeDelta duration = record.exit_time - *complete_time_;
    CheckFact(duration <= kAnswerDeadline ||
                  call_.cluster.FindOutageEnd(record.exit_time - kAnswerDeadline, record.exit_time),
              [&] {
                return fmt::format("{} of {} tiles for {:.0f} ms", record.tile_count, expected_count,
                                   ToMilliseconds(duration));
              });
  }

  void InspectTile(PlannedSource source, const TileRecord& tile, bool is_consecutive) {
    const ReceivedFrameRecord& record = *current_->record;
    const auto [iterator, is_first] = tiles_.try_emplace(source);
    TileState& state = iterator->second;
    const bool is_new = is_first || tile.capture_time != state.shown.capture_time;
    const auto describe_tile = [&] { return call_.DescribeSource(source, record.exit_time); };
    if (is_new) state.first_showing = &record;

    const bool was_shown = is_consecutive && state.frame_number + 1 == record.frame_number;
    if (!tile.is_late || !was_shown || !AreFramesArriving(source)) state.unfrozen_time = record.exit_time;
    if (tile.is_late) {
      CheckFact(!was_shown || !state.shown.is_late || !is_new,
                [&] { return fmt::format("{} is flagged but not frozen", describe_tile()); });
      const TimeDelta duration = record.exit_time - state.unfrozen_time;
      CheckFact(duration <= kMaxFreezeDuration, [&] {
        return fmt::format("{} has been flagged for {:.0f} ms while its frames arrive", describe_tile(),
                           ToMilliseconds(duration));
      });
    } else {
      // The compositor decides once per output frame.
      const TimeDelta max_age = kTileDeadline +
                                GetFrameInterval(GetSourceLayers(call_.plan, source).back().frame_rate) +
                                GetFrameInterval(kCompositeFrameRate);
      const TimeDelta age = GetElapsedTime(*state.first_showing, record);
      CheckFact(age <= max_age || CanBeStaticScreen(source, tile, max_age), [&] {
        return fmt::format("{} has been frozen for {:.0f} ms without a flag", describe_tile(),
                           ToMilliseconds(age));
      });
      if (is_new) {
        CheckTransitTime(source, tile, state);
        state.recent_capture_times.push_back(tile.capture_time);
      }
    }
    state.shown = tile;
    state.frame_number = record.frame_number;
  }

  // True if nothing in the workload can keep the source's frames from being decodable at the compositor.
  bool IsPathIntact(PlannedSource source) const {
    const RunTime time = current_->record->exit_time;
    return !call_.cluster.IsFailingOver(time - kAnswerDeadline, time) &&
           !call_.links.IsImpaired(source.client_index, LinkSide::kUplink, time - kAnswerDeadline, time) &&
           !call_.links.IsImpaired(source.client_index, LinkSide::kDownlink, time - kAnswerDeadline, time);
  }

  bool HasEnteredFrame(PlannedSource source, RunTime min_capture_time, RunTime start, RunTime end) const {
    return std::ranges::any_of(call_.FindSentFrames(source, min_capture_time, end), [&](const auto& sent) {
      return sent.entry_time >= start && sent.entry_time <= end;
    });
  }

  bool AreFramesArriving(PlannedSource source) const {
    const RunTime time = current_->record->exit_time;
    return IsPathIntact(source) &&
           HasEnteredFrame(source, time - kAnswerDeadline, time - kTileDeadline, time);
  }

  // The compositor cannot tell a screen with nothing new from one whose frames do not reach it.
  bool CanBeStaticScreen(PlannedSource source, const TileRecord& tile, TimeDelta max_age) const {
    // The frame was written by then, however long it has waited for its viewer's link.
    const RunTime write_time = current_->record->capture_time + min_output_delay_;
    if (source.kind != SourceKind::kScreen) return false;
    const RunTime due_time = write_time - max_age;
    const auto is_dropped = [&](const SentFrameRecord& sent) {
      return call_.links.IsDropped(source.client_index, LinkSide::kUplink, sent.capture_time, write_time);
    };
    if (std::ranges::any_of(call_.FindSentFrames(source, tile.capture_time + 1us, due_time), is_dropped))
      return false;
    return !IsPathIntact(source) || !HasEnteredFrame(source, tile.capture_time + 1us, {}, due_time);
  }

  // A tile does not name its simulcast layer, so this compares its fastest layer with the slowest layers of
  // the earlier frames.
  void CheckTransitTime(PlannedSource source, const TileRecord& tile, const TileState& state) {
    const auto find_transit_times = [&](RunTime capture_time) {
      std::pair range(TimeDelta::max(), TimeDelta::min());
      for (const SentFrameRecord& sent : call_.FindSentFrames(source, capture_time)) {
        if (!sent.entry_time) continue;
        range = {std::min(range.first, *sent.entry_time - capture_time),
                 std::max(range.second, *sent.entry_time - capture_time)};
      }
      return range;
    };
    const auto [fastest, slowest] = find_transit_times(tile.capture_time);
    if (fastest > slowest || fastest <= kTileDeadline) return;
    // A late frame that no other follows is a screen's correct picture.
    if (source.kind == SourceKind::kScreen &&
        current_->record->exit_time - tile.capture_time - fastest > kTileDeadline)
      return;
    // A reconnect starts a new timeline at the cluster, and so a new window.
    const RunTime window_start =
        std::max(tile.capture_time + fastest - kTransitWindow, FindLatestJoinTime(source, tile));
    TimeDelta excess{};
    for (const RunTime capture_time : state.recent_capture_times) {
      const TimeDelta transit_time = find_transit_times(capture_time).second;
      if (capture_time < window_start || transit_time < 0us) continue;
      const auto drift = std::chrono::round<TimeDelta>(
          (tile.capture_time - capture_time) * GetClockDrift(source, window_start, tile.capture_time));
      excess = std::max(excess, fastest - transit_time - drift);
    }
    CheckFact(excess <= kTileDeadline + kTransitTolerance, [&] {
      return fmt::format("{} arrived {:.0f} ms later than its recent transit time and has no flag",
                         call_.DescribeSource(source, tile.capture_time), ToMilliseconds(excess));
    });
  }

  // Returns the largest share of real time that the workload makes the sender's clock lose in the interval.
  double GetClockDrift(PlannedSource source, RunTime start, RunTime end) const {
    double drift = 0;
    for (const WorkloadEvent* event : call_.FindClientEvents(source.client_index, start, end))
      drift = std::max(drift, 1 - event->clock_rate);
    return std::min(drift, kMaxClockDrift);
  }

  RunTime FindLatestJoinTime(PlannedSource source, const TileRecord& tile) const {
    RunTime time{};
    for (const ConnectionRecord& connection : call_.history.clients[source.client_index].connections) {
      if (connection.joined_time && *connection.joined_time <= tile.capture_time)
        time = *connection.joined_time;
    }
    return time;
  }

  const CallRecord& call_;
  const Epoch epoch_;
  const NodeId writer_node_;
  PromiseFindings& findings_;
  const RenditionFrame* current_ = nullptr;
  // From a frame's capture time to its exit, over the frames so far. A composite's timeline never steps back.
  TimeDelta min_output_delay_ = TimeDelta::max();
  size_t expected_tile_count_ = 0;
  std::optional<RunTime> complete_time_;  // The latest time at which no tile was overdue.
  std::map<PlannedSource, TileState> tiles_;
};

}  // namespace

void CheckCompositeDeadline(const CallRecord& call, PromiseFindings& findings) {
  for (const auto& [id, output] : call.GetRenditionOutputs()) {
    if (!id.first.IsComposite()) continue;
    CompositeInspector inspector(call, id.second, output.writer.id, findings);
    for (const auto& [frame_number, frame] : output.frames) inspector.InspectFrame(frame);
  }
}

}  // namespace ronde::tools
