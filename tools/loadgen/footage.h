#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "media/stamp/frame_sequencer.h"
#include "media/video_codec/image.h"
#include "tools/workload/run_plan.h"

namespace ronde::tools {

// Y4M files. Without any, the footage is generated.
struct FootageOptions {
  std::vector<std::filesystem::path> camera_clip_paths;
  std::optional<std::filesystem::path> screen_clip_path;
};

using Clip = std::vector<ImagePointer>;
// A keyframe and the frames that follow it, without stamps.
using EncodedClip = std::vector<Bytes>;

Result<Clip> LoadClip(const std::filesystem::path& path);

// What a sender captures. Its clip plays forwards and backwards, so that it has no cut.
class ClipPlayer {
 public:
  // `clip` outlives this object.
  ClipPlayer(const Clip& clip, SourceKind kind, const VideoFormat& format);

  // Returns the picture before it is scaled to the format, valid until the next call. `frame_index` never
  // decreases.
  const ImageView& GetOriginalImage(int frame_index);

 private:
  const Clip& clip_;
  const int image_step_;
  std::optional<Image> screen_;
  int screen_frame_count_ = 0;
};

Result<EncodedClip> EncodeClip(const Clip& clip, SourceKind kind, Codec codec, const VideoFormat& format,
                               TimeDelta duration);

// What the senders of a run with real pixels replay: each clip, encoded in each format that the run sends.
class Footage {
 public:
  // Encodes on all cores.
  static Result<Footage> Create(const RunPlan& plan, const FootageOptions& options);

  // The clients take the camera clips in turn.
  const EncodedClip& GetClip(ClientIndex client_index, SourceKind kind, Codec codec,
                             const VideoFormat& format) const;

 private:
  using ClipKey = std::tuple<SourceKind, size_t, Codec, VideoFormat>;

  ClipKey GetKey(ClientIndex client_index, SourceKind kind, Codec codec, const VideoFormat& format) const {
    return {kind, kind == SourceKind::kCamera ? client_index % camera_clip_count_ : 0, codec, format};
  }

  size_t camera_clip_count_ = 0;
  std::map<ClipKey, EncodedClip> clips_;
};

// Sets `plan.footage` if the workload has real pixels.
Status AddFootage(const FootageOptions& options, RunPlan& plan);

// Replays a clip as stamped frames. It starts again from the keyframe on request, and after the last frame.
class FootageStream {
 public:
  // `clip` outlives this object.
  FootageStream(Codec codec, const VideoFormat& format, const EncodedClip& clip)
      : codec_(codec), clip_(&clip), sequencer_(codec, format) {}

  // See `SyntheticVideoStream::GenerateFrame`.
  Frame GenerateFrame(FrameStamp stamp, bool force_keyframe);

 private:
  Codec codec_;
  const EncodedClip* clip_;
  FrameSequencer sequencer_;
};

}  // namespace ronde::tools
