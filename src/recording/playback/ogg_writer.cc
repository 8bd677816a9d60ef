#include "recording/playback/ogg_writer.h"

#include <fmt/format.h>
#include <ogg/ogg.h>

#include <algorithm>

#include "base/fixed_layout.h"
#include "base/hash.h"
#include "pipeline/audio/audio_codec.h"
#include "recording/playback/mp4_writer.h"

namespace ronde {
namespace {

constexpr uint32_t kSampleRate = GetSampleRate(Codec::kOpus);
// Beyond this delay, a microphone's noise is omitted, so that a track without silence catches up too.
constexpr size_t kMaxNoiseQueueLength = 1s / kAudioPacketDuration;

// The headers have little-endian integers, and a 32-bit size before each list and string.
Bytes CreateHeader(std::string_view signature, const auto&... fields) {
  Bytes header(signature.begin(), signature.end());
  FixedLayout<>::AppendSerialized(header, std::tie(fields...));
  return header;
}

}  // namespace

struct OggOpusWriter::Stream {
  ogg_stream_state state{};
};

OggOpusWriter::OggOpusWriter(std::string_view identity) : stream_(std::make_unique<Stream>()) {
  RONDE_CHECK(ogg_stream_init(&stream_->state, static_cast<int>(ComputeHash(AsBytes(identity)))) == 0);
  WritePacket(
      CreateHeader("OpusHead", /*version*/ uint8_t{1}, /*channel count*/ uint8_t{1}, /*pre-skip*/ uint16_t{0},
                   kSampleRate, /*gain*/ int16_t{0}, /*mapping family*/ uint8_t{0}),
      /*should_end_page=*/true);
  WritePacket(CreateHeader("OpusTags", std::string("Ronde"), std::vector{fmt::format("ARTIST={}", identity)}),
              /*should_end_page=*/true);
}

OggOpusWriter::~OggOpusWriter() { ogg_stream_clear(&stream_->state); }

void OggOpusWriter::AppendInterval(std::span<const SpeechPacket> packets, CaptureTime start_time,
                                   AudioPacketCount duration) {
  auto packet = packets.begin();
  for (CaptureTime time = start_time; time < start_time + duration; time += kAudioPacketDuration) {
    for (; packet != packets.end() && packet->time <= time; ++packet) QueuePacket(*packet);
    AppendNextPacket();
  }
  for (; packet != packets.end(); ++packet) QueuePacket(*packet);
}

void OggOpusWriter::QueuePacket(const SpeechPacket& packet) {
  if (IsSpeechLevel(packet.audio_level) || queue_.size() < kMaxNoiseQueueLength)
    queue_.push_back(packet.payload);
}

void OggOpusWriter::AppendNextPacket() {
  if (sample_count_ > 0) WritePacket(pending_packet_, /*should_end_page=*/false);
  if (queue_.empty()) queue_.emplace_back();
  // Earlier releases have saved malformed packets.
  if (!GetOpusDuration(queue_.front())) queue_.front().assign(kOpusSilence.begin(), kOpusSilence.end());
  pending_packet_ = std::move(queue_.front());
  queue_.pop_front();
  sample_count_ += GetPacketSampleCount(kSampleRate);
}

std::string OggOpusWriter::FinishFile() {
  while (sample_count_ == 0 || !queue_.empty()) AppendNextPacket();
  WritePacket(pending_packet_, /*should_end_page=*/true, /*is_last=*/true);
  return std::move(file_);
}

void OggOpusWriter::WritePacket(ByteView payload, bool should_end_page, bool is_last) {
  // libogg copies the payload.
  ogg_packet packet{.packet = const_cast<uint8_t*>(payload.data()),
                    .bytes = std::ssize(payload),
                    .e_o_s = is_last ? 1 : 0,
                    .granulepos = sample_count_};
  RONDE_CHECK(ogg_stream_packetin(&stream_->state, &packet) == 0);
  for (ogg_page page;
       (should_end_page ? ogg_stream_flush : ogg_stream_pageout)(&stream_->state, &page) != 0;) {
    file_.append(page.header, page.header + page.header_len);
    file_.append(page.body, page.body + page.body_len);
  }
}

}  // namespace ronde
