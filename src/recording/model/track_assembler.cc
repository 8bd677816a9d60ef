#include "recording/model/track_assembler.h"

#include <algorithm>

#include "media/model/recording_sink.h"
#include "pipeline/audio/audio_codec.h"

namespace ronde {
namespace {

using std::chrono::abs;

// Of one speaker. Only the wait for a call's state takes longer than kMaxAudioLateness.
constexpr size_t kMaxArrivalCount = 30s / kAudioPacketDuration;
// A segment is one message to each replica, and kMaxPeerMessageSize is twice this.
constexpr size_t kMaxSegmentSize = 4 << 20;
// Of a stored packet besides its payload.
constexpr size_t kMaxPacketOverhead = 32;
// Keeps the quiet end of a word.
constexpr TimeDelta kSpeechHangover = 300ms;
// A later packet waits for one that is on time, or else for kMaxAudioLateness, after which the step of the
// transit time counts as lasting. An RTP clock that has paused causes such a step.
constexpr TimeDelta kMaxJitter = 60ms;
// A speaker's first packets can end a stall. They wait until their transit time has not fallen by
// kMinBurstProgress for kBurstTimeout, which exceeds the longest packet of a sender.
constexpr TimeDelta kBurstTimeout = 200ms;
constexpr TimeDelta kMinBurstProgress = 10ms;
// `AudioIngress` admits twice real time while a burst arrives.
constexpr TimeDelta kMaxBurstLead = kMaxAudioLateness + 1s;
// First packets that gain less than a third of real time are taken for a fast clock, and others for a
// backlog.
constexpr int kMaxClockLeadDivisor = 3;
// A draining uplink queue gains time too, so those packets wait for up to the first of these. They were a
// backlog if later ones have gained nothing for the second. With kMaxBurstLead, the wait fits
// kMaxArrivalCount.
constexpr TimeDelta kMaxClockObservation = 20s;
constexpr TimeDelta kMinSteadyDuration = 2s;
// Between two surplus packets of a fast clock, which has at most one in four.
constexpr TimeDelta kMinSurplusInterval = 3 * kAudioPacketDuration;
// A loss packet waits this long for the lost one: kMaxAudioRepairTime, plus the batching of a remote edge.
constexpr TimeDelta kRepairTimeout = 500ms;
constexpr TimeDelta kInconclusiveStallTimeout = 2s;
// The transit time follows a sender's clock that is off by up to 2%.
constexpr int kMaxDriftDivisor = 50;
// A speaker's distance from its due time is corrected in a pause from the first of these, and in speech by
// one packet per kCorrectionInterval from the second.
constexpr TimeDelta kMaxPauseError = 25ms;
constexpr TimeDelta kMaxSpeechError = 40ms;
constexpr TimeDelta kCorrectionInterval = 500ms;
// Speech that is earlier than the first of these waits the second for a pause, and is then interrupted.
constexpr TimeDelta kMaxGradualLead = 300ms;
constexpr TimeDelta kMaxLeadDuration = 500ms;
// Sound without a pause for this long is not speech.
constexpr TimeDelta kMaxBacklogDuration = 30s;
// A speaker's transit time is kept for this long after its last packet.
constexpr TimeDelta kSpeakerLifetime = 10min;

CaptureTime RoundToPacket(CaptureTime time) { return std::chrono::round<AudioPacketCount>(time); }

// Participant IDs are random.
uint32_t HashConnection(const Frame& packet) {
  return static_cast<uint32_t>(ToInteger(packet.participant_id)) * 0x10001 + packet.position.generation;
}

}  // namespace

size_t TrackAssembler::Arrival::GetSize() const {
  return should_save ? packet->payload.size() + kMaxPacketOverhead : 0;
}

bool TrackAssembler::IsFull() const { return waiting_size_ >= kMaxSegmentSize / 2; }

void TrackAssembler::AddPacket(const std::string& identity, const FramePointer& packet, bool is_selected,
                               CaptureTime now) {
  Speaker& speaker = speakers_[{packet->participant_id, packet->position.generation}];
  if (speaker.identity.empty()) speaker.identity = identity;
  if (IsLossPacket(packet->payload)) {
    speaker.loss_time = packet->position.capture_time;
  } else if (speaker.loss_time && packet->position.capture_time > *speaker.loss_time - 2 * kRepairTimeout &&
             packet->position.capture_time < *speaker.loss_time + kAudioPacketDuration / 2) {
    return InsertLatePacket(speaker, *packet, now);
  }
  if (speaker.arrivals.size() >= kMaxArrivalCount) {
    MarkDroppedPacket(*speaker.arrivals.front().packet, speaker.arrivals.front().time);
    RemoveFirstArrival(speaker);
  }
  const CaptureTime capture_time = packet->position.capture_time;
  if (IsSpeechLevel(packet->audio_level)) {
    speaker.last_speech_time = capture_time;
    ++speech_packet_count_;
  }
  const bool is_speech =
      packet->audio_level < kSilentAudioLevel && capture_time <= speaker.last_speech_time + kSpeechHangover;
  speaker.arrivals.push_back({packet, now - packet->repair_delay, is_selected || is_speech});
  waiting_size_ += speaker.arrivals.back().GetSize();
  speaker.last_arrival_time = now;
}

void TrackAssembler::InsertLatePacket(Speaker& speaker, const Frame& packet, CaptureTime now) {
  const CaptureTime capture_time = packet.position.capture_time;
  const CaptureTime min_time = capture_time - kAudioPacketDuration / 2;
  const bool is_speech = IsSpeechLevel(packet.audio_level);
  auto next = std::ranges::find_if(speaker.arrivals, [min_time](const Arrival& arrival) {
    return arrival.packet->position.capture_time > min_time;
  });
  if (next == speaker.arrivals.end() || (speaker.time && speaker.capture_time > min_time)) {
    if (is_speech) MarkDroppedPacket(packet, now);
    return;
  }
  const TimeDelta distance = next->packet->position.capture_time - capture_time;
  const auto copy = std::make_shared<Frame>(packet);
  copy->sync_delay = next->packet->sync_delay;
  const Arrival arrival{copy, next->time - distance, next->should_save || is_speech};
  if (distance < kAudioPacketDuration / 2 && IsLossPacket(next->packet->payload)) {
    if (IsSpeechLevel(next->packet->audio_level)) --speech_packet_count_;
    waiting_size_ -= next->GetSize();
    next = speaker.arrivals.erase(next);
  }
  if (is_speech) ++speech_packet_count_;
  waiting_size_ += arrival.GetSize();
  speaker.arrivals.insert(next, arrival);
}

void TrackAssembler::MarkDroppedPacket(const Frame& packet, CaptureTime arrival_time) {
  const auto speaker = speakers_.find({packet.participant_id, packet.position.generation});
  const bool has_due_time = speaker != speakers_.end() && speaker->second.transit_time;
  MarkDroppedInterval(
      has_due_time ? std::min(arrival_time, packet.position.capture_time + *speaker->second.transit_time)
                   : arrival_time,
      arrival_time);
}

void TrackAssembler::MarkDroppedInterval(CaptureTime start_time, CaptureTime end_time) {
  drop_start_time_ = std::min(drop_start_time_, start_time);
  drop_time_ = std::max(drop_time_, end_time);
}

void TrackAssembler::ShiftTimeline(TimeDelta shift) {
  for (auto& [key, speaker] : speakers_) {
    if (speaker.transit_time) *speaker.transit_time += shift;
    for (Arrival& arrival : speaker.arrivals) arrival.time += shift;
  }
}

Segment TrackAssembler::CutSegment(CaptureTime min_time, CaptureTime now, bool is_last,
                                   std::vector<std::string>& identities) {
  std::erase_if(speakers_, [&](const auto& entry) {
    return entry.second.arrivals.empty() && now - entry.second.last_arrival_time > kSpeakerLifetime;
  });
  SpeechTracks tracks;
  size_t free_size = kMaxSegmentSize;
  CaptureTime start_time = now;
  for (auto& [key, speaker] : speakers_) {
    for (size_t count = PlaceArrivals(speaker, min_time, now, is_last, free_size, tracks); count > 0; --count)
      RemoveFirstArrival(speaker);
    for (; is_last && !speaker.arrivals.empty(); RemoveFirstArrival(speaker))
      MarkDroppedPacket(*speaker.arrivals.front().packet, speaker.arrivals.front().time);
    if (is_last) continue;
    // A speaker that has ceased to send may have a stalled uplink.
    if (speaker.time && (!speaker.arrivals.empty() || now - speaker.last_arrival_time <= kMaxAudioLateness)) {
      start_time = std::min(start_time, *speaker.time);
    } else if (!speaker.arrivals.empty()) {
      start_time = std::min(start_time, speaker.arrivals.front().packet->position.capture_time +
                                            speaker.arrivals.back().GetTransitTime());
    }
  }
  start_time = std::min(start_time, std::exchange(drop_start_time_, CaptureTime::max()));
  SpeechTracks provisional_tracks;
  bool has_new_identity = false;
  for (auto& [key, speaker] : speakers_) {
    speaker.is_listed |= tracks.contains(speaker.identity);
    if (speaker.arrivals.empty()) continue;
    Speaker copy = speaker;
    PlaceArrivals(copy, min_time, now, /*is_last=*/true, free_size, provisional_tracks);
    has_new_identity |= !speaker.is_listed && provisional_tracks.contains(speaker.identity);
  }
  for (const auto& [identity, packets] : tracks) identities.push_back(identity);
  Segment segment = EncodeTrackSegment(std::move(tracks), std::max(start_time, min_time), now,
                                       std::move(provisional_tracks));
  if (has_new_identity) segment.info.video_checksum |= kNewIdentityBit;
  segment.info.follows_dropped_frames = std::exchange(drop_time_, CaptureTime::min()) >= min_time;
  return segment;
}

size_t TrackAssembler::PlaceArrivals(Speaker& speaker, CaptureTime min_time, CaptureTime now, bool is_last,
                                     size_t& free_size, SpeechTracks& tracks) {
  // For each arrival, the `least_delayed` of it and the later ones.
  std::vector<const Arrival*> least_delayed(speaker.arrivals.size());
  TimeDelta min_transit_time = TimeDelta::max();
  for (size_t index = least_delayed.size(); index-- > 0;) {
    const Arrival& arrival = speaker.arrivals[index];
    min_transit_time = std::min(min_transit_time, arrival.GetTransitTime());
    least_delayed[index] =
        arrival.GetTransitTime() - min_transit_time < kMinBurstProgress ? &arrival : least_delayed[index + 1];
  }
  for (size_t index = 0; index < speaker.arrivals.size(); ++index) {
    const Arrival& arrival = speaker.arrivals[index];
    if (!is_last && now < arrival.time + kRepairTimeout && IsLossPacket(arrival.packet->payload))
      return index;
    if (arrival.GetSize() > free_size ||
        !UpdateTransitTime(speaker, arrival, *least_delayed[index], now, is_last))
      return index;
    free_size -= arrival.GetSize();
    const std::optional<CaptureTime> time = PlacePacket(speaker, *arrival.packet);
    // `time` is rounded.
    if (time && *time + kAudioPacketDuration / 2 >= min_time && arrival.should_save) {
      const Frame& packet = *arrival.packet;
      tracks[speaker.identity].push_back(
          {*time, packet.audio_level, packet.payload, HashConnection(packet), packet.position.capture_time});
    }
  }
  return speaker.arrivals.size();
}

void TrackAssembler::RemoveFirstArrival(Speaker& speaker) {
  if (IsSpeechLevel(speaker.arrivals.front().packet->audio_level)) --speech_packet_count_;
  waiting_size_ -= speaker.arrivals.front().GetSize();
  speaker.arrivals.pop_front();
}

bool TrackAssembler::UpdateTransitTime(Speaker& speaker, const Arrival& arrival, const Arrival& least_delayed,
                                       CaptureTime now, bool is_last) {
  if (speaker.transit_time) {
    const TimeDelta elapsed_time =
        std::max(0us, arrival.packet->position.capture_time - speaker.capture_time);
    const TimeDelta max_transit_time = *speaker.transit_time + elapsed_time / kMaxDriftDivisor;
    if (arrival.GetTransitTime() <= max_transit_time + kMaxJitter) {
      const TimeDelta transit_time = std::min(arrival.GetTransitTime(), max_transit_time);
      const TimeDelta decrease = *speaker.transit_time - transit_time;
      if (decrease <= elapsed_time / kMaxDriftDivisor)
        speaker.clock_lead = std::max(0us, speaker.clock_lead + decrease);
      speaker.transit_time = transit_time;
      return true;
    }
    if (least_delayed.GetTransitTime() <= max_transit_time + kMaxJitter) return true;
  }
  // No stall explains this lead: the speaker sends faster than real time, or its clock has stepped.
  const TimeDelta lead = arrival.GetTransitTime() - least_delayed.GetTransitTime();
  const TimeDelta burst_duration = least_delayed.time - arrival.time;
  const bool is_fast = burst_duration > kMaxBurstLead && lead > burst_duration / kMaxDriftDivisor &&
                       lead < burst_duration / kMaxClockLeadDivisor &&
                       speaker.arrivals.back().time - least_delayed.time < kMinSteadyDuration;
  if (!speaker.transit_time && (lead > kMaxBurstLead || is_fast)) {
    if (lead <= kMaxBurstLead && !is_last && now < arrival.time + kMaxClockObservation) return false;
    speaker.is_fast = is_fast;
    speaker.transit_time = arrival.GetTransitTime();
    return true;
  }
  if (!is_last &&
      now < (speaker.transit_time ? arrival.time + kMaxAudioLateness : least_delayed.time + kBurstTimeout))
    return false;
  // At the end of a ledger, recent packets more probably end a stall, and the next edge continues after them.
  if (speaker.transit_time && is_last && now < arrival.time + kInconclusiveStallTimeout &&
      least_delayed.GetTransitTime() - *speaker.transit_time <= kMaxAudioLateness)
    return true;
  speaker.transit_time = least_delayed.GetTransitTime();
  speaker.has_interruption = true;
  return true;
}

std::optional<CaptureTime> TrackAssembler::PlacePacket(Speaker& speaker, const Frame& packet) {
  const CaptureTime capture_time = packet.position.capture_time;
  const TimeDelta step = std::max<TimeDelta>(
      kAudioPacketDuration,
      std::chrono::round<AudioPacketCount>(capture_time - std::exchange(speaker.capture_time, capture_time)));
  const CaptureTime due_time = capture_time + *speaker.transit_time + packet.sync_delay;
  if (!speaker.time || abs(*speaker.transit_time - speaker.steady_transit_time) > kMaxSpeechError) {
    speaker.steady_transit_time = *speaker.transit_time;
    speaker.steady_start_time = capture_time;
  }
  // A stall holds the transit time of a fast clock for at most kMaxAudioLateness.
  if (capture_time - speaker.steady_start_time > 2 * kMaxAudioLateness) speaker.is_fast = false;
  if (!speaker.time) {
    speaker.lead_start_time = speaker.backlog_start_time = capture_time;
    speaker.has_interruption = false;
    return speaker.time = RoundToPacket(due_time);
  }

  CaptureTime time = *speaker.time + step;
  const TimeDelta error = due_time - time;
  const bool is_pause = step > kAudioPacketDuration || !IsSpeechLevel(packet.audio_level);
  if (is_pause || error >= -kMaxSpeechError) speaker.backlog_start_time = capture_time;
  if (is_pause) speaker.clock_lead = {};
  if (error <= kMaxGradualLead) speaker.lead_start_time = capture_time;
  speaker.has_interruption |= capture_time - speaker.lead_start_time > kMaxLeadDuration;
  // Speech that a delay has queued waits for a pause, since no packet of it is surplus.
  const bool may_correct = error > 0us || speaker.clock_lead >= kAudioPacketDuration ||
                           capture_time - speaker.backlog_start_time > kMaxBacklogDuration;
  if ((std::exchange(speaker.has_interruption, false) || is_pause) && abs(error) > kMaxPauseError) {
    time = RoundToPacket(due_time);
    if (IsSpeechLevel(packet.audio_level)) time = std::max(time, *speaker.time + kAudioPacketDuration);
  } else if (speaker.is_fast && error < -kMaxSpeechError &&
             capture_time - speaker.correction_time >= kMinSurplusInterval) {
    speaker.correction_time = capture_time;
    time -= kAudioPacketDuration;
  } else if (may_correct && abs(error) > kMaxSpeechError &&
             capture_time - speaker.correction_time >= kCorrectionInterval) {
    speaker.correction_time = capture_time;
    speaker.clock_lead = std::max(0us, speaker.clock_lead - kAudioPacketDuration);
    time += error > 0us ? kAudioPacketDuration : -kAudioPacketDuration;
  }
  if (time <= *speaker.time && !IsSpeechLevel(packet.audio_level)) return std::nullopt;
  return speaker.time = time;
}

}  // namespace ronde
