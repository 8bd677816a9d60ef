// Measures the picture quality and the CPU time of composites (docs/develop/software-encoder.md).

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <list>

#include "tools/loadgen/generated_scenes.h"
#include "tools/picture_quality/scene_pipeline.h"

namespace ronde::tools {
namespace {

struct Options {
  std::vector<std::filesystem::path> clip_paths;
  std::optional<std::filesystem::path> baseline_path;
  double duration_s = 8;
  int copy_count = 4;
};

// The copies of all scenes take turns, so that each finds the caches as cold as on a node.
Result<std::vector<StageTimes>> MeasureTimes(const std::vector<CompositeScene>& scenes, int copy_count,
                                             int frame_count) {
  std::list<ScenePipeline> pipelines;
  for (size_t index = 0; index < copy_count * scenes.size(); ++index)
    pipelines.emplace_back(scenes[index % scenes.size()]);
  std::vector<StageTimes> times(scenes.size());
  for (int frame_index = 0; frame_index < frame_count; ++frame_index) {
    size_t index = 0;
    for (ScenePipeline& pipeline : pipelines) {
      if (const Result<Frame> frame = pipeline.EncodeFrame(times[index++ % scenes.size()]); !frame)
        return frame.GetError();
    }
  }
  return times;
}

// Returns false if a scene has lost more than `kMaxPsnrLoss` against the baseline.
Result<bool> RunBenchmark(const Options& options) {
  std::vector<Clip> clips;
  for (const std::filesystem::path& path : options.clip_paths) {
    Result<Clip> clip = LoadClip(path);
    if (!clip) return clip.GetError();
    clips.push_back(*std::move(clip));
  }
  const Clip screen_clip = GenerateScreenClip();
  const TimeDelta duration = FromSeconds(options.duration_s);
  const Result<std::vector<CompositeScene>> scenes = CreateCompositeScenes(clips, screen_clip, duration);
  if (!scenes) return scenes.GetError();
  const int frame_count = static_cast<int>(options.duration_s * kSceneFormat.frame_rate);
  const Result<std::vector<StageTimes>> times = MeasureTimes(*scenes, options.copy_count, frame_count);
  if (!times) return times.GetError();
  const auto get_microseconds = [&](std::chrono::nanoseconds time) {
    return time / 1us / (int64_t{frame_count} * options.copy_count);
  };

  fmt::print("scene    luma_db chroma_db  kbps decode_us draw_us encode_us\n");
  std::ifstream baseline;
  if (options.baseline_path) baseline.open(*options.baseline_path);
  bool is_passed = true;
  for (size_t index = 0; index < scenes->size(); ++index) {
    const std::string& name = (*scenes)[index].name;
    const Result<PictureQuality> quality = MeasurePictureQuality((*scenes)[index], duration);
    if (!quality) return quality.GetError();
    const StageTimes& time = (*times)[index];
    fmt::print("{:8} {:7.2f} {:9.2f} {:5} {:9} {:7} {:9}\n", name, quality->luma_psnr, quality->chroma_psnr,
               quality->bitrate.GetKbps(), get_microseconds(time.decode), get_microseconds(time.draw),
               get_microseconds(time.encode));
    if (!options.baseline_path) continue;
    std::string text;
    PictureQuality expected;
    if (!(std::getline(baseline, text) >> text >> expected.luma_psnr >> expected.chroma_psnr) ||
        text != name) {
      return Error{ErrorCode::kInvalidArgument, fmt::format("baseline={:?} has no line for scene={}",
                                                            options.baseline_path->native(), name)};
    }
    const double loss =
        std::max(expected.luma_psnr - quality->luma_psnr, expected.chroma_psnr - quality->chroma_psnr);
    if (loss <= kMaxPsnrLoss) continue;
    fmt::print(stderr, "scene={} has lost {:.2f} dB, which is more than {}\n", name, loss, kMaxPsnrLoss);
    is_passed = false;
  }
  return is_passed;
}

}  // namespace
}  // namespace ronde::tools

int main(int argument_count, char** arguments) try {
  ronde::tools::Options options;
  CLI::App app("Measure the picture quality and the CPU time per frame of 720p composites");
  app.add_option("clips", options.clip_paths, "Y4M files of cameras at 30 frames/s")->required();
  app.add_option("--baseline", options.baseline_path,
                 "An earlier output: exit with 1 on a loss of over 0.3 dB");
  app.add_option("--duration", options.duration_s, "In seconds of video")->check(CLI::Range(1.0, 600.0));
  app.add_option("--copies", options.copy_count, "Of each scene, for the times")->check(CLI::Range(1, 64));
  CLI11_PARSE(app, argument_count, arguments);
  const ronde::Result<bool> is_passed = ronde::tools::RunBenchmark(options);
  if (!is_passed) fmt::print(stderr, "{}\n", is_passed.GetError().message);
  return is_passed && *is_passed ? 0 : 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
