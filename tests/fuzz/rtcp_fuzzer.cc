// Arbitrary RTCP for a session that is sending video: reports, NACK, PLI, FIR and transport-wide feedback.

#include "fuzz_input.h"
#include "fuzzed_session.h"
#include "rtc/congestion/bandwidth_estimator.h"

namespace ronde {

void RunFuzzInput(ByteView input) {
  BandwidthEstimator estimator;
  Timestamp now;
  FuzzedSession sender(
      {{"v", MediaKind::kVideo, TrackDirection::kSend, kFuzzVideoFormats, kFuzzExtensionIds, {{"", 0, 1}}}},
      {.on_packet_results = [&](auto results) { estimator.HandlePacketResults(results, now); }});
  RtpSession& session = sender.GetSession();
  const auto frame = std::make_shared<Frame>(Frame{.is_keyframe = true, .payload = Bytes(3000)});
  for (ByteReader reader(input); !reader.GetRemaining().empty();) {
    session.SendFrame(0, 0, frame, 0, std::nullopt, sender.GetNow());
    sender.AdvanceTime(reader.ReadInteger<uint8_t>() * 4ms);
    now = sender.GetNow();
    if (const auto probe = estimator.PollProbe(now))
      session.SendPadding(probe->packet_count, probe->packet_size, probe->id, now);
    session.ReceiveRtcpPacket(ReadChunk(reader), now);
    RONDE_CHECK(estimator.GetEstimate() >= BandwidthEstimator::kMinEstimate &&
                estimator.GetEstimate() <= BandwidthEstimator::kMaxEstimate);
  }
}

}  // namespace ronde
