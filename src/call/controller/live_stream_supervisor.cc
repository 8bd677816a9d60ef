#include "call/controller/live_stream_supervisor.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "call/controller/live_stream_closer.h"
#include "call/state/call_store.h"
#include "cluster/membership/rendezvous_hash.h"

namespace ronde {
namespace {

// Each node has this long to claim a stream before the next is asked.
constexpr TimeDelta kOfferInterval = 250ms;
// A stream that has had no writer for this long reports that.
constexpr TimeDelta kClaimTimeout = 3s;

bool IsWaiting(const LiveStreamRecord& stream) { return stream.progress.state == LiveStreamState::kWaiting; }
bool IsStarted(const LiveStreamRecord& stream) { return stream.progress.IsStarted(); }

bool HasStream(const CallRecord& record, bool (*predicate)(const LiveStreamRecord&)) {
  return record.head.active_stream_count &&
         std::ranges::any_of(record.live_streams | std::views::values, predicate);
}

}  // namespace

void LiveStreamSupervisor::ListDueCommands(const CallRecord& record,
                                           std::vector<CallCommand>& commands) const {
  const WallTime now = context_.scheduler.GetWallTime();
  const Membership& membership = context_.membership;
  for (const auto& [id, stream] : record.live_streams) {
    if (commands.size() >= CallStore::kMaxDueCount) return;
    const auto add_update = [&, &stream = stream](LiveStreamState state, LiveStreamReason reason) {
      commands.push_back({UpdateLiveStream{stream.id, stream.writer, {state, reason}, /*is_released=*/true}});
    };
    if (stream.progress.IsFinal()) {
      if (stream.update_time + kLiveStreamRetention <= now) commands.push_back({ExpireLiveStream{id}});
    } else if (IsWaiting(stream)) {
      if (stream.sequence <= connection_sequence_) {
        commands.push_back({UpdateLiveStream{id}});
      } else if (stream.creation_time + kPendingStartTimeout <= now) {
        add_update(LiveStreamState::kStopped, LiveStreamReason::kNoMeeting);
      }
    } else if (stream.writer) {
      // A remote writer belongs to the call's lost home, which is fenced.
      if (membership.IsRemote(stream.writer->id) || membership.IsRevoked(*stream.writer))
        add_update(LiveStreamState::kConnecting, LiveStreamReason::kNodeFailed);
    } else if (stream.update_time + kClaimTimeout <= now &&
               stream.progress.reason != LiveStreamReason::kNoNode) {
      add_update(LiveStreamState::kConnecting, LiveStreamReason::kNoNode);
    }
  }
}

bool LiveStreamSupervisor::HandleConnectedSession(const CallRecord& record, const SessionRecord& session) {
  if (connection_sequence_ == record.head.sequence || session.timeout || !HasStream(record, IsWaiting) ||
      !record.IsAdmitted(session))
    return false;
  connection_sequence_ = record.head.sequence;
  return true;
}

void LiveStreamSupervisor::HandleRecord(const CallRecord& record, const CallChanges* changes) {
  if (changes == nullptr) {
    for (const auto& [id, stream] : record.live_streams) CloseWriter(stream);
    return;
  }
  for (const CallEvent& event : changes->events) {
    if (!event.live_stream) continue;
    const LiveStreamRecord& stream = *event.live_stream;
    const LiveStreamProgress& progress = stream.progress;
    spdlog::info("event=stream_updated call_id={} stream_id={} state={} reason={} detail={:?}", call_id_,
                 ToInteger(stream.id), GetName(progress.state),
                 progress.reason ? GetName(*progress.reason) : "", progress.detail);
    CloseWriter(stream);
  }
  if (!changes->live_streams.empty()) OfferStreams(record);
}

void LiveStreamSupervisor::CloseWriter(const LiveStreamRecord& stream) {
  if (!stream.progress.IsFinal() || !MayWriterBeConnected(context_, stream)) return;
  context_.messenger.Send(stream.writer->id, LiveStreamNotice{call_id_, stream.id, /*is_final=*/true});
  // The API confirms a requested stop, after which the same meeting goes on.
  if (stream.progress.reason == LiveStreamReason::kRequested || !open_stream_ids_.insert(stream.id).second)
    return;
  tasks_.AddTask(CloseLiveStream(context_, call_id_, stream, TimeDelta::max()),
                 [this, id = stream.id](const Status&) { open_stream_ids_.erase(id); });
}

void LiveStreamSupervisor::OfferStreams(const CallRecord& record) {
  if (!record.head.active_stream_count) return;
  for (const auto& [id, stream] : record.live_streams) {
    if (!IsStarted(stream) || stream.writer) continue;
    const std::vector<const NodeRecord*> nodes =
        RankNodesByHash(context_.membership.GetSchedulableNodes(), fmt::to_string(ToInteger(id)));
    if (nodes.empty()) return;
    const TimeDelta age = std::max(context_.scheduler.GetWallTime() - stream.update_time, TimeDelta());
    context_.messenger.Send(
        nodes[static_cast<size_t>(age / kOfferInterval) % nodes.size()]->identity.id,
        LiveStreamNotice{call_id_, id, /*is_final=*/false, stream.start_time.has_value()});
  }
}

void LiveStreamInputSender::SendInputs(const CallState& state) {
  if (!state.stream_writers || state.version == 0) return;
  LiveStreamInputs inputs{call_id_, *state.stream_writers, std::nullopt, state.ListAudioLocations(call_id_)};
  if (const auto status = std::ranges::find(state.renditions, kMainComposite, &RenditionStatus::key);
      status != state.renditions.end())
    inputs.composite = *status;
  const Timestamp now = context_.scheduler.GetNow();
  if (inputs == inputs_ && now < send_time_ + LiveStreamInputs::kInterval) return;
  inputs_ = std::move(inputs);
  send_time_ = now;
  std::set<NodeId> node_ids;
  for (const auto& [id, writer] : inputs_.writers) node_ids.insert(writer.id);
  context_.messenger.SendToMany(node_ids, inputs_);
}

std::optional<std::map<LiveStreamId, NodeIdentity>> ListStreamWriters(const CallRecord& record) {
  if (!HasStream(record, IsStarted)) return std::nullopt;
  std::map<LiveStreamId, NodeIdentity> writers;
  for (const auto& [id, stream] : record.live_streams) {
    if (!stream.progress.IsFinal() && stream.writer) writers[id] = *stream.writer;
  }
  return writers;
}

}  // namespace ronde
