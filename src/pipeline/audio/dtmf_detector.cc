#include "pipeline/audio/dtmf_detector.h"

#include <spandsp.h>

namespace ronde {

DtmfDetector::DtmfDetector() : state_(dtmf_rx_init(nullptr, nullptr, nullptr), dtmf_rx_free) {}

std::string DtmfDetector::AddPacket(const Frame& packet) {
  if (packet.codec != Codec::kPcmu && packet.codec != Codec::kPcma) return {};
  const Samples samples =
      CreateAudioDecoder(packet.codec, GetSampleRate(packet.codec))->DecodePacket(packet.payload);
  dtmf_rx(state_.get(), samples.data(), static_cast<int>(samples.size()));
  std::array<char, 16> keys{};
  return {keys.data(), dtmf_rx_get(state_.get(), keys.data(), keys.size() - 1)};
}

}  // namespace ronde
