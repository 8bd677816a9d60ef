#include "fuzz_input.h"
#include "rtc/srtp/srtp_receiver.h"

namespace ronde {

void RunFuzzInput(ByteView input) {
  for (const SrtpProfile profile : {SrtpProfile::kAeadAes128Gcm, SrtpProfile::kAes128CmHmacSha1}) {
    Counters counters;
    SrtpReceiver receiver({.profile = profile}, counters);
    Bytes packet(input.begin(), input.end());
    RONDE_CHECK(!receiver.DecryptRtpPacket(packet));
    packet.assign(input.begin(), input.end());
    RONDE_CHECK(!receiver.DecryptRtcpPacket(packet));
  }
}

}  // namespace ronde
