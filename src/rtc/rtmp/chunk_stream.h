#pragma once

// The chunk stream of Adobe's RTMP specification 1.0, section 5.3. Each chunk is:
//
//   | format (2 bits), chunk stream ID (6 bits) | [ more ID bytes ] | header | [ extended timestamp ] | data
//   |
//
//   Format 0: timestamp (3), length (3), type (1), message stream ID (4, little-endian)
//   Format 1: timestamp delta (3), length (3), type (1)
//   Format 2: timestamp delta (3)
//   Format 3: no header

#include <map>
#include <optional>

#include "base/bytes.h"
#include "base/result.h"

namespace ronde {

enum class RtmpMessageType : uint8_t {
  kSetChunkSize = 1,
  kAbort = 2,
  kAcknowledgement = 3,
  kUserControl = 4,
  kWindowSize = 5,
  kSetPeerBandwidth = 6,
  kAudio = 8,
  kVideo = 9,
  kAmf3Command = 17,
  kData = 18,
  kCommand = 20,
};

struct RtmpMessage {
  RtmpMessageType type{};
  uint32_t stream_id = 0;
  uint32_t timestamp_ms = 0;
  Bytes payload;

  bool operator==(const RtmpMessage&) const = default;
};

inline constexpr size_t kDefaultRtmpChunkSize = 128;

// Every message starts with format 0, so the writer has no state, and any message can be left out.
void AppendRtmpChunks(Bytes& output, const RtmpMessage& message, size_t chunk_size);

// Applies kSetChunkSize and kAbort itself, and returns them too.
class RtmpChunkReader {
 public:
  // `max_message_size` bounds the memory, together with a limit on the chunk streams.
  explicit RtmpChunkReader(size_t max_message_size) : max_message_size_(max_message_size) {}

  // Returns the messages that `input` completes. The reader is unusable after an error.
  Result<std::vector<RtmpMessage>> ReadMessages(ByteView input);

 private:
  struct Header {
    RtmpMessageType type{};
    uint32_t stream_id = 0;
    uint32_t length = 0;
    uint32_t timestamp_field = 0;  // The last timestamp or delta.
    uint32_t timestamp_ms = 0;
    bool has_extended_timestamp = false;
  };
  struct ChunkStream {
    Header header;
    Bytes payload;  // Of its incomplete message.
  };

  // Returns false, and changes nothing but `reader`, if the chunk is incomplete.
  Result<bool> ReadChunk(ByteReader& reader, std::vector<RtmpMessage>& messages);
  Status ApplyControlMessage(const RtmpMessage& message);

  const size_t max_message_size_;
  size_t chunk_size_ = kDefaultRtmpChunkSize;
  Bytes input_;
  std::map<uint32_t, ChunkStream> chunk_streams_;
};

}  // namespace ronde
