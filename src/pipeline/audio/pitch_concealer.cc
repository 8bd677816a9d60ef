#include "pipeline/audio/pitch_concealer.h"

#include <algorithm>
#include <cmath>

namespace ronde {
namespace {

// A higher pitch has a multiple of its period in this range.
constexpr TimeDelta kMinPeriod = 5ms;
constexpr TimeDelta kMaxPeriod = 15ms;
constexpr TimeDelta kCorrelationDuration = 10ms;
// The correlation uses the samples at this rate.
constexpr int kCorrelationSampleRate = 8'000;
constexpr TimeDelta kFadeStart = 20ms;
constexpr TimeDelta kCrossfadeDuration = 5ms;
constexpr TimeDelta kGainInterval = 2500us;
// A higher value amplifies the noise after a word whose end was lost.
constexpr double kMaxGain = 4;

double ComputeRms(SampleView samples) {
  double energy = 0;
  for (const double sample : samples) energy += sample * sample;
  return std::sqrt(energy / static_cast<double>(samples.size()));
}

}  // namespace

PitchConcealer::PitchConcealer(int sample_rate, TimeDelta recovery_duration, int channel_count)
    : channel_count_(channel_count),
      sample_rate_(sample_rate * channel_count),
      recovery_sample_count_(CountSamples(recovery_duration)),
      history_(CountSamples(kMaxPeriod + kCorrelationDuration)) {}

void PitchConcealer::AddSamples(std::span<int16_t> samples) {
  if (IsConcealing()) {
    const int count = std::min(CountSamples(kCrossfadeDuration), static_cast<int>(samples.size()));
    for (int index = 0; index < count; ++index)
      samples[index] =
          static_cast<int16_t>((GenerateSample() * (count - index) + samples[index] * index) / count);
    initial_rms_ = ComputeRms(GenerateSamples(period_));
    remaining_count_ = recovery_sample_count_;
    gain_ = 1;
    period_ = generated_count_ = 0;
  }
  RestoreLevel(samples);
  samples = samples.last(std::min(samples.size(), history_.size()));
  std::ranges::copy(samples, std::shift_left(history_.begin(), history_.end(), std::ssize(samples)));
}

void PitchConcealer::RestoreLevel(std::span<int16_t> samples) {
  while (remaining_count_ > 0 && !samples.empty()) {
    const int count = std::min(CountSamples(kGainInterval), static_cast<int>(samples.size()));
    remaining_count_ -= count;
    const double min_rms = initial_rms_ * remaining_count_ / recovery_sample_count_;
    const double gain = std::clamp(min_rms / (ComputeRms(samples.first(count)) + 1), 1.0, kMaxGain);
    for (int index = 0; index < count; ++index) {
      const double sample = samples[index] * std::lerp(gain_, gain, (index + 1.0) / count);
      samples[index] = static_cast<int16_t>(std::clamp<double>(sample, INT16_MIN, INT16_MAX));
    }
    gain_ = gain;
    samples = samples.subspan(count);
  }
}

Samples PitchConcealer::GenerateSamples(size_t sample_count) {
  if (!IsConcealing()) period_ = FindPitchPeriod();
  Samples samples(sample_count);
  std::ranges::generate(samples, [this] { return GenerateSample(); });
  return samples;
}

uint8_t PitchConcealer::ComputeRecentLevel() const {
  return ComputeAudioLevel(SampleView(history_).last(CountSamples(kCorrelationDuration)));
}

int PitchConcealer::FindPitchPeriod() const {
  const auto history_size = static_cast<int>(history_.size());
  // An odd stride visits both channels.
  const int stride = sample_rate_ / kCorrelationSampleRate | 1;
  std::pair best_match(INT64_MAX, 0);
  for (int period = CountSamples(kMinPeriod); period <= CountSamples(kMaxPeriod); period += channel_count_) {
    int64_t difference = 0;
    for (int index = CountSamples(kMaxPeriod); index < history_size; index += stride)
      difference += std::abs(history_[index] - history_[index - period]);
    best_match = std::min(best_match, std::pair(difference, period));
  }
  return best_match.second;
}

int PitchConcealer::GenerateSample() {
  const int end_count = CountSamples(kMaxDuration);
  if (generated_count_ >= end_count) return 0;
  const int fade_count = end_count - CountSamples(kFadeStart);
  const int sample = history_[history_.size() - period_ + generated_count_ % period_];
  return sample * std::min(fade_count, end_count - generated_count_++) / fade_count;
}

}  // namespace ronde
