#include "pipeline/encoding/stalled_audio_store.h"

#include "pipeline/audio/jitter_buffer.h"
#include "pipeline/encoding/ownership_record.h"

namespace ronde {
namespace {

// Of one stream: 15 s of three speakers at 64 kbps. Newer packets are dropped.
constexpr size_t kMaxStreamBytes = 1 << 20;
// After the last message of a writer. It bounds the failover that the packets outlast.
constexpr TimeDelta kStreamLifetime = 10min;
constexpr TimeDelta kExpiryInterval = 500ms;
// A stream is offered once it has had no packet and no report for this long, which exceeds a writer's report
// interval.
constexpr TimeDelta kOfferDelay = 700ms;

struct Entry {
  Timestamp arrival_time;
  FramePointer packet;

  // Includes the offset of the sender's clock.
  TimeDelta GetTransitTime() const {
    return arrival_time.time_since_epoch() - packet->position.capture_time.time_since_epoch();
  }
  size_t CountBytes() const { return sizeof(Frame) + packet->payload.size(); }
};

// The packets of one speaker and generation.
struct Track {
  std::vector<Entry> entries;
  std::optional<Entry> last_reported_entry;
  // The first entries, which the last report left in the writer's mixer.
  size_t backlog_count = 0;
};

// Appends the packets from the first one that a later packet shows to be stalled, to the least delayed one
// after it. A lasting step of the transit time, as from a paused RTP clock, is no stall. A backlog
// counts as stalled.
void AppendStalledPackets(const Track& track, Timestamp now, std::vector<StalledPacket>& packets) {
  const std::vector<Entry>& entries = track.entries;
  std::span<const Entry> burst;
  for (size_t index = entries.size(), fastest_index = index - 1; index-- > 0;) {
    const TimeDelta lateness = entries[index].GetTransitTime() - entries[fastest_index].GetTransitTime();
    if (lateness <= 0us) fastest_index = index;
    if (lateness > JitterBuffer::kMaxLateness) burst = {&entries[index], fastest_index - index + 1};
  }
  if (const size_t count = track.backlog_count; count > 0)
    burst = {entries.data(),
             burst.empty() ? count : std::max<size_t>(count, &burst.back() + 1 - entries.data())};
  if (burst.empty()) return;
  const Entry fastest = std::ranges::min(burst, {}, &Entry::GetTransitTime);
  const Entry previous =
      burst.data() == entries.data() ? track.last_reported_entry.value_or(fastest) : *std::prev(burst.data());
  const TimeDelta transit_time = std::min(previous.GetTransitTime(), fastest.GetTransitTime());
  for (const Entry& entry : burst)
    packets.push_back({now - entry.arrival_time + entry.GetTransitTime() - transit_time, *entry.packet});
}

}  // namespace

struct StalledAudioStore::Stream {
  // Returns false if the stream is full.
  bool AddEntry(const Entry& entry) {
    if (byte_count + entry.CountBytes() > kMaxStreamBytes) return false;
    byte_count += entry.CountBytes();
    tracks[{entry.packet->participant_id, entry.packet->position.generation}].entries.push_back(entry);
    return true;
  }

  // Also erases the packets that arrived before `min_time`, which have not reached the writer.
  void EraseReportedPackets(const AudioPositions& positions, Timestamp min_time) {
    for (auto& [key, track] : tracks) {
      const auto position = positions.find(key.first);
      auto entry = track.entries.begin();
      for (; entry != track.entries.end() &&
             (entry->arrival_time < min_time ||
              (position != positions.end() && entry->packet->position <= position->second.position));
           ++entry) {
        byte_count -= entry->CountBytes();
        track.last_reported_entry = *entry;
      }
      track.entries.erase(track.entries.begin(), entry);
      track.backlog_count =
          position != positions.end() && position->second.has_backlog ? track.entries.size() : 0;
    }
    std::erase_if(tracks, [&](const auto& track) {
      return track.second.entries.empty() && track.second.last_reported_entry->arrival_time < min_time;
    });
  }

  bool NeedsOffer(Timestamp now) const {
    if (now - refresh_time < kOfferDelay || !subscription || ownership_key.empty()) return false;
    std::vector<StalledPacket> packets;
    for (const auto& [key, track] : tracks) {
      if (!track.entries.empty() && now - track.entries.back().arrival_time < kOfferDelay) return false;
      AppendStalledPackets(track, now, packets);
    }
    return !packets.empty();
  }

  std::string recording_id;
  StreamLocation location;
  std::string ownership_key;
  // Of the latest writer that has reported.
  Epoch writer_epoch{};
  Timestamp refresh_time;
  std::map<std::pair<ParticipantId, uint32_t>, Track> tracks;
  size_t byte_count = 0;
  std::unique_ptr<Subscription> subscription;
};

StalledAudioStore::StalledAudioStore(const RenditionEnvironment& environment, Messenger& messenger,
                                     MetadataStore& metadata_store)
    : environment_(environment),
      messenger_(messenger),
      metadata_store_(metadata_store),
      expiry_timer_(environment.scheduler, [this] { ExpireStreams(); }),
      report_handler_(messenger.RegisterHandler<RecordedAudioMessage>(
          [this](const NodeIdentity& sender, const RecordedAudioMessage& message) {
            if (environment_.membership.IsRevoked(sender)) return;
            Stream& stream = RefreshStream(message.location, message.recording_id);
            stream.writer_epoch = std::max(stream.writer_epoch, message.writer_epoch);
            stream.EraseReportedPackets(message.positions, stream.refresh_time - kAudioCollectionDuration);
          })),
      read_handler_(messenger.RegisterRequestHandler<ReadStalledAudioRequest>(
          [this](const NodeIdentity&, const ReadStalledAudioRequest& request, const auto& responder) {
            Stream& stream = RefreshStream(request.location, request.recording_id);
            stream.ownership_key = request.ownership_key;
            std::vector<StalledPacket> packets;
            if (request.writer_epoch > stream.writer_epoch) {
              for (const auto& [key, track] : stream.tracks)
                AppendStalledPackets(track, stream.refresh_time, packets);
            }
            responder(std::move(packets));
          })) {}

StalledAudioStore::~StalledAudioStore() = default;

StalledAudioStore::Stream& StalledAudioStore::RefreshStream(const StreamLocation& location,
                                                            const std::string& recording_id) {
  if (streams_.empty()) expiry_timer_.StartPeriodic(kExpiryInterval);
  std::unique_ptr<Stream>& stream = streams_[location.stream_id];
  if (!stream || stream->recording_id != recording_id)
    stream = std::make_unique<Stream>(Stream{.recording_id = recording_id});
  stream->refresh_time = environment_.scheduler.GetNow();
  stream->location = location;
  if (stream->subscription) return *stream;
  stream->subscription =
      environment_.router.Subscribe(location, {[this, &stream = *stream](const FramePointer& packet) {
                                      if (!stream.AddEntry({environment_.scheduler.GetNow(), packet}))
                                        environment_.counters.Increment("recording_stalled_audio_overflows");
                                    }});
  return *stream;
}

void StalledAudioStore::ExpireStreams() {
  const Timestamp now = environment_.scheduler.GetNow();
  for (const auto& [stream_id, stream] : streams_) {
    if (now - stream->refresh_time > kAudioCollectionDuration) stream->subscription.reset();
    if (stream->NeedsOffer(now)) OfferPackets(*stream);
  }
  std::erase_if(streams_,
                [&](const auto& entry) { return now - entry.second->refresh_time > kStreamLifetime; });
  if (streams_.empty()) expiry_timer_.Stop();
}

void StalledAudioStore::OfferPackets(const Stream& stream) {
  metadata_store_.ExecuteTransaction(
      {.reads = {{.key = stream.ownership_key}}},
      guard_.Bind([this, offer = OfferStalledAudioMessage{stream.location, stream.recording_id},
                   writer_epoch = stream.writer_epoch](const Result<MetadataResponse>& response) {
        if (!response) return;
        for (const MetadataEntry& entry : response->reads.at(0)) {
          const Result<Ownership> ownership = DecodeOwnership(entry);
          if (ownership && ownership->epoch > writer_epoch) messenger_.Send(ownership->owner.id, offer);
        }
      }));
}

}  // namespace ronde
