#pragma once

#include "cluster/membership/messenger.h"
#include "pipeline/encoding/stalled_audio_messages.h"

namespace ronde {

// One writer's side of the edges' StalledAudioStore.
class StalledAudioClient {
 public:
  using PacketCallback = std::function<void(Timestamp due_time, const FramePointer& packet)>;

  // `on_packet` gets the stalled packets that no earlier writer has reported.
  StalledAudioClient(const Scheduler& scheduler, Messenger& messenger, std::string recording_id,
                     Epoch writer_epoch, std::string ownership_key, PacketCallback on_packet);

  // Reports `positions` to each origin whose packets have been read. With `may_read`, reads the others'.
  // An origin that has left `locations` is included until a report has discarded all its earlier packets,
  // because the writer still saves its backlog.
  void SendMessages(std::span<const StreamLocation> locations, const AudioPositions& positions,
                    bool may_read);
  // Reads the packets of an origin that was in no `locations`.
  void AddFormerOrigin(const StreamLocation& location);

 private:
  enum class ReadState : uint8_t { kUnread, kPending, kRead };
  struct Stream {
    StreamLocation location;
    ReadState read_state = ReadState::kUnread;
    // Of the first call whose `locations` lacked the stream.
    std::optional<Timestamp> removal_time;
  };

  void ReadPackets(Stream& stream);

  const Scheduler& scheduler_;
  Messenger& messenger_;
  const std::string recording_id_;
  const Epoch writer_epoch_;
  const std::string ownership_key_;
  const PacketCallback on_packet_;
  std::map<StreamId, Stream> streams_;
  Timestamp last_send_time_;
  CallbackGuard guard_;
};

}  // namespace ronde
