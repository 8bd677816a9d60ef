#include "tools/history/client_history.h"

#include <algorithm>
#include <limits>

namespace ronde::tools {
namespace {

// Searches from the back, where the entries in use are.
template <typename T>
uint16_t InternValue(std::vector<T>& values, const T& value) {
  const auto iterator = std::find(values.rbegin(), values.rend(), value);
  if (iterator != values.rend()) return static_cast<uint16_t>(values.rend() - iterator - 1);
  RONDE_CHECK(values.size() <= std::numeric_limits<uint16_t>::max());
  values.push_back(value);
  return static_cast<uint16_t>(values.size() - 1);
}

}  // namespace

uint16_t ClientHistory::InternStream(const ReceivedStreamRecord& stream) {
  return InternValue(streams, stream);
}

uint16_t ClientHistory::InternSource(SourceId source) { return InternValue(sources, source); }

void ClientHistory::CountReceivedPackets(RunTime time, uint32_t packet_count) {
  const auto second = static_cast<size_t>(std::max<int64_t>(time / 1s, 0));
  if (second >= received_packet_counts.size()) received_packet_counts.resize(second + 1);
  received_packet_counts[second] += packet_count;
}

}  // namespace ronde::tools
