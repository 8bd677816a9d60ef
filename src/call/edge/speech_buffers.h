#pragma once

#include <deque>
#include <variant>

#include "base/io/timer.h"
#include "call/protocol/audio_feed_messages.h"
#include "cluster/membership/messenger.h"

namespace ronde {

// The recent speech of this node's participants, for each call with an audio feed. Readers on any node read
// it from a cursor, so a buffer keeps no state per reader, and a slow one costs it nothing.
class SpeechBuffers {
 public:
  SpeechBuffers(Scheduler& scheduler, Messenger& messenger, NodeIdentity self);

  // While the result exists, readers count the call as having participants here. `AddPacket` needs that.
  Registration OpenBuffer(const CallId& call_id);
  // Readers get no later entry that precedes `start_time`, which is on the clock of the call's home.
  void SetFeedStartTime(const CallId& call_id, WallTime start_time);
  // Keeps a packet that is not `is_selected` only as part of speech, as a recording does.
  void AddPacket(const CallId& call_id, const Participant& speaker, const Frame& packet, bool is_selected);
  void AddGap(const CallId& call_id, const FeedGap& gap);
  bool HasReader(const CallId& call_id) const;
  // False until the connected readers have a position that says that nothing more comes from this node. An
  // earlier exit would give them a gap.
  bool IsFlushed() const;

 private:
  struct Entry {
    Timestamp time;  // Unique.
    std::variant<FeedPacket, FeedGap> content;
    WallTime feed_start_time;

    size_t GetSize() const;
  };
  struct Speaker {
    FeedSpeaker names;
    Timestamp packet_time;
    Timestamp speech_time = Timestamp::min();
  };
  struct Read {
    Timestamp cursor_time;
    Timestamp arrival_time;
    TimeDelta clock_offset;  // From this node's wall clock to that of the call's home.
    Messenger::ResponseCallback<ReadSpeechRequest> responder;
  };
  struct Buffer {
    std::deque<Entry> entries;
    size_t size = 0;  // Of `entries`, in bytes.
    std::map<ParticipantId, Speaker> speakers;
    Timestamp discarded_time;  // No later entry was discarded.
    Timestamp read_time = Timestamp::min();
    WallTime feed_start_time;
    int writer_count = 0;
    std::vector<Read> waiting_reads;
  };

  Buffer& GetBuffer(const CallId& call_id);
  // Returns about the present, and a later time with each call.
  Timestamp TakeTime();
  WallTime ConvertToWallTime(Timestamp time) const;
  void AppendEntry(Buffer& buffer, Entry entry);
  void DiscardOldEntries(Buffer& buffer) const;
  void HandleRead(const ReadSpeechRequest& request, Messenger::ResponseCallback<ReadSpeechRequest> responder);
  // Answers the reads that have something to get, or have waited long enough.
  void AnswerReads(Buffer& buffer);
  SpeechPage CreatePage(const Buffer& buffer, Timestamp cursor_time, TimeDelta clock_offset);
  void RunMaintenance();

  Scheduler& scheduler_;
  const NodeIdentity self_;
  std::map<CallId, Buffer> buffers_;
  Timestamp last_time_;
  Timestamp close_time_ = Timestamp::min();  // Of the last result of `OpenBuffer`.
  Timer maintenance_timer_;
  Registration read_handler_;
};

// Passes one call's speech on one edge to `SpeechBuffers`, while the call's state has an audio feed.
class SpeechTap {
 public:
  // `buffers` may be null.
  SpeechTap(const Scheduler& scheduler, SpeechBuffers* buffers, CallId call_id)
      : scheduler_(scheduler), buffers_(buffers), call_id_(std::move(call_id)) {}

  // The edge must send its participants the notice of `feed` before their next packet.
  void SetFeed(const std::optional<AudioFeedState>& feed);
  // Takes every packet that has passed the mute check.
  void WritePacket(const Participant& speaker, const Frame& packet, bool is_selected);
  void MarkDroppedPacket();

 private:
  // Returns false, and remembers the time, for a packet that precedes the notice of the feed.
  bool AdmitPacket();
  void AddDropGap();

  const Scheduler& scheduler_;
  SpeechBuffers* const buffers_;
  const CallId call_id_;
  std::optional<WallTime> start_time_;  // Set while the call has a feed.
  Registration buffer_registration_;
  // Of the first and the last packet that preceded that notice.
  std::optional<std::pair<Timestamp, Timestamp>> skipped_times_;
  Timestamp gap_end_time_ = Timestamp::min();
};

}  // namespace ronde
