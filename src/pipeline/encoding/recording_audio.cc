#include "pipeline/encoding/recording_audio.h"

#include "pipeline/encoding/ownership_record.h"

namespace ronde {
namespace {

// A burst ends once its transit time has not fallen by kMinBurstProgress for this long. It exceeds the
// longest packet of a sender, 120 ms. A crash loses the packets that are held meanwhile.
constexpr TimeDelta kBurstTimeout = 200ms;
constexpr TimeDelta kMinBurstProgress = 10ms;
// A smaller fall of the transit time may be jitter.
constexpr TimeDelta kMinCatchUpDuration = 160ms;
// An inconclusive burst waits this long for more packets, as after a retransmission timeout. It holds at most
// kMinCatchUpDuration of audio.
constexpr TimeDelta kInconclusiveBurstTimeout = 2s;
// A speaker's transit time is kept for this long after its last packet.
constexpr TimeDelta kSpeakerLifetime = 10min;
// Audio beyond a writer's last frame is played with its successor's first segment, which is longer.
constexpr TimeDelta kMaxHandoverBacklog = 800ms;
// Late audio and a backlog are reported with each frame. A longer interval makes the edges keep more packets.
constexpr TimeDelta kReportInterval = 500ms;

Timestamp GetArrivalTime(const Frame& packet, TimeDelta transit_time) {
  return Timestamp(packet.position.capture_time.time_since_epoch() + transit_time);
}

}  // namespace

bool RecordingAudio::Speaker::IsCatchingUp() const {
  return transit_time && burst->first_transit_time - burst->min_transit_time >= kMinCatchUpDuration;
}

bool RecordingAudio::Speaker::IsBurstInconclusive() const {
  return transit_time && !IsCatchingUp() &&
         std::ssize(burst->packets) * kAudioPacketDuration <= kMinCatchUpDuration;
}

RecordingAudio::RecordingAudio(const RenditionEnvironment& environment, Messenger& messenger,
                               RenditionOutput& output, const TimeDelta& clock_offset)
    : scheduler_(environment.scheduler),
      membership_(environment.membership),
      messenger_(messenger),
      output_(output),
      clock_offset_(clock_offset),
      passed_packet_count_(environment.counters.GetCounter("audio_mix_packets_passed")),
      burst_timer_(scheduler_, [this] { EndBursts(scheduler_.GetNow()); }),
      mixer_(scheduler_, environment.counters, Codec::kOpus, nullptr, kMaxAudioLateness),
      listener_(mixer_.AddListener(ParticipantId{},
                                   [this](const MixOutput& mix) {
                                     if (flushed_outputs_) return flushed_outputs_->push_back(mix);
                                     output_.WriteRecordingAudio(GetCaptureTime(mix.time), mix.packet);
                                   })),
      local_subscriptions_(environment.router, std::bind_front(&RecordingAudio::AddPacket, this, true)),
      remote_subscriptions_(environment.router, std::bind_front(&RecordingAudio::AddPacket, this, false)) {}

void RecordingAudio::SetLocations(const CallId& call_id, std::span<const StreamLocation> locations) {
  call_id_ = call_id;
  std::vector<StreamLocation> local_locations;
  std::vector<StreamLocation> remote_locations;
  for (const StreamLocation& location : locations)
    (location.origin == membership_.GetSelf().identity ? local_locations : remote_locations)
        .push_back(location);
  local_subscriptions_.SetLocations(local_locations);
  remote_subscriptions_.SetLocations(remote_locations);
  locations_.assign(locations.begin(), locations.end());
}

void RecordingAudio::HandleOffer(const OfferStalledAudioMessage& offer) {
  if (stalled_audio_client_ && offer.recording_id == output_.GetRecordingId() &&
      std::ranges::count(locations_, offer.location.stream_id, &StreamLocation::stream_id) == 0)
    stalled_audio_client_->AddFormerOrigin(offer.location);
}

void RecordingAudio::ContinueAfter(const std::optional<AudioProgress>& progress) {
  if (!progress) return speakers_.clear();
  for (const auto& [participant_id, last_packet] : *progress) {
    const FramePosition position = last_packet.position;
    Speaker& speaker = speakers_[participant_id];
    if (speaker.position.generation < position.generation) speaker = {};
    speaker.position = std::max(speaker.position, position);
    speaker.arrival_time = scheduler_.GetNow();
    if (speaker.burst)
      std::erase_if(speaker.burst->packets, [&](const auto& packet) { return packet->position <= position; });
    mixer_.SkipPacket(participant_id, position,
                      Timestamp(last_packet.time.time_since_epoch() - clock_offset_));
  }
}

void RecordingAudio::StartWriting() {
  if (!std::exchange(is_writing_, true)) EndBursts(scheduler_.GetNow());
}

void RecordingAudio::ReportProgress() {
  const Timestamp now = scheduler_.GetNow();
  if (!stalled_audio_client_) {
    stalled_audio_client_.emplace(scheduler_, messenger_, *output_.GetRecordingId(),
                                  output_.GetLocation().epoch,
                                  RenditionId{call_id_, output_.GetKey()}.GetOwnershipKey(),
                                  std::bind_front(&RecordingAudio::WriteMissedPacket, this));
    // The subscriptions attach first, so that no packet falls between them and the response.
    next_report_time_ = now + kBurstTimeout;
  }
  const bool has_backlog = std::ranges::any_of(
      speakers_, [&](const auto& entry) { return mixer_.FindBacklogStart(entry.first).has_value(); });
  if (has_backlog) ReplicateLocalBacklogs();
  if (now < next_report_time_ && !has_backlog) return;
  next_report_time_ = has_backlog ? now : now + kReportInterval;
  // A first burst may continue a stall, whose length the edge knows only at its end.
  const bool has_first_burst = std::ranges::any_of(speakers_, [](const auto& entry) {
    const std::optional<Burst>& burst = entry.second.burst;
    return burst && !entry.second.transit_time && burst->progress_transit_time < burst->first_transit_time;
  });
  stalled_audio_client_->SendMessages(locations_, GetWrittenPositions(), /*may_read=*/!has_first_burst);
}

void RecordingAudio::ReplicateLocalBacklogs() {
  for (auto& [participant_id, speaker] : speakers_) {
    if (!speaker.is_local || !mixer_.FindBacklogStart(participant_id)) continue;
    for (const JitterBuffer::Entry& entry : mixer_.GetBacklog(participant_id)) {
      for (const Frame* packet : {entry.packet.get(), entry.merged_packet.get()}) {
        if (packet == nullptr || packet->position <= speaker.replicated_position) continue;
        speaker.replicated_position = packet->position;
        output_.ReplicateQueuedAudio(GetCaptureTime(entry.tick_time), *packet);
      }
    }
  }
}

AudioPositions RecordingAudio::GetWrittenPositions() const {
  AudioPositions positions;
  for (const auto& [participant_id, speaker] : speakers_) {
    if (scheduler_.GetNow() - speaker.arrival_time > kAudioCollectionDuration) continue;
    std::optional<FramePosition> next = mixer_.FindBacklogStart(participant_id);
    const bool has_backlog = next.has_value();
    if (!next && speaker.burst && !speaker.burst->packets.empty())
      next = speaker.burst->packets.front()->position;
    positions[participant_id] = {
        next ? FramePosition{next->generation, next->capture_time - 1us} : speaker.position, has_backlog};
  }
  return positions;
}

void RecordingAudio::FlushPackets() {
  EndBursts(Timestamp::max());
  // A shorter backlog is the ordinary delay of a jitter buffer, which no listener has heard yet.
  FlushMixer(kMaxRecordedFrameInterval);
  // Without a lease, the last segment may never be saved.
  if (stalled_audio_client_ && membership_.HasLease())
    stalled_audio_client_->SendMessages(locations_, GetWrittenPositions(), /*may_read=*/false);
  stalled_audio_client_.reset();
}

AudioProgress RecordingAudio::ReleaseSpeakers() {
  EndBursts(Timestamp::max());
  AudioProgress progress;
  for (const auto& [participant_id, speaker] : speakers_) {
    if (const std::optional<Timestamp> time = mixer_.FindLastTick(participant_id))
      progress[participant_id] = {speaker.position, GetCaptureTime(*time)};
  }
  const TimeDelta shift = FlushMixer(kMaxHandoverBacklog);
  for (auto& [participant_id, last_packet] : progress) last_packet.time -= shift;
  return progress;
}

void RecordingAudio::AddPacket(bool is_local, const FramePointer& packet) {
  const Timestamp now = last_input_time_ = scheduler_.GetNow();
  const auto entry = speakers_.find(packet->participant_id);
  if (entry == speakers_.end()) {
    std::erase_if(speakers_,
                  [&](const auto& other) { return now - other.second.arrival_time > kSpeakerLifetime; });
  } else if (packet->position <= entry->second.position) {
    return;
  } else if (packet->position.generation != entry->second.position.generation) {
    if (is_writing_ && entry->second.burst) EndBurst(entry->second);
    entry->second = {.first_position = entry->second.first_position};
  }
  Speaker& speaker = speakers_[packet->participant_id];
  if (!speaker.first_position) speaker.first_position = packet->position;
  speaker.position = packet->position;
  speaker.arrival_time = now;
  speaker.is_local = is_local;
  const TimeDelta transit_time = now - GetArrivalTime(*packet, 0us);
  if (speaker.burst || !speaker.transit_time ||
      transit_time - *speaker.transit_time > JitterBuffer::kMaxLateness)
    return ExtendBurst(speaker, packet, transit_time);
  speaker.transit_time = std::min(
      transit_time, *speaker.transit_time + kAudioPacketDuration / JitterBuffer::kLatenessDecayDivisor);
  mixer_.AddPacket(packet);
}

void RecordingAudio::ExtendBurst(Speaker& speaker, const FramePointer& packet, TimeDelta transit_time) {
  const Timestamp now = scheduler_.GetNow();
  if (!speaker.burst)
    speaker.burst = {{}, transit_time, transit_time, transit_time, now, now + kBurstTimeout};
  Burst& burst = *speaker.burst;
  const bool follows_second_stall =
      speaker.IsBurstInconclusive() &&
      (now >= burst.deadline || transit_time - burst.progress_transit_time >= kMinCatchUpDuration);
  burst.packets.push_back(packet);
  burst.min_transit_time = std::min(burst.min_transit_time, transit_time);
  if (follows_second_stall || burst.progress_transit_time - transit_time >= kMinBurstProgress) {
    burst.progress_transit_time = transit_time;
    burst.deadline = now + kBurstTimeout;
  }
  const bool is_full = std::ssize(burst.packets) * kAudioPacketDuration > kMaxAudioLateness;
  if (!is_writing_) {
    if (is_full) burst.packets.pop_front();
    return;
  }
  if (is_full) return EndBurst(speaker);
  burst_timer_.StartNoLaterThan(burst.deadline);
  if (!speaker.IsCatchingUp()) return;
  speaker.transit_time = std::min(*speaker.transit_time, transit_time);
  WriteBurstPackets(speaker);
}

void RecordingAudio::EndBurst(Speaker& speaker) {
  if (!speaker.IsCatchingUp()) speaker.transit_time = speaker.burst->min_transit_time;
  WriteBurstPackets(speaker);
  speaker.burst.reset();
}

void RecordingAudio::EndBursts(Timestamp time) {
  for (auto& [participant_id, speaker] : speakers_) {
    if (!speaker.burst) continue;
    Timestamp deadline = speaker.burst->deadline;
    if (speaker.IsBurstInconclusive())
      deadline = std::max(deadline, speaker.burst->start_time + kInconclusiveBurstTimeout);
    if (deadline <= time) {
      EndBurst(speaker);
    } else {
      burst_timer_.StartNoLaterThan(deadline);
    }
  }
}

void RecordingAudio::WriteBurstPackets(Speaker& speaker) {
  const Timestamp min_time = scheduler_.GetNow() - kMaxAudioLateness;
  for (const FramePointer& packet : std::exchange(speaker.burst->packets, {})) {
    const std::optional<Timestamp> tick_time = mixer_.FindPastTick(
        packet->participant_id, std::max(min_time, GetArrivalTime(*packet, *speaker.transit_time)));
    if (tick_time) {
      mixer_.SkipPacket(packet->participant_id, packet->position, *tick_time);
      WriteLatePacket(*tick_time, packet);
    } else {
      mixer_.AddPacket(packet);
    }
  }
}

void RecordingAudio::WriteLatePacket(Timestamp time, const FramePointer& packet) {
  output_.WriteLateRecordingAudio(GetCaptureTime(time), packet);
  ++passed_packet_count_;
  next_report_time_ = scheduler_.GetNow();
}

void RecordingAudio::WriteMissedPacket(Timestamp time, const FramePointer& packet) {
  Speaker& speaker = speakers_[packet->participant_id];
  if (speaker.first_position && packet->position >= *speaker.first_position) return;
  speaker.position = std::max(speaker.position, packet->position);
  speaker.arrival_time = scheduler_.GetNow();
  WriteLatePacket(time, packet);
}

TimeDelta RecordingAudio::FlushMixer(TimeDelta max_backlog) {
  flushed_outputs_.emplace();
  const TimeDelta backlog = mixer_.FlushBuffers();
  const bool is_moved = backlog > max_backlog;
  for (const MixOutput& mix : *flushed_outputs_) {
    if (is_moved) {
      output_.WriteLateRecordingAudio(GetCaptureTime(mix.time - backlog), mix.packet);
    } else {
      output_.WriteRecordingAudio(GetCaptureTime(mix.time), mix.packet);
    }
  }
  flushed_outputs_.reset();
  return is_moved ? backlog : 0us;
}

}  // namespace ronde
