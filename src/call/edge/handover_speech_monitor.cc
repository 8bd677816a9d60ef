#include "call/edge/handover_speech_monitor.h"

#include "call/edge/join_request.h"
#include "media/model/audio_packet.h"

namespace ronde {
namespace {

// Up to 100 ms of the previous connection's packets may still be in flight between the edges.
constexpr int kMaxInFlightPacketCount = 5;
// A speaker can keep its slot of a stream through a pause of this duration.
constexpr TimeDelta kSlotRetention = 1s;

}  // namespace

HandoverSpeechMonitor::HandoverSpeechMonitor(const Scheduler& scheduler, CallAudio& audio,
                                             ParticipantId participant_id)
    : scheduler_(scheduler),
      audio_(audio),
      participant_id_(participant_id),
      registration_(audio.ObservePackets([this](const Frame& packet) { HandleStreamPacket(packet); })) {}

void HandoverSpeechMonitor::AddPacket(const ReceivedFrame& received) {
  if (++total_packet_count_ > kMaxInFlightPacketCount) first_packets_.clear();
  if (!IsSpeechLevel(received.frame->audio_level)) return;
  if (total_packet_count_ <= kMaxInFlightPacketCount) first_packets_.push_back(received);
  end_time_ = scheduler_.GetNow();
  if (packet_count_++ == 0) start_time_ = end_time_;
}

void HandoverSpeechMonitor::ClearPackets() {
  packet_count_ = 0;
  first_packets_.clear();
}

std::vector<ReceivedFrame> HandoverSpeechMonitor::TakeFirstPackets() {
  return std::exchange(first_packets_, {});
}

void HandoverSpeechMonitor::HandleStreamPacket(const Frame& packet) {
  if (packet.participant_id == participant_id_) return ClearPackets();
  if (!IsSpeechLevel(packet.audio_level)) return;
  const Timestamp now = speech_times_[packet.participant_id] = scheduler_.GetNow();
  std::erase_if(speech_times_, [now](const auto& entry) { return now - entry.second > kSlotRetention; });
  // The previous edge also records a speaker for whom its stream has no slot.
  if (speech_times_.size() >= kMaxAudioReceiveSlots) packet_count_ = 0;
}

void HandoverSpeechMonitor::MarkMissingSpeech() {
  if (std::exchange(packet_count_, 0) <= kMaxInFlightPacketCount) return;
  const Timestamp now = scheduler_.GetNow();
  audio_.MarkUnrecordedInterval(now - start_time_, now - end_time_);
}

}  // namespace ronde
