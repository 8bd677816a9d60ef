#include "rtc/rtp/transport_feedback.h"

#include <algorithm>

namespace ronde {
namespace {

// A status equals the size of the packet's delta in bytes.
constexpr int kNotReceived = 0;
constexpr int kSmallDelta = 1;
constexpr int kLargeDelta = 2;

constexpr uint16_t kVectorChunkBit = 0x8000;
constexpr uint16_t kTwoBitStatusBit = 0x4000;
constexpr int kVectorBitCount = 14;
constexpr int kRunLengthBitCount = 13;
constexpr size_t kMaxRunLength = (1 << kRunLengthBitCount) - 1;

using Deltas = std::span<const std::optional<int16_t>>;

int GetStatus(std::optional<int16_t> delta) {
  if (!delta) return kNotReceived;
  return *delta >= 0 && *delta <= UINT8_MAX ? kSmallDelta : kLargeDelta;
}

// Returns the number of leading `deltas` that the chunk covers.
size_t AppendChunk(Bytes& output, Deltas deltas) {
  const int first_status = GetStatus(deltas[0]);
  const size_t max_run_length = std::min(deltas.size(), kMaxRunLength);
  size_t run_length = 1;
  while (run_length < max_run_length && GetStatus(deltas[run_length]) == first_status) ++run_length;
  if (run_length >= kVectorBitCount || run_length == deltas.size()) {
    AppendBigEndian<uint16_t>(output, first_status << kRunLengthBitCount | run_length);
    return run_length;
  }
  const bool has_large_delta =
      std::ranges::any_of(deltas.first(std::min<size_t>(deltas.size(), kVectorBitCount)),
                          [](std::optional<int16_t> delta) { return GetStatus(delta) == kLargeDelta; });
  const int status_bit_count = has_large_delta ? 2 : 1;
  const size_t status_count = std::min<size_t>(deltas.size(), kVectorBitCount / status_bit_count);
  uint16_t chunk = kVectorChunkBit | (has_large_delta ? kTwoBitStatusBit : 0);
  for (size_t index = 0; index < status_count; ++index)
    chunk |= GetStatus(deltas[index]) << (kVectorBitCount - status_bit_count * (index + 1));
  AppendBigEndian(output, chunk);
  return status_count;
}

void ParseChunk(uint16_t chunk, std::vector<std::optional<int16_t>>& statuses) {
  if ((chunk & kVectorChunkBit) == 0) {
    statuses.insert(statuses.end(), chunk & kMaxRunLength, chunk >> kRunLengthBitCount);
    return;
  }
  const int status_bit_count = (chunk & kTwoBitStatusBit) != 0 ? 2 : 1;
  for (int shift = kVectorBitCount - status_bit_count; shift >= 0; shift -= status_bit_count)
    statuses.emplace_back(chunk >> shift & ((1 << status_bit_count) - 1));
}

}  // namespace

bool ParseTransportFeedback(ByteView body, TransportFeedback& feedback) {
  ByteReader reader(body);
  feedback.base_sequence_number = reader.ReadInteger<uint16_t>();
  const size_t status_count = reader.ReadInteger<uint16_t>();
  feedback.reference_time = reader.ReadInteger<uint32_t, 3>();
  feedback.feedback_count = reader.ReadInteger<uint8_t>();

  // Each element holds the packet's status until the second loop replaces it with the delta.
  feedback.deltas.clear();
  while (feedback.deltas.size() < status_count && !reader.HasFailed())
    ParseChunk(reader.ReadInteger<uint16_t>(), feedback.deltas);
  if (reader.HasFailed()) return false;
  feedback.deltas.resize(status_count);
  for (std::optional<int16_t>& delta : feedback.deltas) {
    switch (*delta) {
      case kNotReceived:
        delta.reset();
        break;
      case kSmallDelta:
        delta = reader.ReadInteger<uint8_t>();
        break;
      case kLargeDelta:
        delta = reader.ReadInteger<int16_t>();
        break;
      default:
        return false;
    }
  }
  return !reader.HasFailed();
}

void AppendTransportFeedback(Bytes& output, const TransportFeedback& feedback) {
  AppendBigEndian(output, feedback.base_sequence_number);
  AppendBigEndian<uint16_t>(output, feedback.deltas.size());
  AppendBigEndian<uint32_t, 3>(output, feedback.reference_time);
  output.push_back(feedback.feedback_count);
  for (Deltas remaining = feedback.deltas; !remaining.empty();)
    remaining = remaining.subspan(AppendChunk(output, remaining));
  for (const std::optional<int16_t> delta : feedback.deltas) {
    const int status = GetStatus(delta);
    if (status == kSmallDelta) output.push_back(*delta);
    if (status == kLargeDelta) AppendBigEndian(output, *delta);
  }
}

}  // namespace ronde
