// The plaintext of a packet between nodes, and a serialized frame.

#include "base/serialization.h"
#include "cluster/transport/records.h"
#include "fuzz_input.h"
#include "media/model/frame.h"

namespace ronde {

void RunFuzzInput(ByteView input) {
  ByteReader reader(input);
  for (size_t record_count = 0; !std::holds_alternative<EndOfPacket>(ReadRecord(reader)); ++record_count)
    RONDE_CHECK(record_count < input.size());
  if (const Result<Frame> frame = Deserialize<Frame>(input))
    RONDE_CHECK(frame->payload.size() <= input.size() &&
                Serialize(*Deserialize<Frame>(Serialize(*frame))) == Serialize(*frame));
}

}  // namespace ronde
