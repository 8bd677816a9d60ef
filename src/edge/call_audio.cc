#include "edge/call_audio.h"

#include "signalling/client_messages.h"

namespace ronde {
namespace {

constexpr TimeDelta kClaimInterval = 100ms;

}  // namespace

CallAudio::CallAudio(const EdgeContext& context, CallId call_id,
                     std::function<void(ParticipantId)> claim_speaker)
    : context_(context),
      call_id_(std::move(call_id)),
      claim_speaker_(std::move(claim_speaker)),
      location_(GetAudioLocation(call_id_, context.membership.GetSelf().identity)),
      publication_(context.router.Publish(location_.stream_id, location_.epoch, {})),
      local_selector_(kMaxAudioSlots) {
  for (size_t slot_count = 1; slot_count <= kMaxAudioSlots; ++slot_count)
    listener_selectors_.emplace_back(slot_count);
  ApplyState({});
}

void CallAudio::ApplyState(const CallState& state) {
  active_speaker_ = state.active_speaker.value_or(ParticipantId{});
  std::vector<NodeIdentity> nodes = state.audio_nodes;
  nodes.push_back(location_.origin);
  std::map<NodeIdentity, std::unique_ptr<Subscription>> previous = std::exchange(subscriptions_, {});
  for (const NodeIdentity& node : nodes) {
    subscriptions_.insert(previous.extract(node));
    std::unique_ptr<Subscription>& subscription = subscriptions_[node];
    if (subscription) continue;
    subscription = context_.router.Subscribe(
        GetAudioLocation(call_id_, node), {[this](const FramePointer& packet) { DistributePacket(packet); }});
  }
}

void CallAudio::PublishPacket(const std::shared_ptr<Frame>& packet) {
  const Timestamp now = context_.scheduler.GetNow();
  if (packet->audio_level >= kSilentAudioLevel || !local_selector_.AssignPacket(*packet, now)) return;
  packet->epoch = location_.epoch;
  publication_->SendFrame(packet);
  if (packet->participant_id != active_speaker_ && now >= next_claim_time_ &&
      speaker_detector_.IsDominant(packet->participant_id, active_speaker_, now)) {
    next_claim_time_ = now + kClaimInterval;
    claim_speaker_(packet->participant_id);
  }
}

Registration CallAudio::AddListener(ParticipantId participant_id, MediaConnection& connection) {
  Listener listener{participant_id, connection};
  const std::vector<TrackParameters>& tracks = connection.GetParameters().tracks;
  for (int index = 0; index < std::ssize(tracks) && listener.track_indexes.size() < kMaxAudioSlots; ++index) {
    if (tracks[index].kind == MediaKind::kAudio && tracks[index].direction == TrackDirection::kSend) {
      listener.track_indexes.push_back(index);
    }
  }
  if (listener.track_indexes.empty()) return {};
  listeners_.emplace(next_listener_id_, std::move(listener));
  return Registration([this, listener_id = next_listener_id_++] { listeners_.erase(listener_id); });
}

void CallAudio::DistributePacket(const FramePointer& packet) {
  const Timestamp now = context_.scheduler.GetNow();
  speaker_detector_.AddPacket(packet->participant_id, packet->audio_level, now);
  std::array<std::optional<AudioAssignment>, kMaxAudioSlots> assignments;
  for (size_t index = 0; index < kMaxAudioSlots; ++index)
    assignments[index] = listener_selectors_[index].AssignPacket(*packet, now);

  const auto csrc = static_cast<uint32_t>(ToInteger(packet->participant_id));
  for (const auto& [listener_id, listener] : listeners_) {
    const std::optional<AudioAssignment>& assignment = assignments[listener.track_indexes.size() - 1];
    if (!assignment || listener.participant_id == packet->participant_id) continue;
    listener.connection.SendFrame(listener.track_indexes[assignment->slot_index], 0, packet,
                                  assignment->rtp_timestamp, csrc);
  }
}

}  // namespace ronde
