#pragma once

#include "call/edge/moderator_request.h"
#include "cluster/membership/messenger.h"
#include "media/model/recording_sink.h"
#include "media/policy/placement_strategy.h"
#include "media/video_codec/decoder_memory.h"
#include "pipeline/audio/mix_observer.h"
#include "pipeline/relay/stream_router.h"

namespace ronde {

class CallHistory;
class LostSpeechReporter;
class SpeechBuffers;
class WorkerPool;
class RemoteCells;

// The services of one incarnation that the edge uses. They outlive it.
struct EdgeContext {
  Scheduler& scheduler;
  Messenger& messenger;
  Membership& membership;
  StreamRouter& router;
  Counters& counters;
  PlacementStrategy placement = PlacementStrategy::kTogether;
  CallHistory* history = nullptr;  // Without it, no timeline is kept.
  MixObserver mix_observer = nullptr;
  // Without it, no speech is recorded. See `Ledger::is_forwarded`.
  std::function<std::unique_ptr<SpeechSink>(bool is_forwarded)> create_speech_sink;
  // For real codecs. Without it, a static screen gets no still picture.
  WorkerPool* codec_pool = nullptr;
  RemoteCells* remote_cells = nullptr;  // Null unless the cell is part of a deployment.
  ModeratorRequestHandler run_moderator_request = nullptr;
  // Whether a writer of this node has yet to commit its ledger in that recording.
  std::function<bool(const std::string& recording_id)> has_uncommitted_ledger = nullptr;
  LostSpeechReporter* lost_speech_reporter = nullptr;  // Set by `EdgeService` with `remote_cells`.
  SpeechBuffers* speech_buffers = nullptr;             // Set by `EdgeService`.
  // Of the decoders for still pictures.
  std::shared_ptr<DecoderMemory::SharedSize> decoder_memory = std::make_shared<DecoderMemory::SharedSize>();
};

}  // namespace ronde
