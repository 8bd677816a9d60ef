#pragma once

#include "base/io/timer.h"
#include "cluster/membership/messenger.h"
#include "pipeline/encoding/rendition_environment.h"
#include "pipeline/encoding/stalled_audio_messages.h"

namespace ronde {

// Keeps the packets of this node's audio streams until a recording's writer reports them. The gap of a
// writer's failure does not cover the time of a stalled packet, so the successor reads those from here.
class StalledAudioStore {
 public:
  // `environment` outlives this object.
  StalledAudioStore(const RenditionEnvironment& environment, Messenger& messenger);
  ~StalledAudioStore();

 private:
  struct Stream;

  // Starts or extends the collection of packets, and discards those of another recording.
  Stream& RefreshStream(const StreamLocation& location, const std::string& recording_id);
  void ExpireStreams();

  const RenditionEnvironment& environment_;
  std::map<StreamId, std::unique_ptr<Stream>> streams_;
  Timer expiry_timer_;
  Registration report_handler_;
  Registration read_handler_;
};

}  // namespace ronde
