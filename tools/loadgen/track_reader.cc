#include "tools/loadgen/track_reader.h"

#include <ogg/ogg.h>

#include "media/model/audio_packet.h"
#include "pipeline/audio/audio_codec.h"
#include "tools/speech_stamp/speech_stamp.h"

namespace ronde::tools {

std::vector<RecordedSpeechRecord> ReadTrack(std::string_view file, TimeDelta start) {
  constexpr int kHeaderCount = 2;
  ogg_sync_state input;
  ogg_sync_init(&input);
  std::ranges::copy(file, ogg_sync_buffer(&input, std::ssize(file)));
  ogg_sync_wrote(&input, std::ssize(file));
  ogg_stream_state stream;
  ogg_stream_init(&stream, 0);
  std::vector<RecordedSpeechRecord> records;
  for (ogg_page page; ogg_sync_pageout(&input, &page) == 1;) {
    if (ogg_page_bos(&page) != 0) ogg_stream_reset_serialno(&stream, ogg_page_serialno(&page));
    ogg_stream_pagein(&stream, &page);
    for (ogg_packet packet; ogg_stream_packetout(&stream, &packet) == 1;) {
      const ByteView payload(packet.packet, packet.bytes);
      if (packet.packetno < kHeaderCount || IsLossPacket(payload)) continue;
      for (const SpeechStamp& stamp : ReadSpeechStamps(payload))
        records.push_back({start + kAudioPacketDuration * (packet.packetno - kHeaderCount),
                           stamp.participant_id, stamp.packet_number});
    }
  }
  ogg_stream_clear(&stream);
  ogg_sync_clear(&input);
  return records;
}

}  // namespace ronde::tools
