#include "tools/loadgen/footage.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <functional>
#include <thread>

#include "media/video_codec/image_encoder.h"
#include "media/video_codec/y4m_clip.h"
#include "tools/loadgen/generated_scenes.h"

namespace ronde::tools {
namespace {

// A sender that gets no keyframe request sends one after this long. Encoding takes time in proportion.
constexpr TimeDelta kMaxClipDuration = 20s;
constexpr int kGeneratedCameraCount = 3;
constexpr int kCameraFrameRate = 30;
// A screen is updated one band of rows per frame. A whole new slide would take up to 30 times the mean frame
// size, which the workloads' clients do not send, and which would stall the sender's camera.
constexpr int kScreenBandCount = 12;

void RunOnAllCores(size_t task_count, const std::function<void(size_t task_index)>& run_task) {
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> threads;
  while (threads.size() <
         std::clamp<size_t>(std::thread::hardware_concurrency(), 1, std::max<size_t>(task_count, 1))) {
    threads.emplace_back([&] {
      for (size_t index = next_index++; index < task_count; index = next_index++) run_task(index);
    });
  }
}

}  // namespace

Result<Clip> LoadClip(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  Result<Clip> clip = file ? ParseY4mClip(file) : Error{ErrorCode::kNotFound, "the file cannot be opened"};
  if (clip) return clip;
  return Error{clip.GetError().code, fmt::format("clip={:?}: {}", path.native(), clip.GetError().message)};
}

ClipPlayer::ClipPlayer(const Clip& clip, SourceKind kind, const VideoFormat& format)
    : clip_(clip), image_step_(kind == SourceKind::kScreen ? 1 : kCameraFrameRate / format.frame_rate) {
  if (kind == SourceKind::kScreen) screen_.emplace(format.width, format.height);
}

const ImageView& ClipPlayer::GetOriginalImage(int frame_index) {
  const auto get_image = [this](size_t index) -> const ImageView& {
    const size_t period = std::max<size_t>(1, 2 * clip_.size() - 2);
    const size_t phase = index * image_step_ % period;
    return clip_[std::min(phase, period - phase)]->GetView();
  };
  if (!screen_) return get_image(frame_index);
  const ImageView& screen = screen_->GetView();
  for (; screen_frame_count_ <= frame_index; ++screen_frame_count_) {
    const Image scaled(screen.width, screen.height);
    ScaleImage(get_image(screen_frame_count_), scaled.GetView());
    const int band_count = screen_frame_count_ > 0 ? kScreenBandCount : 1;
    const auto get_band_top = [&](int band) { return RoundDownToEven(band * screen.height / band_count); };
    const int top = get_band_top(screen_frame_count_ % band_count);
    const Rectangle band{0, top, screen.width, get_band_top(screen_frame_count_ % band_count + 1) - top};
    ScaleImage(scaled.GetView().Crop(band), screen.Crop(band));
  }
  return screen;
}

Result<EncodedClip> EncodeClip(const Clip& clip, SourceKind kind, Codec codec, const VideoFormat& format,
                               TimeDelta duration) {
  ClipPlayer player(clip, kind, format);
  const Image image(format.width, format.height);
  const std::unique_ptr<CodecEncoder> encoder = codec == Codec::kVp8
                                                    ? CreateVp8Encoder(ExcludeStampRate(format))
                                                    : CreateOpenH264Encoder(ExcludeStampRate(format));
  FrameSequencer sequencer(codec, format);
  EncodedClip frames;
  while (std::ssize(frames) * 1s < duration * format.frame_rate) {
    ScaleImage(player.GetOriginalImage(static_cast<int>(frames.size())), image.GetView());
    FrameStamp stamp;
    sequencer.CompleteStamp(stamp, false);
    const Result<ByteView> payload =
        encoder->EncodeImage(image.GetView(), {{{0, 0, format.width, format.height}}}, stamp);
    if (!payload) return payload.GetError();
    frames.emplace_back(payload->begin(), payload->end());
  }
  return frames;
}

Result<Footage> Footage::Create(const RunPlan& plan, const FootageOptions& options) {
  std::vector<Clip> camera_clips;
  for (const std::filesystem::path& path : options.camera_clip_paths) {
    Result<Clip> clip = LoadClip(path);
    if (!clip) return clip.GetError();
    camera_clips.push_back(*std::move(clip));
  }
  if (camera_clips.empty()) {
    camera_clips.resize(kGeneratedCameraCount);
    RunOnAllCores(camera_clips.size(),
                  [&](size_t index) { camera_clips[index] = GenerateCameraClip(static_cast<int>(index)); });
  }
  const Result<Clip> screen_clip =
      options.screen_clip_path ? LoadClip(*options.screen_clip_path) : GenerateScreenClip();
  if (!screen_clip) return screen_clip.GetError();

  Footage footage;
  footage.camera_clip_count_ = camera_clips.size();
  for (ClientIndex index = 0; index < plan.clients.size(); ++index) {
    const PlannedClient& client = plan.clients[index];
    const ClientProfile& profile = GetClientProfile(client.kind);
    for (const VideoFormat& format : profile.camera_layers) {
      if (client.has_camera)
        footage.clips_[footage.GetKey(index, SourceKind::kCamera, profile.codec, format)];
    }
    if (!client.has_screen) continue;
    for (const VideoFormat& format :
         GetScreenShareLayers(plan.GetGroup(plan.calls[client.call_index]).screen_layer_count))
      footage.clips_[footage.GetKey(index, SourceKind::kScreen, Codec::kVp8, format)];
  }
  std::vector<Status> statuses(footage.clips_.size(), kOk);
  RunOnAllCores(statuses.size(), [&](size_t index) {
    auto& [key, encoded_clip] = *std::next(footage.clips_.begin(), static_cast<ptrdiff_t>(index));
    const auto& [kind, clip_index, codec, format] = key;
    const bool is_camera = kind == SourceKind::kCamera;
    Result<EncodedClip> frames = EncodeClip(is_camera ? camera_clips[clip_index] : *screen_clip, kind, codec,
                                            format, std::min(kMaxClipDuration, plan.workload.duration));
    if (frames) {
      encoded_clip = *std::move(frames);
    } else {
      statuses[index] = frames.GetError();
    }
  });
  for (const Status& status : statuses) {
    if (!status) return status.GetError();
  }
  return footage;
}

const EncodedClip& Footage::GetClip(ClientIndex client_index, SourceKind kind, Codec codec,
                                    const VideoFormat& format) const {
  return clips_.at(GetKey(client_index, kind, codec, format));
}

Status AddFootage(const FootageOptions& options, RunPlan& plan) {
  if (plan.workload.cluster.encoder != WorkloadEncoder::kSoftware) {
    if (options.camera_clip_paths.empty() && !options.screen_clip_path) return kOk;
    return Error{ErrorCode::kInvalidArgument, "clips need a workload with cluster.encoder=\"software\""};
  }
  Result<Footage> footage = Footage::Create(plan, options);
  if (!footage) return footage.GetError();
  plan.footage = std::make_shared<const Footage>(*std::move(footage));
  return kOk;
}

Frame FootageStream::GenerateFrame(FrameStamp stamp, bool force_keyframe) {
  const uint32_t& frame_index = sequencer_.GetContext().frames_since_keyframe;
  sequencer_.CompleteStamp(stamp, force_keyframe || frame_index + 1 == clip_->size());
  return sequencer_.CreateFrame(stamp, AddFrameStamp(codec_, clip_->at(frame_index), stamp));
}

}  // namespace ronde::tools
