#pragma once

#include <deque>
#include <optional>

#include "recording/model/track_segment.h"

namespace ronde {

// Places the packets of one edge's speakers on a recording's timeline, and cuts them into track segments
// (docs/develop/audio.md). A packet's transit time is its arrival time, without its `repair_delay`, minus its
// capture time, and so includes the offset of the sender's clock. A packet is placed at its capture time plus
// the speaker's least recent transit time and its `sync_delay`. All `now` arguments are on the recording's
// timeline.
class TrackAssembler {
 public:
  // Takes every packet of a speaker in order, except that a lost one may follow its loss packet. One that is
  // not `is_selected` is saved only as part of speech.
  void AddPacket(const std::string& identity, const FramePointer& packet, bool is_selected, CaptureTime now);
  // The next segment reports the loss, and starts no later than `packet` would have played.
  void MarkDroppedPacket(const Frame& packet, CaptureTime arrival_time);
  // Likewise for packets that arrived in this interval.
  void MarkDroppedInterval(CaptureTime start_time, CaptureTime end_time);
  // Later `now` arguments are greater by `shift`. Each speaker follows in a pause, so no speech is dropped.
  void ShiftTimeline(TimeDelta shift);
  // True if a packet at the speech level is waiting.
  bool HasSpeech() const { return speech_packet_count_ > 0; }
  // True if the waiting packets should be cut now, since they will soon exceed the size of a segment.
  bool IsFull() const;
  // Returns the packets whose time is known, except those before `min_time`. With `is_last`, those are all.
  // Appends their identities to `identities`. The other packets become the segment's provisional ones. Those
  // beyond its size limit wait for the next segment, or are marked as dropped in the last one.
  Segment CutSegment(CaptureTime min_time, CaptureTime now, bool is_last,
                     std::vector<std::string>& identities);

 private:
  struct Arrival {
    FramePointer packet;
    CaptureTime time;
    bool should_save = false;

    TimeDelta GetTransitTime() const { return time - packet->position.capture_time; }
    // An upper bound of its size in a segment.
    size_t GetSize() const;
  };
  struct Speaker {
    std::string identity;
    std::deque<Arrival> arrivals;  // Not placed yet.
    CaptureTime last_arrival_time;
    std::optional<CaptureTime> loss_time;               // The capture time of the latest loss packet.
    CaptureTime last_speech_time = CaptureTime::min();  // A capture time.
    // Of a packet that is on time.
    std::optional<TimeDelta> transit_time;
    bool has_interruption = false;  // `transit_time` has stepped since the last packet.
    // Of the last packet that was placed.
    CaptureTime capture_time;
    std::optional<CaptureTime> time;
    CaptureTime correction_time;
    CaptureTime backlog_start_time;
    CaptureTime lead_start_time;  // Since then, the speech is too early for gradual correction.
    // What a fast clock has gained since the last pause.
    TimeDelta clock_lead{};
    // The sender is steadily faster than real time, so its lead cannot wait for a pause.
    bool is_fast = false;
    // `transit_time` has been near `steady_transit_time` since the capture time `steady_start_time`.
    TimeDelta steady_transit_time{};
    CaptureTime steady_start_time;
    bool is_listed = false;  // A segment has had its identity, apart from provisional packets.
  };

  // `least_delayed` is the first of `arrival` and the later ones that has about their least transit time.
  // Returns false if later packets must decide the time of `arrival`.
  static bool UpdateTransitTime(Speaker& speaker, const Arrival& arrival, const Arrival& least_delayed,
                                CaptureTime now, bool is_last);
  // To reduce the speaker's delay, it returns nothing for a packet of a pause, and its predecessor's time for
  // one of speech.
  static std::optional<CaptureTime> PlacePacket(Speaker& speaker, const Frame& packet);
  // Returns how many of the first arrivals it has placed. They remain in `speaker`, and use up `free_size`.
  static size_t PlaceArrivals(Speaker& speaker, CaptureTime min_time, CaptureTime now, bool is_last,
                              size_t& free_size, SpeechTracks& tracks);
  // Inserts a packet that had been lost among the arrivals, and removes its loss packet.
  void InsertLatePacket(Speaker& speaker, const Frame& packet, CaptureTime now);
  void RemoveFirstArrival(Speaker& speaker);

  // By participant and generation, each of which has its own capture timeline.
  std::map<std::pair<ParticipantId, uint32_t>, Speaker> speakers_;
  size_t speech_packet_count_ = 0;
  size_t waiting_size_ = 0;  // Of all arrivals.
  // The arrival time of the last packet that was dropped since the last segment.
  CaptureTime drop_time_ = CaptureTime::min();
  // When the earliest of those packets was due.
  CaptureTime drop_start_time_ = CaptureTime::max();
};

}  // namespace ronde
