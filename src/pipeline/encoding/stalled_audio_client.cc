#include "pipeline/encoding/stalled_audio_client.h"

namespace ronde {

StalledAudioClient::StalledAudioClient(const Scheduler& scheduler, Messenger& messenger,
                                       std::string recording_id, Epoch writer_epoch, PacketCallback on_packet)
    : scheduler_(scheduler),
      messenger_(messenger),
      recording_id_(std::move(recording_id)),
      writer_epoch_(writer_epoch),
      on_packet_(std::move(on_packet)) {}

void StalledAudioClient::SendMessages(std::span<const StreamLocation> locations,
                                      const AudioPositions& positions, bool may_read) {
  for (const StreamLocation& location : locations) {
    const ReadState state = read_states_[location.stream_id];
    if (state == ReadState::kUnread && may_read) ReadPackets(location);
    if (state == ReadState::kRead)
      messenger_.Send(location.origin.id,
                      RecordedAudioMessage{location, recording_id_, writer_epoch_, positions});
  }
}

// The ages count from the request, whose transit time is shorter than that of a large response.
void StalledAudioClient::ReadPackets(const StreamLocation& location) {
  ReadState& state = read_states_[location.stream_id] = ReadState::kPending;
  messenger_.Call(location.origin.id, ReadStalledAudioRequest{location, recording_id_, writer_epoch_},
                  kControlLaneLifetime,
                  guard_.Bind([this, &state, request_time = scheduler_.GetNow()](
                                  Result<std::vector<StalledPacket>> packets) {
                    state = packets ? ReadState::kRead : ReadState::kUnread;
                    if (!packets) return;
                    for (StalledPacket& entry : *packets)
                      on_packet_(request_time - entry.age, std::make_shared<Frame>(std::move(entry.packet)));
                  }));
}

}  // namespace ronde
