#pragma once

#include <deque>
#include <map>

#include "call/edge/edge_context.h"
#include "call/edge/late_speech_reporter.h"
#include "call/edge/speech_buffers.h"
#include "call/protocol/call_settings.h"
#include "call/protocol/call_state.h"
#include "pipeline/audio/audio_mixer.h"
#include "pipeline/audio/audio_subscriptions.h"
#include "pipeline/encoding/tile_delay.h"
#include "pipeline/forwarding/audio_selector.h"
#include "pipeline/forwarding/onset_limiter.h"
#include "pipeline/forwarding/speaker_detector.h"
#include "rtc/rtp/media_connection.h"

namespace ronde {

// The audio of one call on one edge node. Each edge publishes its loudest local speakers as one stream,
// subscribes to the streams of all edges that have a microphone, and sends the loudest of those to its
// listeners. No packet passes through the controller. Each edge also records its own speakers.
class CallAudio {
 public:
  struct Callbacks {
    // Runs, repeatedly, while a local participant dominates the active speaker.
    std::function<void(ParticipantId)> claim_speaker;
    // A participant on any node has begun to speak, and may be the active speaker in about 250 ms.
    std::function<void(ParticipantId)> on_speech_onset;
    // The result of `FindUncommittedAge` may have changed.
    std::function<void()> on_track_changed;
  };

  CallAudio(const EdgeContext& context, CallId call_id, Callbacks callbacks);

  // `locations` has the audio streams of the call's edges.
  void ApplyState(const CallState& state, std::vector<StreamLocation> locations);
  // After a change of the settings, drops the mixes' buffers of the speakers that they forbid. Of a speaker
  // that `state` does not list, it drops only the backlog of a stall.
  void ApplySettings(const CallSettings& settings, const CallState& state);
  // `packet.participant_id` must be that of the local `speaker`, and the packet must come from an
  // `AudioIngress`.
  void PublishPacket(const Participant& speaker, const std::shared_ptr<Frame>& packet);
  // Call for an admitted microphone's packet that the edge discards.
  void MarkDroppedPacket(const Frame& packet) {
    speech_tap_.MarkDroppedPacket();
    if (speech_sink_) speech_sink_->MarkDroppedPacket(packet);
  }
  // The audio feed gets no packet of a connection that waits for its admission.
  void MarkUnadmittedPacket() { speech_tap_.MarkDroppedPacket(); }
  // The recording gets such a packet, which arrived `age` ago, after the admission, or else a marker.
  void RecordUnadmittedPacket(const Participant& speaker, const FramePointer& packet, TimeDelta age) {
    if (speech_sink_)
      speech_sink_->WritePacket(speaker.identity, packet, packet->audio_level < kSilentAudioLevel, age);
  }
  void MarkUnrecordedInterval(TimeDelta start_age, TimeDelta end_age) {
    if (speech_sink_) speech_sink_->MarkDroppedInterval(start_age, end_age);
  }
  // `observer` gets the packets of all edges' streams until it is unregistered, which it must not do itself.
  Registration ObservePackets(std::function<void(const Frame&)> observer);
  // The participant's speech is recorded later by `message.delay`.
  void HandleTileDelay(const TileDelayMessage& message) {
    tile_delays_.SetDelay(message.participant_id, message.delay, context_.scheduler.GetNow());
  }
  // See `SpeechStatus::uncommitted_age`.
  std::optional<TimeDelta> FindUncommittedAge() const;
  // Ends a recording that was started `start_age` ago and has been stopped, whatever the call's state shows.
  // Returns false if speech for it is lost without a marker.
  bool FinishRecording(const std::string& recording_id, TimeDelta start_age);
  LateSpeechReporter& GetLateSpeechReporter() { return late_speech_reporter_; }
  // Closes the track ledger. Further speech opens another one.
  void FinishLedger();
  // The listener gets the other participants' audio on its audio receive slots until it is unregistered.
  // With a single slot it gets a mix, in the codec of the slot's first format.
  Registration AddListener(ParticipantId participant_id, MediaConnection& connection);

 private:
  struct Listener {
    ParticipantId participant_id{};
    MediaConnection& connection;
    std::vector<int> track_indexes;
  };

  Registration AddMixListener(const Listener& listener);
  void SetRecording(const std::optional<std::string>& recording_id);
  void RecordPacket(const std::string& identity, FramePointer packet, bool is_selected);
  void DistributePacket(const FramePointer& packet);

  const EdgeContext& context_;
  const CallId call_id_;
  const Callbacks callbacks_;
  const StreamLocation location_;
  std::unique_ptr<Publication> publication_;
  std::unique_ptr<SpeechSink> speech_sink_;  // May be null.
  std::optional<std::string> recording_id_;  // Of `speech_sink_`.
  // The last recordings that `speech_sink_` has had, the oldest first.
  std::deque<std::string> known_recording_ids_;
  std::optional<std::string> finished_recording_id_;
  Timestamp last_packet_time_ = Timestamp::min();
  SpeechTap speech_tap_{context_.scheduler, context_.speech_buffers, call_id_};
  LateSpeechReporter late_speech_reporter_{context_, call_id_};
  TileDelays tile_delays_;
  AudioSubscriptions subscriptions_;
  AudioSelector local_selector_;
  // Element i serves the listeners that have i + 2 slots.
  std::vector<AudioSelector> listener_selectors_;
  // By codec and channel count.
  std::map<std::pair<Codec, int>, AudioMixer> mixers_;
  // Keyed in order of registration.
  std::map<uint64_t, Listener> listeners_;
  std::map<uint64_t, std::function<void(const Frame&)>> packet_observers_;
  uint64_t next_listener_id_ = 0;
  SpeakerDetector speaker_detector_;
  OnsetLimiter onset_limiter_;
  ParticipantId active_speaker_{};
  Timestamp next_claim_time_;
  Epoch settings_version_{};
};

}  // namespace ronde
