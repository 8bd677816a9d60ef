#include "cluster/transport/peer_session.h"
#include "fuzz_input.h"

namespace ronde {

// Packets from someone without a key, during a key rotation.
void RunFuzzInput(ByteView input) {
  KeyRing cluster_key("");
  cluster_key.ReplaceKeys({"current key of the cluster", "previous key of the cluster"});
  PeerSession session(cluster_key);
  ByteReader reader(input);
  while (!reader.GetRemaining().empty()) {
    Bytes packet = ReadChunk(reader);
    RONDE_CHECK(session.OpenPacket(packet).outcome == PeerSession::Outcome::kInvalid);
  }
}

}  // namespace ronde
