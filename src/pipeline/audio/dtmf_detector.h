#pragma once

#include "pipeline/audio/audio_codec.h"

struct dtmf_rx_state_s;

namespace ronde {

// Finds the key presses of a phone that sends DTMF as tones in G.711.
class DtmfDetector {
 public:
  DtmfDetector();

  // Returns the keys that `packet` completes. Other codecs give none.
  std::string AddPacket(const Frame& packet);

 private:
  std::unique_ptr<dtmf_rx_state_s, int (*)(dtmf_rx_state_s*)> state_;
};

}  // namespace ronde
