#pragma once

#include <string>

#include "base/counters.h"
#include "cluster/membership/membership.h"
#include "media/model/recording_sink.h"
#include "pipeline/encoding/video_encoder.h"
#include "pipeline/relay/stream_router.h"

namespace ronde {

using RecordingSinkFactory = std::function<std::unique_ptr<RecordingSink>(
    const std::string& recording_id, Epoch epoch, std::function<void()> request_keyframe)>;

// What renditions use of their node. The referenced objects outlive them.
struct RenditionEnvironment {
  Scheduler& scheduler;
  Membership& membership;
  StreamRouter& router;
  Counters& counters;
  EncoderBackend backend;
  RecordingSinkFactory create_recording_sink;
  // Whether the cores have time for one rendition more than the given number.
  std::function<bool(size_t rendition_count)> has_room_for_rendition = [](size_t) { return true; };
  std::function<void(size_t previous_count)> on_rendition_admitted = [](size_t) {};
};

}  // namespace ronde
