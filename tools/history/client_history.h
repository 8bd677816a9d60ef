#pragma once

// What one client did, sent, received and was told. One thread writes it, and appends in time order.
//
// A synthetic sender stamps each video frame with its nominal capture time as a RunTime: the source's first
// capture time plus a multiple of the frame interval. It is the same on every simulcast layer, and neither
// a reconnect nor a step of the wall clock changes the timeline.

#include <optional>
#include <string>
#include <vector>

#include "media/model/rendition.h"
#include "tools/workload/run_plan.h"

namespace ronde::tools {

// One attempt to join or resume on one node.
struct ConnectionRecord {
  RunTime attempt_time{};                 // The client began to open the WebSocket.
  std::optional<RunTime> joined_time;     // `joined` arrived; it sets `node_id` and `participant_id`.
  std::optional<RunTime> connected_time;  // The DTLS handshake completed.
  std::optional<RunTime> end_time;        // The client stopped using the connection, or the attempt failed.
  NodeId node_id{};                       // For a room, the node that it dialled until then.
  ParticipantId participant_id{};
  std::string end_reason;            // For diagnostics, for example "websocket closed".
  bool is_refused_for_load = false;  // The refusal, at `end_time`, had a retry time.
  // The others are absent for a room.
  std::optional<RunTime> join_send_time;
  bool is_resume = false;
  std::optional<RunTime> admitted_time;  // The first `call` or `participants` arrived.
  std::optional<RunTime> error_time;     // The first `error` arrived.
  std::string error_message;             // Verbatim.
  std::optional<RunTime> leave_time;     // The client sent `leave` on it.
  // The client began to look for another node. It uses the media until `end_time`.
  std::optional<RunTime> failure_time;
  std::vector<RunTime> interruption_times;  // Each `interrupted` message.

  RONDE_SERIALIZE(attempt_time, joined_time, connected_time, end_time, node_id, participant_id, end_reason,
                  is_refused_for_load, join_send_time, is_resume, admitted_time, error_time, error_message,
                  leave_time, failure_time, interruption_times)
};

// One encoded frame of one layer. Appended when it is captured; the times are filled in later.
struct SentFrameRecord {
  RunTime capture_time{};
  // When its last packet was written to the socket, after link emulation. Absent if that never happened.
  std::optional<RunTime> entry_time;
  SourceKind source_kind = SourceKind::kCamera;
  uint8_t layer_index = 0;
  bool is_keyframe = false;
  bool was_retransmitted = false;  // The emulated link dropped one of its packets, or a NACK named one.

  RONDE_SERIALIZE(capture_time, entry_time, source_kind, layer_index, is_keyframe, was_retransmitted)
};

// The stamp fields that are constant for one writer of one layer or rendition.
struct ReceivedStreamRecord {
  SourceId source;                        // The original sender's, or kCompositeSource.
  std::optional<RenditionKey> rendition;  // Absent for a forwarded layer.
  uint8_t layer_index = 0;                // Of a forwarded layer.
  NodeIdentity writer;                    // Of a rendition.
  Epoch epoch{};
  uint16_t width = 0;
  uint16_t height = 0;

  bool operator==(const ReceivedStreamRecord&) const = default;
  RONDE_SERIALIZE(source, rendition, layer_index, writer, epoch, width, height)
};

// One complete video frame with a valid stamp, in the order of delivery to the decoder.
struct ReceivedFrameRecord {
  RunTime exit_time{};       // Its last packet reached the socket, before link emulation.
  RunTime delivery_time{};   // It reached the decoder, after link emulation.
  TimeDelta capture_time{};  // As stamped: a RunTime, except on a composite, which has its own timeline.
  uint32_t frame_number = 0;
  uint32_t reference_frame_number = 0;
  uint32_t rtp_timestamp = 0;
  uint32_t first_tile_index = 0;  // Into `ClientHistory::tiles`.
  uint16_t stream_index = 0;      // From `ClientHistory::InternStream`.
  uint16_t connection_index = 0;  // Into `ClientHistory::connections`.
  uint8_t slot_index = 0;         // Identifies the receive slot within the connection.
  uint8_t tile_count = 0;
  bool is_keyframe = false;
  bool was_retransmitted = false;

  RONDE_SERIALIZE(exit_time, delivery_time, capture_time, frame_number, reference_frame_number, rtp_timestamp,
                  first_tile_index, stream_index, connection_index, slot_index, tile_count, is_keyframe,
                  was_retransmitted)
};

struct TileRecord {
  RunTime capture_time{};     // Of the source's frame that the tile shows.
  uint16_t source_index = 0;  // From `ClientHistory::InternSource`.
  bool is_late = false;

  RONDE_SERIALIZE(capture_time, source_index, is_late)
};

// An audio packet of a speaker turn; DTX packets are not recorded. `packet_number` travels in the payload,
// and increases over the sender's whole life.
struct SentSpeechRecord {
  RunTime capture_time{};
  uint32_t packet_number = 0;
  uint32_t rtp_timestamp = 0;

  RONDE_SERIALIZE(capture_time, packet_number, rtp_timestamp)
};

struct ReceivedSpeechRecord {
  uint32_t packet_number = 0;
  uint16_t source_index = 0;  // From `ClientHistory::InternSource`: the speaker's microphone.

  RONDE_SERIALIZE(packet_number, source_index)
};

// A PLI or FIR that reached this client as a sender.
struct KeyframeRequestRecord {
  RunTime time{};
  SourceKind source_kind = SourceKind::kCamera;
  uint8_t layer_index = 0;

  RONDE_SERIALIZE(time, source_kind, layer_index)
};

// One entry of a `slots` message, verbatim; see docs/integrate/protocol.md.
struct SlotRecord {
  SourceId source;
  bool is_main = false;
  std::string mode;
  std::string reason;

  RONDE_SERIALIZE(source, is_main, mode, reason)
};

struct SlotsMessageRecord {
  RunTime time{};
  std::vector<SlotRecord> slots;

  RONDE_SERIALIZE(time, slots)
};

// A received video frame or audio packet whose stamp was missing or failed its checksum.
struct CorruptFrameRecord {
  RunTime time{};
  std::string description;

  RONDE_SERIALIZE(time, description)
};

// A message that names the client's call, tells it of that call, or refuses it.
struct CallMessageRecord {
  RunTime time{};
  uint16_t connection_index = 0;
  std::string type;
  std::string detail;  // The `call_id` or the `reason`.
  // Of a `call`.
  bool is_recorded = false;
  bool is_streamed = false;

  RONDE_SERIALIZE(time, connection_index, type, detail, is_recorded, is_streamed)
};

struct ClientHistory {
  // Return the index of the argument in `streams` or `sources`, and append it if it is new.
  uint16_t InternStream(const ReceivedStreamRecord& stream);
  uint16_t InternSource(SourceId source);
  // Counts audio and video RTP packets that were received at `time`, without padding.
  void CountReceivedPackets(RunTime time, uint32_t packet_count);

  // False outside the sample of --media-share. It applies to whole calls, except to the viewers of a very
  // large one.
  bool has_media = true;
  std::vector<ConnectionRecord> connections;

  std::vector<SentFrameRecord> sent_frames;
  std::vector<SentSpeechRecord> sent_speech;
  std::vector<KeyframeRequestRecord> keyframe_requests;

  std::vector<ReceivedStreamRecord> streams;
  std::vector<SourceId> sources;
  std::vector<ReceivedFrameRecord> received_frames;
  std::vector<TileRecord> tiles;
  std::vector<ReceivedSpeechRecord> received_speech;
  std::vector<CorruptFrameRecord> corrupt_frames;
  std::vector<uint32_t> received_packet_counts;  // Indexed by the second of the run.
  std::vector<SlotsMessageRecord> slots_messages;
  std::optional<std::vector<CallMessageRecord>> call_messages;  // Recorded only if it has a value.

  RONDE_SERIALIZE(has_media, connections, sent_frames, sent_speech, keyframe_requests, streams, sources,
                  received_frames, tiles, received_speech, corrupt_frames, received_packet_counts,
                  slots_messages, call_messages)
};

}  // namespace ronde::tools
