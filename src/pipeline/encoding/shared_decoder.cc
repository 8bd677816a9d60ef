#include "pipeline/encoding/shared_decoder.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <map>

#include "base/lifetime.h"
#include "media/video_codec/image_decoder.h"
#include "media/video_codec/image_pool.h"

namespace ronde {
namespace {

// One second of a camera. A decoder that is further behind skips to a keyframe.
constexpr size_t kMaxQueuedFrames = 30;
// A keyframe repairs a single corrupt frame within this time, so a source that yields no image for longer is
// undecodable.
constexpr TimeDelta kUndecodableTimeout = 2s;
constexpr TimeDelta kDecodabilityCheckInterval = 500ms;
// Frames of two layers whose capture times differ by less than this show the same picture.
constexpr TimeDelta kSamePictureMargin = 4ms;
// It covers 4K at 60 frames/s. The frames of a faster source wait, after a burst of this duration.
constexpr int64_t kMaxPixelsPerSecond = 700'000'000;
constexpr TimeDelta kMaxPixelBurst = 1s;
// A source that exceeds a limit is not decoded for this long, which also reports it as undecodable.
constexpr TimeDelta kSuspensionDuration = kUndecodableTimeout + 2 * kDecodabilityCheckInterval;
// Above 4K with spatial layers. A larger frame would hold a worker thread for a composite's frame interval.
constexpr int64_t kMaxForegroundPixelCount = 16'000'000;

// While a work item is in flight, only that item uses it. The item may outlive the SharedDecoder.
class DecoderState {
 public:
  explicit DecoderState(std::shared_ptr<DecoderMemory::SharedSize> shared_size)
      : memory_(std::move(shared_size)) {}

  // Returns null if the frame shows no image.
  Result<ImagePointer> DecodeFrame(const Frame& frame) {
    // Only a new decoder holds its images back until a gradual refresh is complete.
    const bool follows_gap = std::exchange(sequence_, frame.sequence) + 1 != frame.sequence ||
                             frame.refresh == Refresh::kGradualAfterLoss;
    if (frame.is_keyframe &&
        (!decoder_ || frame.codec != codec_ || (follows_gap && frame.refresh != Refresh::kInstant))) {
      codec_ = frame.codec;
      decoder_ = CreateImageDecoder(codec_, instruction_set_);
    }
    pixel_count_ = 0;
    if (!decoder_) return Error{ErrorCode::kDataCorrupted, "the decoder has no keyframe"};
    Result<ImagePointer> image = decoder_->DecodeFrame(frame.payload, &memory_);
    pixel_count_ = decoder_->GetFramePixelCount();
    if (!image) {
      decoder_.reset();
      // libavcodec accepts more deviations from the standards than Ronde's own decoders.
      if (image.GetError().code != ErrorCode::kResourceExhausted)
        instruction_set_ = InstructionSet::kBaseline;
    }
    if (!image || !*image || frame.rotation == 0) return image;
    return image_pool_.CopyImage((*image)->GetView(), frame.rotation, (*image)->GetProperties());
  }

  // Of the last frame.
  int64_t GetPixelCount() const { return pixel_count_; }

 private:
  DecoderMemory memory_;
  int64_t pixel_count_ = 0;
  Codec codec_{};
  InstructionSet instruction_set_ = DetectInstructionSet();
  uint32_t sequence_ = 0;
  std::unique_ptr<ImageDecoder> decoder_;
  ImagePool image_pool_;
};

struct DecodeError {
  Timestamp time;
  std::string cause;
};

struct Consumer {
  SourceReader::FrameCallback on_frame;
  std::optional<StreamTarget> target;
};

// Decodes one source on the worker pool, one frame at a time, for all its consumers.
class SharedDecoder {
 public:
  SharedDecoder(const CodecEnvironment& environment, SourceId source,
                std::shared_ptr<DecoderMemory::SharedSize> shared_size)
      : environment_(environment),
        source_(source),
        switcher_(environment.scheduler, environment.router, std::nullopt,
                  [this](const FramePointer& frame) { QueueFrame(frame); }),
        state_(std::make_shared<DecoderState>(std::move(shared_size))),
        last_image_time_(environment.scheduler.GetNow()),
        check_timer_(environment.scheduler, [this] { CheckDecodability(); }) {
    check_timer_.StartPeriodic(kDecodabilityCheckInterval);
    switcher_.MarkAsDecoder();
  }

  // `consumer` must be removed before it is destroyed.
  void UpdateConsumer(const Consumer& consumer) {
    const bool is_new = std::ranges::count(consumers_, &consumer) == 0;
    if (is_new) consumers_.push_back(&consumer);
    ApplyTargets();
    if (is_new && newest_image_ && newest_frame_->position > GetSourceState().withdrawn_position)
      consumer.on_frame(*newest_frame_, newest_image_);
  }
  void RemoveConsumer(const Consumer& consumer) {
    std::erase(consumers_, &consumer);
    if (!consumers_.empty()) ApplyTargets();
  }
  void RequestKeyframe() { switcher_.RequestKeyframe(); }
  SourceState GetSourceState() const { return switcher_.GetSourceState(); }
  std::optional<Timestamp> GetUndecodableTime() const { return undecodable_time_; }

 private:
  // Renditions learn of a sender's reconnect at different times, so the newest generation comes first.
  void ApplyTargets() {
    const auto get_rank = [](const Consumer* consumer) {
      return std::pair(consumer->target->location.epoch, consumer->target->layer_index);
    };
    StreamTarget target = *std::ranges::max(consumers_, {}, get_rank)->target;
    for (const Consumer* consumer : consumers_) {
      target.max_temporal_layer = std::max(target.max_temporal_layer, consumer->target->max_temporal_layer);
    }
    location_ = target.location;
    switcher_.SetTarget(target);
  }

  // Whether the last frame that a static screen has announced is missing here.
  bool LacksStaticPicture() const {
    const SourceState state = GetSourceState();
    if (!state.static_picture || state.static_picture->frame_position <= state.withdrawn_position)
      return false;
    FramePosition position = state.static_picture->frame_position;
    position.capture_time -= kSamePictureMargin;
    return switcher_.GetLastPosition() < position;
  }

  void CheckDecodability() {
    const Timestamp now = environment_.scheduler.GetNow();
    const bool has_lasting_error = first_error_ && now - first_error_->time >= kUndecodableTimeout;
    const bool lacks_keyframe =
        GetSourceState().lacks_keyframe && now - last_image_time_ >= kUndecodableTimeout;
    if (!LacksStaticPicture()) static_picture_time_ = now;
    const bool lacks_static_picture =
        now - static_picture_time_ >= kUndecodableTimeout + kDecodabilityCheckInterval;
    if (!has_lasting_error && !lacks_keyframe && !lacks_static_picture) return undecodable_time_.reset();
    const std::string cause =
        has_lasting_error ? first_error_->cause
        : lacks_keyframe
            ? fmt::format("no complete keyframe of at most max_frame_size={} bytes arrives", kMaxFrameSize)
            : "the static screen ignores keyframe requests, and its node has no still picture";
    if (!undecodable_time_) {
      undecodable_time_ = has_lasting_error ? first_error_->time : last_image_time_;
      environment_.counters.Increment("encoding_undecodable_sources");
      spdlog::warn("event=source_undecodable source={} cause={:?}", source_.ToString(), cause);
    }
    environment_.router.ReportDecodeError(location_, cause);
  }

  void QueueFrame(const FramePointer& frame) {
    const Timestamp now = environment_.scheduler.GetNow();
    if (queue_.size() >=
        kMaxQueuedFrames + (!queue_.empty() && queue_.front()->is_replayed ? kMaxReplayedFrameCount : 0)) {
      environment_.counters.Increment("encoding_decoder_overflows");
      queue_.clear();
      needs_keyframe_ = true;
      if (next_decode_time_ > now - kMaxPixelBurst / 2) {
        SkipToKeyframe({ErrorCode::kResourceExhausted,
                        fmt::format("the stream exceeds max_pixels_per_second={}", kMaxPixelsPerSecond)});
      }
    }
    if (now < suspension_end_time_) return;
    if (needs_keyframe_ && !frame->is_keyframe) return switcher_.RequestKeyframe();
    needs_keyframe_ = false;
    queue_.push_back(frame);
    DecodeNextFrame();
  }

  void DecodeNextFrame() {
    if (is_decoding_ || queue_.empty()) return;
    if (next_decode_time_ > environment_.scheduler.GetNow()) return pacing_timer_.StartAt(next_decode_time_);
    is_decoding_ = true;
    const FramePointer frame = std::move(queue_.front());
    queue_.pop_front();
    const auto image = std::make_shared<Result<ImagePointer>>(nullptr);
    environment_.worker_pool.SubmitWork(
        {.work = [state = state_, frame, image] { *image = state->DecodeFrame(*frame); },
         .on_complete = guard_.Bind([this, frame, image] { CompleteFrame(frame, *image); }),
         .is_background = std::max(state_->GetPixelCount(), int64_t{frame->width} * frame->height) >
                          kMaxForegroundPixelCount});
  }

  void CompleteFrame(const FramePointer& frame, const Result<ImagePointer>& image) {
    is_decoding_ = false;
    next_decode_time_ = std::max(next_decode_time_, environment_.scheduler.GetNow() - kMaxPixelBurst) +
                        TimeDelta(1s) * state_->GetPixelCount() / kMaxPixelsPerSecond;
    if (!image) SkipToKeyframe(image.GetError());
    DecodeNextFrame();
    if (!image || !*image) return;
    environment_.counters.Increment("encoding_frames_decoded");
    last_image_time_ = environment_.scheduler.GetNow();
    if (last_image_time_ >= suspension_end_time_) {
      first_error_.reset();
      undecodable_time_.reset();
    }
    if (frame->is_outdated) return;
    newest_frame_ = frame;
    newest_image_ = *image;
    for (const Consumer* consumer : consumers_) consumer->on_frame(*frame, *image);
  }

  void SkipToKeyframe(const Error& cause) {
    environment_.counters.Increment("encoding_decode_errors");
    if (!first_error_) first_error_ = {environment_.scheduler.GetNow(), cause.message};
    if (!std::exchange(has_logged_error_, true)) {
      spdlog::warn("frame not decoded source={}: {}", source_.ToString(), cause.message);
    }
    if (cause.code == ErrorCode::kResourceExhausted) {
      suspension_end_time_ = environment_.scheduler.GetNow() + kSuspensionDuration;
      queue_.clear();
      needs_keyframe_ = true;
      return;
    }
    queue_.erase(queue_.begin(), std::ranges::find_if(queue_, &Frame::is_keyframe));
    if (!queue_.empty()) return;
    needs_keyframe_ = true;
    switcher_.RequestKeyframe();
  }

  const CodecEnvironment environment_;
  const SourceId source_;
  std::vector<const Consumer*> consumers_;
  StreamSwitcher switcher_;
  std::deque<FramePointer> queue_;
  const std::shared_ptr<DecoderState> state_;
  FramePointer newest_frame_;
  ImagePointer newest_image_;
  bool is_decoding_ = false;
  bool needs_keyframe_ = false;
  bool has_logged_error_ = false;
  StreamLocation location_;  // Of the target.
  // Or when this object was created.
  Timestamp last_image_time_;
  // When `LacksStaticPicture` was last false.
  Timestamp static_picture_time_ = environment_.scheduler.GetNow();
  // Since the last image.
  std::optional<DecodeError> first_error_;
  std::optional<Timestamp> undecodable_time_;
  Timestamp next_decode_time_ = Timestamp::min();
  Timestamp suspension_end_time_ = Timestamp::min();
  Timer pacing_timer_{environment_.scheduler, [this] { DecodeNextFrame(); }};
  Timer check_timer_;
  CallbackGuard guard_;
};

class DecodingReader : public SourceReader {
 public:
  DecodingReader(std::shared_ptr<SharedDecoder> decoder, FrameCallback on_frame)
      : decoder_(std::move(decoder)), consumer_{std::move(on_frame)} {}
  ~DecodingReader() override { decoder_->RemoveConsumer(consumer_); }

  void SetTarget(const StreamTarget& target) override {
    consumer_.target = target;
    decoder_->UpdateConsumer(consumer_);
  }
  void RequestKeyframe() override { decoder_->RequestKeyframe(); }
  SourceState GetSourceState() const override { return decoder_->GetSourceState(); }
  std::optional<Timestamp> GetUndecodableTime() const override { return decoder_->GetUndecodableTime(); }

 private:
  const std::shared_ptr<SharedDecoder> decoder_;
  Consumer consumer_;
};

}  // namespace

SourceReaderFactory CreateDecodingReaderFactory(const CodecEnvironment& environment) {
  // A participant ID is unique in the cluster, so a source ID is too.
  const auto decoders = std::make_shared<std::map<SourceId, std::weak_ptr<SharedDecoder>>>();
  const auto shared_size = std::make_shared<DecoderMemory::SharedSize>(0);
  return [environment, decoders, shared_size](SourceId source, SourceReader::FrameCallback on_frame) {
    std::erase_if(*decoders, [](const auto& entry) { return entry.second.expired(); });
    std::shared_ptr<SharedDecoder> decoder = (*decoders)[source].lock();
    if (!decoder)
      (*decoders)[source] = decoder = std::make_shared<SharedDecoder>(environment, source, shared_size);
    return std::make_unique<DecodingReader>(std::move(decoder), std::move(on_frame));
  };
}

}  // namespace ronde
