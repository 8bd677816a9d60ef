#include "pipeline/encoding/stalled_audio_client.h"

namespace ronde {

StalledAudioClient::StalledAudioClient(const Scheduler& scheduler, Messenger& messenger,
                                       std::string recording_id, Epoch writer_epoch,
                                       std::string ownership_key, PacketCallback on_packet)
    : scheduler_(scheduler),
      messenger_(messenger),
      recording_id_(std::move(recording_id)),
      writer_epoch_(writer_epoch),
      ownership_key_(std::move(ownership_key)),
      on_packet_(std::move(on_packet)) {}

void StalledAudioClient::SendMessages(std::span<const StreamLocation> locations,
                                      const AudioPositions& positions, bool may_read) {
  const Timestamp now = scheduler_.GetNow();
  for (auto& [stream_id, stream] : streams_) stream.removal_time = stream.removal_time.value_or(now);
  for (const StreamLocation& location : locations) {
    Stream& stream = streams_[location.stream_id];
    stream.location = location;
    stream.removal_time.reset();
  }
  for (auto& [stream_id, stream] : streams_) {
    if (stream.removal_time && last_send_time_ - *stream.removal_time > kAudioCollectionDuration) continue;
    if (stream.read_state == ReadState::kUnread && may_read) ReadPackets(stream);
    if (stream.read_state == ReadState::kRead)
      messenger_.Send(stream.location.origin.id,
                      RecordedAudioMessage{stream.location, recording_id_, writer_epoch_, positions});
  }
  last_send_time_ = now;
}

void StalledAudioClient::AddFormerOrigin(const StreamLocation& location) {
  const auto [entry, is_new] = streams_.try_emplace(location.stream_id, Stream{location});
  if (is_new) ReadPackets(entry->second);
}

// The ages count from the request, whose transit time is shorter than that of a large response.
void StalledAudioClient::ReadPackets(Stream& stream) {
  const StreamLocation& location = stream.location;
  ReadState& state = stream.read_state = ReadState::kPending;
  messenger_.Call(
      location.origin.id, ReadStalledAudioRequest{location, recording_id_, writer_epoch_, ownership_key_},
      kControlLaneLifetime,
      guard_.Bind(
          [this, &state, request_time = scheduler_.GetNow()](Result<std::vector<StalledPacket>> packets) {
            state = packets ? ReadState::kRead : ReadState::kUnread;
            if (!packets) return;
            for (StalledPacket& entry : *packets)
              on_packet_(request_time - entry.age, std::make_shared<Frame>(std::move(entry.packet)));
          }));
}

}  // namespace ronde
