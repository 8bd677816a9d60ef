#include "call/edge/call_audio.h"

#include "call/edge/join_request.h"
#include "call/edge/remote_speech.h"
#include "rtc/rtp/rtp_time.h"

namespace ronde {
namespace {

constexpr TimeDelta kClaimInterval = 100ms;
// A listener with fewer slots gets a mix.
constexpr size_t kMinSelectedSlots = 2;
// An earlier recording that is still stopping gets a marker.
constexpr size_t kMaxKnownRecordingCount = 64;

uint32_t GetCsrc(const Frame& packet) { return static_cast<uint32_t>(ToInteger(packet.participant_id)); }

}  // namespace

CallAudio::CallAudio(const EdgeContext& context, CallId call_id, Callbacks callbacks)
    : context_(context),
      call_id_(std::move(call_id)),
      callbacks_(std::move(callbacks)),
      location_(GetAudioLocation(call_id_, context.membership.GetSelf().identity)),
      publication_(context.router.Publish(location_.stream_id, location_.epoch, {})),
      subscriptions_(context.router, std::bind_front(&CallAudio::DistributePacket, this)),
      local_selector_(kMaxAudioReceiveSlots) {
  for (size_t slot_count = kMinSelectedSlots; slot_count <= kMaxAudioReceiveSlots; ++slot_count)
    listener_selectors_.emplace_back(slot_count);
  ApplyState({}, {});
  if (!context.create_speech_sink) return;
  speech_sink_ = context.remote_cells != nullptr ? std::make_unique<SpeechForwarder>(context, call_id_)
                                                 : context.create_speech_sink(/*is_forwarded=*/false);
  speech_sink_->ObserveTrackStatus(callbacks_.on_track_changed);
}

void CallAudio::ApplyState(const CallState& state, std::vector<StreamLocation> locations) {
  active_speaker_ = state.active_speaker.value_or(ParticipantId{});
  onset_limiter_.SetActiveSpeaker(active_speaker_);
  locations.push_back(location_);
  subscriptions_.SetLocations(locations);
  speech_tap_.SetFeed(state.audio_feed);
  // The sink buffers speech until a controller's state shows whether the call is recorded.
  if (speech_sink_ && state.version != 0)
    SetRecording(state.recording_id != finished_recording_id_ ? state.recording_id : std::nullopt);
}

void CallAudio::SetRecording(const std::optional<std::string>& recording_id) {
  if (recording_id && std::ranges::count(known_recording_ids_, *recording_id) == 0) {
    if (known_recording_ids_.size() == kMaxKnownRecordingCount) known_recording_ids_.pop_front();
    known_recording_ids_.push_back(*recording_id);
  }
  if (recording_id_ && recording_id_ != recording_id) late_speech_reporter_.HandleStop(*recording_id_);
  speech_sink_->SetRecording(recording_id_ = recording_id);
}

bool CallAudio::FinishRecording(const std::string& recording_id, TimeDelta start_age) {
  if (!speech_sink_) return true;
  if (std::ranges::count(known_recording_ids_, recording_id) == 0) {
    // Another recording has taken the speech that the sink held.
    if (recording_id_) return last_packet_time_ < context_.scheduler.GetNow() - start_age;
    SetRecording(recording_id);
  }
  if (recording_id_ == recording_id) {
    finished_recording_id_ = recording_id;
    SetRecording(std::nullopt);
  }
  return true;
}

void CallAudio::FinishLedger() {
  if (!recording_id_) return;
  speech_sink_->SetRecording(std::nullopt);
  speech_sink_->SetRecording(recording_id_);
}

std::optional<TimeDelta> CallAudio::FindUncommittedAge() const {
  const std::optional<TrackStatus> status = speech_sink_ ? speech_sink_->GetTrackStatus() : std::nullopt;
  std::optional<TimeDelta> age;
  if (status && !status->is_committed)
    age = std::max(0us, context_.scheduler.GetWallTime() - status->open_time);
  if (context_.lost_speech_reporter == nullptr || known_recording_ids_.empty()) return age;
  if (const auto time = context_.lost_speech_reporter->FindUncommittedTime(known_recording_ids_.back()))
    age = std::max(age.value_or(0us), context_.scheduler.GetNow() - *time);
  return age;
}

void CallAudio::ApplySettings(const CallSettings& settings, const CallState& state) {
  if (std::exchange(settings_version_, settings.version) == settings.version || mixers_.empty()) return;
  const std::vector<const Participant*> participants = state.ListParticipants();
  const auto should_discard = [&](ParticipantId participant_id, const JitterBuffer& buffer) {
    const auto entry = std::ranges::find(participants, participant_id, &Participant::id);
    if (entry == participants.end()) return buffer.HasBacklog();
    return settings.FindEviction(**entry) || !settings.CanPublish(**entry, SourceKind::kMicrophone);
  };
  for (auto& [format, mixer] : mixers_) mixer.DiscardBuffers(should_discard);
}

void CallAudio::PublishPacket(const Participant& speaker, const std::shared_ptr<Frame>& packet) {
  const Timestamp now = context_.scheduler.GetNow();
  const bool is_selected =
      packet->audio_level < kSilentAudioLevel && local_selector_.AssignPacket(*packet, now);
  if (speech_sink_) RecordPacket(speaker.identity, packet, is_selected);
  speech_tap_.WritePacket(speaker, *packet, is_selected);
  if (!is_selected) return;
  packet->epoch = location_.epoch;
  publication_->SendFrame(packet);
  if (packet->participant_id != active_speaker_ && now >= next_claim_time_ &&
      speaker_detector_.IsDominant(packet->participant_id, active_speaker_, now)) {
    next_claim_time_ = now + kClaimInterval;
    callbacks_.claim_speaker(packet->participant_id);
  }
}

void CallAudio::RecordPacket(const std::string& identity, FramePointer packet, bool is_selected) {
  if (const TimeDelta delay = tile_delays_.GetDelay(packet->participant_id, context_.scheduler.GetNow());
      delay != 0us) {
    const auto delayed_packet = std::make_shared<Frame>(*packet);
    delayed_packet->sync_delay += delay;
    packet = delayed_packet;
  }
  last_packet_time_ = context_.scheduler.GetNow();
  speech_sink_->WritePacket(identity, packet, is_selected, {});
}

Registration CallAudio::AddListener(ParticipantId participant_id, MediaConnection& connection) {
  Listener listener{participant_id, connection};
  const std::vector<TrackParameters>& tracks = connection.GetParameters().tracks;
  for (int index = 0; index < std::ssize(tracks) && listener.track_indexes.size() < kMaxAudioReceiveSlots;
       ++index) {
    if (tracks[index].kind == MediaKind::kAudio && tracks[index].direction == TrackDirection::kSend &&
        !tracks[index].formats.empty()) {
      listener.track_indexes.push_back(index);
    }
  }
  if (listener.track_indexes.empty()) return {};
  if (listener.track_indexes.size() < kMinSelectedSlots) return AddMixListener(listener);
  listeners_.emplace(next_listener_id_, std::move(listener));
  return Registration([this, listener_id = next_listener_id_++] { listeners_.erase(listener_id); });
}

Registration CallAudio::ObservePackets(std::function<void(const Frame&)> observer) {
  packet_observers_.emplace(next_listener_id_, std::move(observer));
  return Registration([this, observer_id = next_listener_id_++] { packet_observers_.erase(observer_id); });
}

Registration CallAudio::AddMixListener(const Listener& listener) {
  const int track_index = listener.track_indexes.front();
  const PayloadFormat& format = listener.connection.GetParameters().tracks[track_index].formats.front();
  const Codec codec = format.codec;
  const int channel_count = format.is_stereo ? 2 : 1;
  AudioMixer& mixer = mixers_
                          .try_emplace({codec, channel_count}, context_.scheduler, context_.counters, codec,
                                       context_.mix_observer, channel_count)
                          .first->second;
  return mixer.AddListener(listener.participant_id, [&connection = listener.connection, track_index,
                                                     codec](const MixOutput& output) {
    const int64_t ticks = ConvertToRtpTicks(output.time.time_since_epoch(), GetRtpClockRate(codec));
    connection.SendFrame(track_index, 0, output.packet, static_cast<uint32_t>(ticks),
                         GetCsrc(*output.packet));
  });
}

void CallAudio::DistributePacket(const FramePointer& packet) {
  const Timestamp now = context_.scheduler.GetNow();
  for (const auto& [observer_id, observer] : packet_observers_) observer(*packet);
  speaker_detector_.AddPacket(packet->participant_id, packet->audio_level, now);
  if (packet->participant_id != active_speaker_ &&
      speaker_detector_.IsSpeaking(packet->participant_id, now) &&
      onset_limiter_.AdmitOnset(packet->participant_id, now))
    callbacks_.on_speech_onset(packet->participant_id);
  std::array<std::optional<AudioAssignment>, kMaxAudioReceiveSlots> assignments;
  for (size_t index = 0; index < listener_selectors_.size(); ++index)
    assignments[index] = listener_selectors_[index].AssignPacket(*packet, now);

  for (auto& [format, mixer] : mixers_) mixer.AddPacket(packet);
  // A client finds the FEC in the next packet by itself, unless this one fills the hole.
  if (IsLossPacket(packet->payload)) return;
  for (const auto& [listener_id, listener] : listeners_) {
    const std::optional<AudioAssignment>& assignment =
        assignments[listener.track_indexes.size() - kMinSelectedSlots];
    if (!assignment || listener.participant_id == packet->participant_id) continue;
    listener.connection.SendFrame(listener.track_indexes[assignment->slot_index], 0, packet,
                                  assignment->rtp_timestamp, GetCsrc(*packet));
  }
}

}  // namespace ronde
