#include "tools/loadgen/frame_recorder.h"

#include <fmt/format.h>

#include "media/stamp/frame_stamp.h"
#include "tools/loadgen/speech_payload.h"

namespace ronde::tools {
namespace {

void RecordAudioPacket(const ReceivedFrame& received, RunTime time, ClientHistory& history) {
  const Bytes& payload = received.frame->payload;
  if (IsDtxPayload(payload)) return;
  const std::vector<SpeechStamp> stamps = ReadSpeechStamps(payload);
  if (stamps.empty()) {
    history.corrupt_frames.push_back(
        {time, fmt::format("audio packet with size={} has no valid stamp", payload.size())});
  } else if (received.csrc != static_cast<uint32_t>(ToInteger(stamps.front().participant_id))) {
    history.corrupt_frames.push_back(
        {time, fmt::format("audio packet of participant_id={} has csrc={}",
                           ToInteger(stamps.front().participant_id), received.csrc.value_or(0))});
  } else {
    for (const SpeechStamp& stamp : stamps) {
      if (stamp.packet_number == SpeechStamp::kConcealedPacketNumber) continue;
      history.received_speech.push_back(
          {stamp.packet_number, history.InternSource({stamp.participant_id, SourceKind::kMicrophone})});
    }
  }
}

}  // namespace

std::optional<SourceId> RecordReceivedFrame(const ReceivedFrame& received, const FrameDelivery& delivery,
                                            ClientHistory& history) {
  history.CountReceivedPackets(delivery.delivery_time, received.packet_count);
  if (received.frame->codec == Codec::kOpus) {
    RecordAudioPacket(received, delivery.delivery_time, history);
    return std::nullopt;
  }
  const Result<FrameStamp> stamp = ReadFrameStamp(received.frame->codec, received.frame->payload);
  if (!stamp) {
    history.corrupt_frames.push_back(
        {delivery.delivery_time,
         fmt::format("video frame on track_index={}: {}", received.track_index, stamp.GetError().message)});
    return std::nullopt;
  }
  history.received_frames.push_back({
      .exit_time = delivery.exit_time,
      .delivery_time = delivery.delivery_time,
      .capture_time = stamp->capture_time,
      .frame_number = stamp->frame_number,
      .reference_frame_number = stamp->reference_frame_number,
      .rtp_timestamp = received.rtp_timestamp,
      .first_tile_index = static_cast<uint32_t>(history.tiles.size()),
      .stream_index = history.InternStream({stamp->source, stamp->rendition, stamp->layer_index,
                                            stamp->writer, stamp->epoch, stamp->width, stamp->height}),
      .connection_index = delivery.connection_index,
      .slot_index = static_cast<uint8_t>(received.track_index),
      .tile_count = static_cast<uint8_t>(stamp->tiles.size()),
      .is_keyframe = stamp->is_keyframe,
      .was_retransmitted = received.was_retransmitted,
  });
  for (const TileStamp& tile : stamp->tiles) {
    history.tiles.push_back({tile.capture_time, history.InternSource(tile.source), tile.is_late});
  }
  return stamp->source;
}

}  // namespace ronde::tools
