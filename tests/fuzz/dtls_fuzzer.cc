// Arbitrary datagrams during the handshake. OpenSSL is not instrumented, so this covers Ronde's record
// handling.

#include "fuzz_input.h"
#include "rtc/webrtc/dtls_transport.h"

namespace ronde {

void RunFuzzInput(ByteView input) {
  static const DtlsContext context;
  ByteReader reader(input);
  const DtlsRole role = reader.ReadInteger<uint8_t>() == 1 ? DtlsRole::kClient : DtlsRole::kServer;
  DtlsTransport transport(context, role, context.GetFingerprint(), [](ByteView) {});
  Timestamp now(1000s);
  RONDE_CHECK(transport.StartHandshake(now));
  while (!reader.GetRemaining().empty()) {
    const auto keys = transport.HandleDatagram(ReadChunk(reader), now);
    if (!keys) return;
    RONDE_CHECK(!keys->has_value());
    transport.HandleTimeout(now += 100ms);
  }
}

}  // namespace ronde
