// Arbitrary VP8, H.264, VP9 and AV1 payloads and dependency descriptors, in valid RTP packets with loss and
// reordering. Each assembled frame must follow its predecessor in capture time, and is forwarded.

#include "fuzz_input.h"
#include "fuzzed_session.h"

namespace ronde {
namespace {

Bytes CreatePacket(const RtpHeader& header, ByteView dependency_descriptor, ByteView payload) {
  Bytes packet;
  AppendRtpHeader(packet, header, {});
  if (!dependency_descriptor.empty()) {
    packet[0] |= 0x10;
    const size_t word_count = (2 + dependency_descriptor.size() + 3) / 4;
    AppendBigEndian<uint32_t>(packet, 0x1000'0000 | word_count);
    const size_t end_offset = packet.size() + 4 * word_count;
    packet.push_back(kFuzzExtensionIds.dependency_descriptor);
    packet.push_back(dependency_descriptor.size());
    AppendBytes(packet, dependency_descriptor);
    packet.resize(end_offset);
  }
  AppendBytes(packet, payload);
  return packet;
}

}  // namespace

void RunFuzzInput(ByteView input) {
  FuzzedSession sender(
      {{"v", MediaKind::kVideo, TrackDirection::kSend, kFuzzVideoFormats, kFuzzExtensionIds, {{"", 1, 2}}}},
      {});
  std::array<CaptureTime, kMaxSimulcastLayers> capture_times{};
  const auto forward_frame = [&](const ReceivedFrame& received) {
    const Frame& frame = *received.frame;
    RONDE_CHECK(frame.position.capture_time > capture_times.at(received.layer_index));
    capture_times[received.layer_index] = frame.position.capture_time;
    RONDE_CHECK(frame.temporal_layer < kMaxTemporalLayers && !frame.payload.empty());
    sender.GetSession().SendFrame(0, 0, received.frame, received.rtp_timestamp, std::nullopt,
                                  sender.GetNow());
  };
  FuzzedSession receiver({{"v",
                           MediaKind::kVideo,
                           TrackDirection::kReceive,
                           kFuzzVideoFormats,
                           kFuzzExtensionIds,
                           {{"", 1}},
                           kMaxSimulcastLayers}},
                         {.on_frame = forward_frame});

  RtpHeader header{.sequence_number = 65'530, .timestamp = 0xffff'0000, .ssrc = 1};
  for (ByteReader reader(input); !reader.GetRemaining().empty();) {
    // | delay:1 | sequence number step:2 | has descriptor:1 | new timestamp:1 | marker:1 | codec:2 |
    const auto control = reader.ReadInteger<uint8_t>();
    header.payload_type = control & 3;
    header.has_marker = (control & 4) != 0;
    header.timestamp += (control & 8) != 0 ? 3000 : 0;
    header.sequence_number += std::array{1, 2, -1, 1}[control >> 5 & 3];
    receiver.AdvanceTime(control >= 0x80 ? 700ms : 1ms);
    const Bytes dependency_descriptor = (control & 0x10) != 0 ? ReadChunk(reader) : Bytes();
    const Bytes packet = CreatePacket(header, dependency_descriptor, ReadChunk(reader));
    receiver.GetSession().ReceiveRtpPacket(Bytes(packet), receiver.GetNow());
  }
}

}  // namespace ronde
