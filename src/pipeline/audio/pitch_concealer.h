#pragma once

#include "pipeline/audio/audio_codec.h"

namespace ronde {

// Conceals lost audio by repeating the last pitch period, in the manner of ITU-T G.711 Appendix I.
class PitchConcealer {
 public:
  // The repetition has faded out after this time.
  static constexpr TimeDelta kMaxDuration = 120ms;

  // The decoder's output can be too quiet for `recovery_duration` after a loss, because it lacks the lost
  // state.
  PitchConcealer(int sample_rate, TimeDelta recovery_duration, int channel_count = 1);

  // Takes all audio that it did not generate. After a loss, crossfades the repetition into `samples`.
  void AddSamples(std::span<int16_t> samples);
  // Continues the audio by `sample_count` samples.
  Samples GenerateSamples(size_t sample_count);
  bool IsConcealing() const { return period_ != 0; }
  // Returns the RFC 6464 level of the latest added audio.
  uint8_t ComputeRecentLevel() const;

 private:
  int CountSamples(TimeDelta duration) const { return static_cast<int>(sample_rate_ * duration / 1s); }
  int FindPitchPeriod() const;
  int GenerateSample();
  // Amplifies `samples` where they are below the level before the loss, which fades during the recovery.
  void RestoreLevel(std::span<int16_t> samples);

  const int channel_count_;
  const int sample_rate_;  // Of all channels together.
  const int recovery_sample_count_;
  Samples history_;
  // In samples. Zero outside a loss.
  int period_ = 0;
  int generated_count_ = 0;
  // Of the recovery: the samples that remain, the RMS at its start, and the gain of the latest sample.
  int remaining_count_ = 0;
  double initial_rms_ = 0;
  double gain_ = 1;
};

}  // namespace ronde
