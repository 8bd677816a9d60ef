#include "pipeline/encoding/recording_audio.h"

namespace ronde {
namespace {

// As long as the longest burst that `AudioIngress` admits: in a recording, late speech is better than none.
constexpr TimeDelta kMaxRecordingDelay = 5s;

}  // namespace

RecordingAudio::RecordingAudio(const RenditionEnvironment& environment, PacketCallback on_packet)
    : mixer_(environment.scheduler, environment.counters, Codec::kOpus, nullptr, kMaxRecordingDelay),
      listener_(mixer_.AddListener(ParticipantId{},
                                   [on_packet = std::move(on_packet)](const MixOutput& output) {
                                     on_packet(output.time, output.packet);
                                   })),
      subscriptions_(environment.router, std::bind_front(&AudioMixer::AddPacket, &mixer_)) {}

}  // namespace ronde
