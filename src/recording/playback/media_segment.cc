#include "recording/playback/media_segment.h"

#include <fmt/format.h>

#include <algorithm>

#include "media/model/audio_packet.h"
#include "media/model/rendition.h"
#include "media/video_codec/image_encoder.h"
#include "media/video_codec/label.h"
#include "recording/playback/late_audio.h"
#include "recording/playback/mp4_writer.h"

namespace ronde {
namespace {

constexpr VideoTicks kGapFrameInterval = 1s;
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

// Returns the boundary in the audio track that belongs to the boundary of two entries at `time`.
TimeDelta GetAudioTime(TimeDelta time) {
  return std::chrono::ceil<AudioPacketCount>(std::max(0us, time - kSegmentAudioLag));
}

TimeDelta GetAudioEndTime(std::span<const SegmentTrack> tracks, CaptureTime origin, TimeDelta end_time) {
  TimeDelta audio_end_time = GetAudioTime(end_time);
  for (const SegmentTrack& track : tracks) {
    if (track.codec == Codec::kOpus && !track.samples.empty())
      audio_end_time = std::max(audio_end_time, track.samples.back().time - origin + kAudioPacketDuration);
  }
  return std::min(audio_end_time, GetAudioTime(end_time + kSegmentAudioLag));
}

// The fragment has no video samples yet.
Mp4Fragment CreateSilentFragment(TimeDelta start_time, std::optional<TimeDelta> audio_start_time,
                                 TimeDelta audio_end_time, TickRange video_ticks) {
  if (!audio_start_time) audio_start_time = GetAudioTime(start_time);
  // It comes from a URI, and must not determine the size of the response.
  audio_start_time = std::max(*audio_start_time, GetAudioTime(start_time - kSegmentAudioLag));
  const size_t packet_count = std::max(0us, audio_end_time - *audio_start_time) / kAudioPacketDuration;
  return {.sequence_number = static_cast<uint32_t>(start_time / 1ms + 1),
          .video_end_time = video_ticks.end,
          .audio_start_time = *audio_start_time,
          .audio_packets = std::vector<ByteView>(packet_count, kOpusSilence)};
}

// The first frame gets the first tick, and each other one the free tick nearest to its time.
void AddVideo(const SegmentTrack& track, CaptureTime origin, TickRange ticks, Mp4Fragment& fragment) {
  ByteReader payloads(track.payloads);
  VideoTicks min_tick = ticks.begin;
  VideoTicks max_tick = ticks.end - VideoTicks(track.samples.size());
  for (const SegmentSample& sample : track.samples) {
    const VideoTicks tick =
        fragment.video_samples.empty()
            ? min_tick
            : std::clamp(std::chrono::floor<VideoTicks>(sample.time - origin), min_tick, max_tick);
    fragment.video_samples.push_back({tick, payloads.ReadBytes(sample.size), sample.is_keyframe});
    min_tick = tick + VideoTicks(1);
    ++max_tick;
  }
}

void AddAudio(const SegmentTrack& track, CaptureTime origin, Mp4Fragment& fragment) {
  ByteReader payloads(track.payloads);
  for (const SegmentSample& sample : track.samples) {
    const ByteView payload = payloads.ReadBytes(sample.size);
    const int64_t index = (sample.time - origin - fragment.audio_start_time) / kAudioPacketDuration;
    if (index >= 0 && index < std::ssize(fragment.audio_packets)) fragment.audio_packets[index] = payload;
  }
}

TimeDelta FindAudioStartTime(const AudioPredecessor& predecessor, const Segment& segment) {
  const Result<std::vector<SegmentTrack>> tracks = DecodeTracks(segment.data);
  if (!tracks) return GetAudioTime(predecessor.previous_end_time);
  return GetAudioEndTime(*tracks, segment.info.start_time - predecessor.start_time,
                         predecessor.previous_end_time);
}

// `start_time` is that of `segment` on the playback timeline.
void AddLateTracks(const Segment& segment, TimeDelta start_time, LateAudioMixer& mixer) {
  if (const Result<std::vector<SegmentTrack>> tracks = DecodeTracks(segment.data))
    mixer.AddTracks(*tracks, segment.info.start_time - start_time);
}

Result<Bytes> ConvertSegment(const Segment& segment, TimeDelta start_time, TickRange video_ticks,
                             std::optional<TimeDelta> audio_start_time, LateAudioMixer late_audio) {
  const Result<std::vector<SegmentTrack>> tracks = DecodeTracks(segment.data);
  if (!tracks) return tracks.GetError();
  const int64_t tick_count = (video_ticks.end - video_ticks.begin).count();
  if (const int64_t frame_count = std::ssize(tracks->front().samples); tick_count < frame_count) {
    return Error{
        ErrorCode::kInvalidArgument,
        fmt::format("tick_count={} is less than the segment's frame_count={}", tick_count, frame_count)};
  }
  const CaptureTime origin = segment.info.start_time - start_time;
  Mp4Fragment fragment =
      CreateSilentFragment(start_time, audio_start_time,
                           GetAudioEndTime(*tracks, origin, segment.info.end_time - origin), video_ticks);
  AddVideo(tracks->front(), origin, video_ticks, fragment);
  if (tracks->back().codec == Codec::kOpus) AddAudio(tracks->back(), origin, fragment);
  late_audio.AddTracks(*tracks, origin);
  late_audio.MixIntoFragment(fragment);
  return WriteMp4MediaSegment(fragment);
}

Bytes CreateGapSegment(TimeDelta start_time, TimeDelta duration, TickRange video_ticks,
                       std::optional<TimeDelta> audio_start_time, LateAudioMixer late_audio) {
  Mp4Fragment fragment =
      CreateSilentFragment(start_time, audio_start_time, GetAudioTime(start_time + duration), video_ticks);
  for (VideoTicks tick = video_ticks.begin; tick < video_ticks.end; tick += kGapFrameInterval)
    fragment.video_samples.push_back({tick, GetGapKeyframe(fragment.video_samples.size()), true});
  late_audio.MixIntoFragment(fragment, start_time);
  return WriteMp4MediaSegment(fragment);
}

}  // namespace

Bytes CreateInitializationSegment() { return WriteMp4InitializationSegment(GetGapKeyframe(0)); }

std::vector<uint64_t> ListSourceSegments(const PlaylistEntry& entry) {
  std::vector<uint64_t> indexes;
  if (entry.audio_predecessor) indexes.push_back(entry.audio_predecessor->segment_index);
  if (entry.segment_index) indexes.push_back(*entry.segment_index);
  for (const LateAudioSource& source : entry.late_audio_sources) indexes.push_back(source.segment_index);
  return indexes;
}

Result<Bytes> CreateMediaSegment(const PlaylistEntry& entry, const std::map<uint64_t, Segment>& segments) {
  std::optional<TimeDelta> audio_start_time;
  LateAudioMixer late_audio;
  if (const auto& predecessor = entry.audio_predecessor) {
    audio_start_time = FindAudioStartTime(*predecessor, segments.at(predecessor->segment_index));
    AddLateTracks(segments.at(predecessor->segment_index), predecessor->start_time, late_audio);
  }
  for (const LateAudioSource& source : entry.late_audio_sources)
    AddLateTracks(segments.at(source.segment_index), source.start_time, late_audio);
  if (!entry.segment_index || segments.at(*entry.segment_index).data.empty()) {
    return CreateGapSegment(entry.start_time, entry.duration, entry.video_ticks, audio_start_time,
                            std::move(late_audio));
  }
  return ConvertSegment(segments.at(*entry.segment_index), entry.start_time, entry.video_ticks,
                        audio_start_time, std::move(late_audio));
}

}  // namespace ronde
