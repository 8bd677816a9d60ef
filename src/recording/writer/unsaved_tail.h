#pragma once

// A writer streams the frames that it has not saved yet into the memory of one replica, from where its
// successor saves them. Nothing depends on that copy: without it, the gap is longer.

#include <map>

#include "recording/catalog/recording_context.h"
#include "recording/model/segment_assembler.h"

namespace ronde {

// Segments that are still unsaved this long after their writer's last frame become a gap. It exceeds the
// duration of a full buffer.
inline constexpr TimeDelta kFlushTimeout = 100s;

struct LateAudioPacket {
  // It is saved with the segment that has the video of this time.
  CaptureTime video_time;
  CaptureTime time;
  Frame packet;

  auto GetSortKey() const { return std::tuple(video_time, packet.participant_id, packet.position, time); }
  RONDE_SERIALIZE(video_time, time, packet)
};

// Each list is in the order of time.
struct TailFrames {
  std::vector<Frame> video;
  std::vector<std::pair<CaptureTime, Frame>> audio;
  std::vector<LateAudioPacket> late_audio;

  // Erases what a segment that ends at `end_time`, or an earlier one, contains.
  void EraseSavedFrames(CaptureTime end_time);
  RONDE_SERIALIZE(video, audio, late_audio)
};

// The writer's side.
class TailSender {
 public:
  explicit TailSender(RecordingContext& context) : context_(context) {}

  void AddFrame(const Frame& frame);
  void AddAudio(CaptureTime time, const Frame& packet);
  void AddLateAudio(CaptureTime time, const Frame& packet);
  void MarkSaved(const SegmentInfo& segment);
  bool IsSendDue() const;
  void SendFrames(const LedgerId& ledger_id, std::vector<NodeIdentity> write_set);

 private:
  void ResendPage(const LedgerId& ledger_id);

  RecordingContext& context_;
  TailFrames frames_;
  // Until they are saved, for the next holder.
  TailFrames sent_frames_;
  // The holder lacks `sent_frames_` from this time on.
  std::optional<CaptureTime> resend_time_;
  CaptureTime saved_end_time_;
  CaptureTime last_frame_time_;
  // The node that received the last frames.
  NodeIdentity holder_;
};

// A replica's side.
class TailStore {
 public:
  explicit TailStore(RecordingContext& context);

 private:
  struct Tail {
    TailFrames frames;
    Timestamp update_time;
  };

  void AddFrames(const LedgerId& ledger_id, CaptureTime saved_end_time, TailFrames frames);

  RecordingContext& context_;
  std::map<LedgerId, Tail> tails_;
  Timer expiry_timer_;
  Registration store_handler_;
  Registration read_handler_;
};

// Returns true if a node answers that it has frames of the failed ledger `number` of `recording`.
Task<bool> HasUnsavedTail(RecordingContext& context, StoredRecording recording, uint32_t number);

// Closes the failed ledger `last_number` of `recording`, and returns the segments that follow its last one,
// up to the opening of the next ledger. If it saved no frame of its own, the tails of the failed ledgers
// before it precede those. Omits the tails whose recovery takes too long.
Task<std::vector<Segment>> RecoverUnsavedTails(RecordingContext& context, StoredRecording recording,
                                               uint32_t last_number);

}  // namespace ronde
