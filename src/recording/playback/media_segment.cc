#include "recording/playback/media_segment.h"

#include <fmt/format.h>

#include <algorithm>

#include "media/model/audio_packet.h"
#include "media/model/rendition.h"
#include "media/video_codec/image_encoder.h"
#include "media/video_codec/label.h"
#include "pipeline/audio/audio_codec.h"
#include "recording/playback/late_audio.h"
#include "recording/playback/mp4_writer.h"
#include "recording/playback/speech_mixer.h"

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

// `start_time` is that of `segment` on the playback timeline.
void AddLateTracks(const Segment& segment, TimeDelta start_time, LateAudioMixer& mixer) {
  if (const Result<std::vector<SegmentTrack>> tracks = DecodeTracks(segment.data))
    mixer.AddTracks(*tracks, segment.info.start_time - start_time);
}

// `tracks` are those of the entry's segment, if it has one. `origin` is the capture time of playback time
// zero.
Status AddPictures(const PlaylistEntry& entry, std::span<const SegmentTrack> tracks, CaptureTime origin,
                   Mp4Fragment& fragment) {
  const TickRange ticks = entry.video_ticks;
  if (tracks.empty()) {
    for (VideoTicks tick = ticks.begin; tick < ticks.end; tick += kGapFrameInterval)
      fragment.video_samples.push_back({tick, GetGapKeyframe(fragment.video_samples.size()), true});
    return kOk;
  }
  const int64_t tick_count = (ticks.end - ticks.begin).count();
  if (const int64_t frame_count = std::ssize(tracks.front().samples); tick_count < frame_count) {
    return Error{
        ErrorCode::kInvalidArgument,
        fmt::format("tick_count={} is less than the segment's frame_count={}", tick_count, frame_count)};
  }
  AddVideo(tracks.front(), origin, ticks, fragment);
  return kOk;
}

TimeDelta FindAudioStartTime(const PlaylistEntry& entry, const std::map<uint64_t, Segment>& segments) {
  const std::optional<AudioPredecessor>& predecessor = entry.audio_predecessor;
  if (!predecessor) return entry.speech ? entry.speech->begin : GetAudioTime(entry.start_time);
  const Segment& segment = segments.at(predecessor->segment_index);
  const Result<std::vector<SegmentTrack>> tracks = DecodeTracks(segment.data);
  const TimeDelta time = tracks ? GetAudioEndTime(*tracks, segment.info.start_time - predecessor->start_time,
                                                  predecessor->previous_end_time)
                                : GetAudioTime(predecessor->previous_end_time);
  // It comes from a URI, and must not determine the size of the response.
  return std::max(time, GetAudioTime(entry.start_time - kSegmentAudioLag));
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

std::optional<SpeechQuery> CreateSpeechQuery(const PlaylistEntry& entry) {
  const std::optional<SpeechRange>& range = entry.speech;
  if (!range) return std::nullopt;
  return SpeechQuery{
      .start_time = range->origin + range->begin - kSpeechLookback,
      .end_time = range->origin + range->end + kSpeechLookahead,
      .unreachable = range->is_partial ? UnreachableSegments::kMarkAsGap : UnreachableSegments::kFail};
}

Result<Bytes> CreateMediaSegment(const PlaylistEntry& entry, const std::map<uint64_t, Segment>& segments,
                                 const SpeechTracks& speech) {
  LateAudioMixer late_audio;
  if (const auto& predecessor = entry.audio_predecessor)
    AddLateTracks(segments.at(predecessor->segment_index), predecessor->start_time, late_audio);
  for (const LateAudioSource& source : entry.late_audio_sources)
    AddLateTracks(segments.at(source.segment_index), source.start_time, late_audio);
  std::vector<SegmentTrack> tracks;
  CaptureTime origin;
  TimeDelta audio_end_time = GetAudioTime(entry.start_time + entry.duration);
  if (entry.segment_index && !segments.at(*entry.segment_index).data.empty()) {
    const Segment& segment = segments.at(*entry.segment_index);
    Result<std::vector<SegmentTrack>> decoded_tracks = DecodeTracks(segment.data);
    if (!decoded_tracks) return decoded_tracks.GetError();
    tracks = *std::move(decoded_tracks);
    origin = segment.info.start_time - entry.start_time;
    audio_end_time = GetAudioEndTime(tracks, origin, segment.info.end_time - origin);
    late_audio.AddTracks(tracks, origin);
  }
  if (entry.speech) audio_end_time = entry.speech->end;

  Mp4Fragment fragment{.sequence_number = static_cast<uint32_t>(entry.start_time / 1ms + 1),
                       .video_end_time = entry.video_ticks.end,
                       .audio_start_time = FindAudioStartTime(entry, segments)};
  if (const Status status = AddPictures(entry, tracks, origin, fragment); !status) return status.GetError();
  const size_t packet_count =
      std::max(0us, audio_end_time - fragment.audio_start_time) / kAudioPacketDuration;
  std::vector<Bytes> mix;
  if (entry.speech) mix = MixSpeech(speech, entry.speech->origin + fragment.audio_start_time, packet_count);
  fragment.audio_packets.assign(mix.begin(), mix.end());
  fragment.audio_packets.resize(packet_count, kOpusSilence);
  if (!tracks.empty() && tracks.back().codec == Codec::kOpus) AddAudio(tracks.back(), origin, fragment);
  // Earlier releases have saved malformed packets, at which a browser ends the playback.
  for (ByteView& packet : fragment.audio_packets) {
    if (!GetOpusDuration(packet)) packet = kOpusSilence;
  }
  late_audio.MixIntoFragment(fragment, tracks.empty() ? entry.start_time : TimeDelta::max());
  return WriteMp4MediaSegment(fragment);
}

}  // namespace ronde
