#include "pipeline/audio/audio_test_support.h"

#include <complex>
#include <numbers>

namespace ronde {

double MeasureTone(SampleView samples, int frequency_hz, int sample_rate) {
  const size_t block_size = GetPacketSampleCount(sample_rate);
  const size_t block_count = samples.size() / block_size;
  double power = 0;
  for (size_t block_index = 0; block_index < block_count; ++block_index) {
    std::complex<double> mean;
    for (size_t index = 0; index < block_size; ++index) {
      const double phase = 2 * std::numbers::pi * frequency_hz * static_cast<double>(index) / sample_rate;
      mean += samples[block_index * block_size + index] / 32'768.0 / static_cast<double>(block_size) *
              std::polar(1.0, phase);
    }
    power += 2 * std::norm(mean) / static_cast<double>(block_count);
  }
  return 10 * std::log10(power + 1e-13);
}

}  // namespace ronde
