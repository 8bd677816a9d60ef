#pragma once

#include <functional>

#include "base/counters.h"
#include "base/io/scheduler.h"
#include "pipeline/audio/audio_codec.h"
#include "pipeline/audio/timestamp_scaler.h"

namespace ronde {

// Converts the packets of one microphone to the form that the cluster routes: 20 ms of Opus with an audio
// level. A packet that has this form passes unchanged, and one that only lacks the level is decoded but not
// encoded again.
class AudioIngress {
 public:
  using PacketCallback = std::function<void(const std::shared_ptr<Frame>& packet)>;

  AudioIngress(const Scheduler& scheduler, Counters& counters, PacketCallback on_packet);

  // Takes any audio codec and packet duration, in order. Counts and drops a malformed packet, and audio that
  // arrives at more than twice its real-time rate. A packet that overlaps its predecessor is moved to that
  // one's end. `has_audio_level` is true if the packet had the RFC 6464 header extension. The
  // `lost_packet_count` packets before it are replaced: see `CreateLossPacket`. Returns false if the packet
  // was dropped for its rate.
  bool AddPacket(const std::shared_ptr<Frame>& packet, bool has_audio_level, int lost_packet_count = 0);
  // Gives a lost packet that has arrived after its successor the time and the level with which a recording
  // can use it. Returns false if it is malformed, or the microphone is transcoded or has been muted since.
  bool PrepareLatePacket(Frame& packet, bool has_audio_level) const;
  // Chromium's RTP clock stands still during a mute, so the next packet may be moved to
  // the time of its arrival, and the later ones with it.
  void SetMuted(bool is_muted);
  // By how much the packet that is being passed on is later than the sender's fastest recent one.
  TimeDelta GetDelay(const Frame& packet) const {
    return scheduler_.GetNow().time_since_epoch() - packet.position.capture_time.time_since_epoch() -
           transit_time_.value_or(0us);
  }
  // True while the sender's latest report may precede such a pause of its clock.
  bool HasOutdatedSenderReport() const { return scheduler_.GetNow() < report_deadline_; }

 private:
  CaptureTime SkipClockPause(CaptureTime time, Timestamp arrival_time);
  // Returns the part of `pause` before a packet that is a step of the RTP clock, since no time has passed in
  // it.
  TimeDelta MeasureClockStep(CaptureTime time, TimeDelta pause, Timestamp arrival_time);
  bool AdmitAudio(TimeDelta duration);
  void ReplaceLostPackets(const Frame& next_packet, bool has_audio_level, int lost_packet_count);
  void PassPacket(const std::shared_ptr<Frame>& packet, bool has_audio_level);
  AudioDecoder& SelectDecoder(Codec codec, int sample_rate);
  // Counts a malformed packet, for which it returns no samples.
  Samples DecodePacket(const Frame& packet, int sample_rate);
  // `samples` start at the position of `packet`, and have its codec's rate.
  void EncodeSamples(const Frame& packet, SampleView samples);

  const Scheduler& scheduler_;
  Counters& counters_;
  const PacketCallback on_packet_;
  // Two from the first stereo packet on.
  int opus_channel_count_ = 1;
  // The codec, the rate and the channel count that `decoder_`, `encoder_` and `pending_samples_` are for.
  std::tuple<Codec, int, int> format_{};
  std::unique_ptr<AudioDecoder> decoder_;
  std::unique_ptr<AudioEncoder> encoder_;
  // Less than one output packet, starting at `pending_time_`.
  Samples pending_samples_;
  CaptureTime pending_time_;
  TimestampScaler timestamp_scaler_;
  // Of the mutes since the last packet, by the arrival of their messages.
  std::optional<Timestamp> mute_time_;
  std::optional<Timestamp> unmute_time_;
  TimeDelta clock_pause_duration_{};  // Of all mutes, minus the clock's forward steps.
  std::optional<Timestamp> first_arrival_time_;
  Timestamp report_deadline_ = Timestamp::min();
  // The least recent one, which includes the offset of the sender's clock.
  std::optional<TimeDelta> transit_time_;
  // What was added to the capture time of the packet after the latest loss, if that was not transcoded.
  std::optional<TimeDelta> loss_time_offset_;
  // Of the latest admitted packet.
  CaptureTime end_time_;
  uint8_t last_audio_level_ = kSilentAudioLevel;
  // When the admitted audio would have finished arriving at the maximum rate.
  Timestamp admitted_until_;
};

}  // namespace ronde
