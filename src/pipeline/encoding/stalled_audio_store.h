#pragma once

#include "base/io/metadata_store.h"
#include "base/io/timer.h"
#include "cluster/membership/messenger.h"
#include "pipeline/encoding/rendition_environment.h"
#include "pipeline/encoding/stalled_audio_messages.h"

namespace ronde {

// Keeps the packets of this node's audio streams until a recording's writer reports them. The gap of a
// writer's failure does not cover the time of a stalled packet, so the successor reads those from here.
class StalledAudioStore {
 public:
  // The arguments outlive this object.
  StalledAudioStore(const RenditionEnvironment& environment, Messenger& messenger,
                    MetadataStore& metadata_store);
  ~StalledAudioStore();

 private:
  struct Stream;

  // Starts or extends the collection of packets, and discards those of another recording.
  Stream& RefreshStream(const StreamLocation& location, const std::string& recording_id);
  void ExpireStreams();
  // Sends OfferStalledAudioMessage to the rendition's owner, if that is a successor.
  void OfferPackets(const Stream& stream);

  const RenditionEnvironment& environment_;
  Messenger& messenger_;
  MetadataStore& metadata_store_;
  std::map<StreamId, std::unique_ptr<Stream>> streams_;
  Timer expiry_timer_;
  Registration report_handler_;
  Registration read_handler_;
  CallbackGuard guard_;
};

}  // namespace ronde
