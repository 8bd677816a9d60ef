#pragma once

#include "pipeline/audio/audio_mixer.h"
#include "pipeline/audio/audio_subscriptions.h"
#include "pipeline/encoding/rendition_messages.h"
#include "pipeline/encoding/rendition_output.h"
#include "pipeline/encoding/stalled_audio_client.h"

namespace ronde {

// Writes a call's audio to its recording (docs/develop/audio.md). A composite shows each tile when it
// arrives, so a packet gets the time at which a listener hears it, and the senders' clocks play no part in
// the alignment. A packet that a stall has delayed bypasses the mixer: it is written as late audio, with the
// time at which it would have arrived.
class RecordingAudio {
 public:
  // `clock_offset` leads from the monotonic clock to the composite's timeline. All four outlive this object.
  RecordingAudio(const RenditionEnvironment& environment, Messenger& messenger, RenditionOutput& output,
                 const TimeDelta& clock_offset);

  void SetLocations(const CallId& call_id, std::span<const StreamLocation> locations);
  void HandleOffer(const OfferStalledAudioMessage& offer);
  Timestamp GetLastInputTime() const { return last_input_time_; }

  // Drops the packets that a predecessor has written: without `progress`, all so far. Precedes
  // `StartWriting`.
  void ContinueAfter(const std::optional<AudioProgress>& progress);
  // Packets are held until the first call.
  void StartWriting();
  // Call after each recorded frame. Tells the edges which packets the recording has, and first writes the
  // stalled ones that a failed predecessor has missed.
  void ReportProgress();
  // Writes all packets, at the end of a recording.
  void FlushPackets();
  // Writes all packets, and returns where a successor continues.
  AudioProgress ReleaseSpeakers();

 private:
  // A speaker's packets after a stall, or its first ones, while their transit time falls. A packet's transit
  // time is its arrival time minus its capture time, and so includes the offset of the sender's clock.
  struct Burst {
    // Not written yet.
    std::deque<FramePointer> packets;
    TimeDelta first_transit_time{};
    TimeDelta min_transit_time{};
    // The value of `min_transit_time` that last extended `deadline`.
    TimeDelta progress_transit_time{};
    Timestamp start_time;
    Timestamp deadline;
  };
  struct Speaker {
    // Of the first packet that was received, in any generation.
    std::optional<FramePosition> first_position;
    // Of the latest packet.
    FramePosition position;
    Timestamp arrival_time;
    // Of a packet that is on time. Unknown until the first burst ends.
    std::optional<TimeDelta> transit_time;
    std::optional<Burst> burst;
    // Its edge is this node, so the edge's copy of a backlog does not survive the writer's crash.
    bool is_local = false;
    std::optional<FramePosition> replicated_position;

    // False for a lasting step of the transit time, as from an RTP clock that has paused.
    bool IsCatchingUp() const;
    // True if the burst has too few packets to distinguish such a step from a stall.
    bool IsBurstInconclusive() const;
  };

  void AddPacket(bool is_local, const FramePointer& packet);
  void ReplicateLocalBacklogs();
  void ExtendBurst(Speaker& speaker, const FramePointer& packet, TimeDelta transit_time);
  void EndBurst(Speaker& speaker);
  // Ends the bursts whose deadline is at most `time`.
  void EndBursts(Timestamp time);
  void WriteBurstPackets(Speaker& speaker);
  void WriteLatePacket(Timestamp time, const FramePointer& packet);
  void WriteMissedPacket(Timestamp time, const FramePointer& packet);
  AudioPositions GetWrittenPositions() const;
  // If the mixer's backlog exceeds `max_backlog`, it is moved back to end at the present.
  // Returns the duration by which it was moved.
  TimeDelta FlushMixer(TimeDelta max_backlog);
  CaptureTime GetCaptureTime(Timestamp time) const {
    return CaptureTime(time.time_since_epoch() + clock_offset_);
  }

  Scheduler& scheduler_;
  const Membership& membership_;
  Messenger& messenger_;
  RenditionOutput& output_;
  const TimeDelta& clock_offset_;
  // A late packet passes unchanged too.
  uint64_t& passed_packet_count_;
  bool is_writing_ = false;
  Timestamp last_input_time_;
  std::map<ParticipantId, Speaker> speakers_;
  Timer burst_timer_;
  AudioMixer mixer_;
  // Collects the mixer's output during `FlushMixer`.
  std::optional<std::vector<MixOutput>> flushed_outputs_;
  Registration listener_;
  AudioSubscriptions local_subscriptions_;
  AudioSubscriptions remote_subscriptions_;
  CallId call_id_;
  std::vector<StreamLocation> locations_;
  // From a recording's first frame to its end.
  std::optional<StalledAudioClient> stalled_audio_client_;
  Timestamp next_report_time_;
};

}  // namespace ronde
