#include "playback/media_segment.h"

#include "media/audio_packet.h"
#include "media/rendition.h"
#include "playback/mp4_writer.h"
#include "video/image_encoder.h"
#include "video/label.h"

namespace ronde {
namespace {

// A 20 ms CELT frame with the silence flag (RFC 6716, section 4.3).
constexpr std::array<uint8_t, 3> kOpusSilence = {0xf8, 0xff, 0xfe};
constexpr TimeDelta kGapFrameInterval = 1s;
constexpr int kGapLabelHeight = 64;

// Two keyframes of one picture, because consecutive IDR pictures must differ in `idr_pic_id`.
std::array<Bytes, 2> EncodeGapKeyframes() {
  const VideoFormat format = kMainComposite.GetFormat();
  const Image image(format.width, format.height);
  FillImage(image.GetView(), kBlack);
  const ImagePointer label = RenderLabel("This part was not recorded", kGapLabelHeight, format.width, kBlack);
  const ImageView& text = label->GetView();
  ScaleImage(text, image.GetView().Crop({(format.width - text.width) / 4 * 2,
                                         (format.height - text.height) / 4 * 2, text.width, text.height}));
  ImageEncoder encoder(Codec::kH264, format);
  std::array<Bytes, 2> keyframes;
  for (Bytes& keyframe : keyframes) {
    Result<Frame> frame = encoder.EncodeImage(image.GetView(), {.source = kCompositeSource}, true);
    RONDE_CHECK(frame);
    keyframe = std::move(frame->payload);
  }
  return keyframes;
}

ByteView GetGapKeyframe(size_t frame_index) {
  static const std::array<Bytes, 2> kKeyframes = EncodeGapKeyframes();
  return kKeyframes[frame_index % kKeyframes.size()];
}

// The fragment has no video samples yet. Its audio covers the same times as that of a stored segment.
Mp4Fragment CreateSilentFragment(TimeDelta start_time, TimeDelta end_time) {
  const auto get_audio_time = [](TimeDelta time) -> TimeDelta {
    return std::chrono::ceil<AudioPacketCount>(std::max(0us, time - kSegmentAudioLag));
  };
  const size_t packet_count = (get_audio_time(end_time) - get_audio_time(start_time)) / kAudioPacketDuration;
  return {.sequence_number = static_cast<uint32_t>(start_time / 1ms + 1),
          .video_end_time = end_time,
          .audio_start_time = get_audio_time(start_time),
          .audio_packets = std::vector<ByteView>(packet_count, kOpusSilence)};
}

}  // namespace

Bytes CreateInitializationSegment() { return WriteMp4InitializationSegment(GetGapKeyframe(0)); }

Result<Bytes> CreateMediaSegment(const Segment& segment, TimeDelta start_time) {
  const Result<std::vector<SegmentTrack>> tracks = DecodeTracks(segment.data);
  if (!tracks) return tracks.GetError();
  const CaptureTime origin = segment.info.start_time - start_time;
  Mp4Fragment fragment = CreateSilentFragment(start_time, segment.info.end_time - origin);
  for (const SegmentTrack& track : *tracks) {
    ByteReader payloads(track.payloads);
    for (const SegmentSample& sample : track.samples) {
      const ByteView payload = payloads.ReadBytes(sample.size);
      const TimeDelta time = sample.time - origin;
      const int64_t packet_index = (time - fragment.audio_start_time) / kAudioPacketDuration;
      if (track.codec == Codec::kH264) {
        fragment.video_samples.push_back({time, payload, sample.is_keyframe});
      } else if (packet_index >= 0 && packet_index < std::ssize(fragment.audio_packets)) {
        fragment.audio_packets[packet_index] = payload;
      }
    }
  }
  return WriteMp4MediaSegment(fragment);
}

Bytes CreateGapSegment(TimeDelta start_time, TimeDelta duration) {
  Mp4Fragment fragment = CreateSilentFragment(start_time, start_time + duration);
  const int64_t frame_count = std::max<int64_t>(1, duration / kGapFrameInterval);
  for (int64_t index = 0; index < frame_count; ++index)
    fragment.video_samples.push_back({start_time + index * kGapFrameInterval, GetGapKeyframe(index), true});
  return WriteMp4MediaSegment(fragment);
}

}  // namespace ronde
