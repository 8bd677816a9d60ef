#include "call/edge/speech_buffers.h"

#include <fmt/format.h>

#include "media/model/audio_packet.h"

namespace ronde {
namespace {

constexpr TimeDelta kMaintenanceInterval = 250ms;
// About 30 speakers for the whole retention. Beyond it, packets expire earlier.
constexpr size_t kMaxBufferSize = 4 << 20;
// Bounds the work and the memory of one read: 260 kB of PCM in base64.
constexpr size_t kMaxPagePacketCount = 100;
// The soft end of a word is below the speech level.
constexpr TimeDelta kSpeechHangover = 300ms;
// A reader whose cursor has expired also skips this much, which would expire before its next read arrives.
constexpr TimeDelta kExpirySkip = 1s;
// A waiting read, a round trip between regions, and the heartbeat that gives the reader its position.
constexpr TimeDelta kFlushDuration = kMaxSpeechReadWait + 1500ms;
// One gap stands for the packets that are dropped in this time.
constexpr TimeDelta kDropGapDuration = 1s;

}  // namespace

size_t SpeechBuffers::Entry::GetSize() const {
  const FeedPacket* packet = std::get_if<FeedPacket>(&content);
  return sizeof(Entry) + (packet != nullptr ? packet->payload.size() : 0);
}

SpeechBuffers::SpeechBuffers(Scheduler& scheduler, Messenger& messenger, NodeIdentity self)
    : scheduler_(scheduler),
      self_(self),
      maintenance_timer_(scheduler, [this] { RunMaintenance(); }),
      read_handler_(messenger.RegisterRequestHandler<ReadSpeechRequest>(
          [this](const MessageSender&, const ReadSpeechRequest& request, auto responder) {
            HandleRead(request, std::move(responder));
          })) {}

SpeechBuffers::Buffer& SpeechBuffers::GetBuffer(const CallId& call_id) {
  const auto [entry, is_new] = buffers_.try_emplace(call_id);
  // An earlier buffer of the call was removed only after its last entry had expired.
  if (is_new) entry->second.discarded_time = scheduler_.GetNow() - kAudioFeedRetention;
  if (!maintenance_timer_.IsRunning()) maintenance_timer_.StartPeriodic(kMaintenanceInterval);
  return entry->second;
}

Timestamp SpeechBuffers::TakeTime() { return last_time_ = std::max(last_time_ + 1us, scheduler_.GetNow()); }

WallTime SpeechBuffers::ConvertToWallTime(Timestamp time) const {
  return scheduler_.GetWallTime() + (time - scheduler_.GetNow());
}

Registration SpeechBuffers::OpenBuffer(const CallId& call_id) {
  Buffer& buffer = GetBuffer(call_id);
  ++buffer.writer_count;
  return Registration([this, &buffer] {
    --buffer.writer_count;
    close_time_ = scheduler_.GetNow();
  });
}

void SpeechBuffers::SetFeedStartTime(const CallId& call_id, WallTime start_time) {
  buffers_.at(call_id).feed_start_time = start_time;
}

void SpeechBuffers::AddPacket(const CallId& call_id, const Participant& speaker, const Frame& packet,
                              bool is_selected) {
  Buffer& buffer = buffers_.at(call_id);
  const Timestamp time = TakeTime();
  const auto [entry, is_new] = buffer.speakers.try_emplace(speaker.id);
  Speaker& state = entry->second;
  if (is_new) state.names = {speaker.identity, speaker.name};
  state.packet_time = time;
  if (IsSpeechLevel(packet.audio_level)) state.speech_time = time;
  if (!is_selected && state.speech_time < time - kSpeechHangover) return;
  AppendEntry(buffer, {time, FeedPacket{speaker.id, packet.position, packet.audio_level, packet.payload}});
}

void SpeechBuffers::AddGap(const CallId& call_id, const FeedGap& gap) {
  Buffer& buffer = buffers_.at(call_id);
  FeedGap widened_gap = gap;
  // A node that was paused drops packets that arrived at any time since its last entry.
  if (!buffer.entries.empty())
    widened_gap.start_time = std::min(gap.start_time, ConvertToWallTime(buffer.entries.back().time));
  AppendEntry(buffer, {TakeTime(), widened_gap});
}

bool SpeechBuffers::HasReader(const CallId& call_id) const {
  const auto buffer = buffers_.find(call_id);
  return buffer != buffers_.end() && buffer->second.read_time > scheduler_.GetNow() - 2 * kMaxSpeechReadWait;
}

bool SpeechBuffers::IsFlushed() const {
  return close_time_ < scheduler_.GetNow() - kFlushDuration &&
         std::ranges::all_of(buffers_, [](const auto& entry) { return entry.second.writer_count == 0; });
}

void SpeechBuffers::AppendEntry(Buffer& buffer, Entry entry) {
  entry.feed_start_time = buffer.feed_start_time;
  buffer.size += entry.GetSize();
  buffer.entries.push_back(std::move(entry));
  AnswerReads(buffer);
}

void SpeechBuffers::DiscardOldEntries(Buffer& buffer) const {
  const Timestamp min_time = scheduler_.GetNow() - kAudioFeedRetention;
  for (; !buffer.entries.empty() && (buffer.entries.front().time < min_time || buffer.size > kMaxBufferSize);
       buffer.entries.pop_front()) {
    buffer.discarded_time = buffer.entries.front().time;
    buffer.size -= buffer.entries.front().GetSize();
  }
}

void SpeechBuffers::HandleRead(const ReadSpeechRequest& request,
                               Messenger::ResponseCallback<ReadSpeechRequest> responder) {
  if (request.edge_node != self_) {
    return responder(Error{ErrorCode::kStaleEpoch,
                           fmt::format("incarnation={} of node_id={} has ended",
                                       ToInteger(request.edge_node.incarnation), ToInteger(self_.id))});
  }
  Buffer& buffer = GetBuffer(request.call_id);
  const Timestamp now = buffer.read_time = scheduler_.GetNow();
  const SpeechCursor& cursor = request.cursor;
  const WallTime home_time = scheduler_.GetWallTime() + request.clock_offset;
  // A first cursor includes a packet that arrived exactly at its time.
  buffer.waiting_reads.push_back({cursor.edge_time.value_or(now + (cursor.time - home_time) - 1us), now,
                                  request.clock_offset, std::move(responder)});
  AnswerReads(buffer);
}

void SpeechBuffers::AnswerReads(Buffer& buffer) {
  DiscardOldEntries(buffer);
  const Timestamp last_time = buffer.entries.empty() ? buffer.discarded_time : buffer.entries.back().time;
  std::erase_if(buffer.waiting_reads, [&](const Read& read) {
    const Timestamp deadline = read.arrival_time + kMaxSpeechReadWait - kMaintenanceInterval;
    if (last_time <= read.cursor_time && scheduler_.GetNow() < deadline) return false;
    SpeechPage page = CreatePage(buffer, read.cursor_time, read.clock_offset);
    page.edge_times = {ConvertToWallTime(read.arrival_time), scheduler_.GetWallTime()};
    read.responder(std::move(page));
    return true;
  });
}

SpeechPage SpeechBuffers::CreatePage(const Buffer& buffer, Timestamp cursor_time, TimeDelta clock_offset) {
  const auto convert_time = [&](Timestamp time) { return ConvertToWallTime(time) + clock_offset; };
  SpeechPage page{.is_buffer_empty = buffer.entries.empty()};
  auto entry = std::ranges::upper_bound(buffer.entries, cursor_time, {}, &Entry::time);
  if (cursor_time < buffer.discarded_time) {
    const WallTime start_time = convert_time(cursor_time);
    cursor_time = std::min(buffer.discarded_time + kExpirySkip, TakeTime());
    page.gap = {FeedGapReason::kExpired, start_time, convert_time(cursor_time)};
  }
  for (; !page.gap && entry != buffer.entries.end() && page.packets.size() < kMaxPagePacketCount; ++entry) {
    if (const FeedGap* gap = std::get_if<FeedGap>(&entry->content)) {
      if (!page.packets.empty()) break;
      if (gap->end_time + clock_offset >= entry->feed_start_time) {
        page.gap = {gap->reason, std::max(gap->start_time + clock_offset, entry->feed_start_time),
                    gap->end_time + clock_offset};
      }
    } else if (convert_time(entry->time) >= entry->feed_start_time) {
      const auto& packet = std::get<FeedPacket>(entry->content);
      page.packets.push_back(packet);
      page.speakers.try_emplace(packet.participant_id, buffer.speakers.at(packet.participant_id).names);
    }
    cursor_time = entry->time;
  }
  page.has_more = page.gap || entry != buffer.entries.end();
  if (!page.has_more) cursor_time = std::max(cursor_time, TakeTime());
  page.cursor = {convert_time(cursor_time), cursor_time, !page.has_more && buffer.writer_count == 0};
  // A first cursor that is still in the future follows a better estimate of `clock_offset`.
  if (cursor_time > last_time_) page.cursor.edge_time.reset();
  return page;
}

void SpeechBuffers::RunMaintenance() {
  const Timestamp min_time = scheduler_.GetNow() - kAudioFeedRetention;
  for (auto& [call_id, buffer] : buffers_) {
    AnswerReads(buffer);
    std::erase_if(buffer.speakers, [&](const auto& entry) { return entry.second.packet_time < min_time; });
  }
  std::erase_if(buffers_, [&](const auto& entry) {
    const Buffer& buffer = entry.second;
    return buffer.writer_count == 0 && buffer.entries.empty() && buffer.waiting_reads.empty() &&
           buffer.read_time < min_time && buffer.discarded_time < min_time;
  });
  if (buffers_.empty()) maintenance_timer_.Stop();
}

void SpeechTap::SetFeed(const std::optional<AudioFeedState>& feed) {
  if (!feed || buffers_ == nullptr) {
    start_time_.reset();
    buffer_registration_ = {};
    return;
  }
  if (!std::exchange(start_time_, feed->start_time)) buffer_registration_ = buffers_->OpenBuffer(call_id_);
  buffers_->SetFeedStartTime(call_id_, feed->start_time);
  if (!skipped_times_) return;
  const auto [first_time, last_time] = *std::exchange(skipped_times_, std::nullopt);
  const auto convert_time = [this](Timestamp time) {
    return scheduler_.GetWallTime() + (time - scheduler_.GetNow());
  };
  // This edge may have learnt of the feed after its start.
  buffers_->AddGap(call_id_,
                   {FeedGapReason::kNotCaptured, convert_time(first_time), convert_time(last_time)});
}

bool SpeechTap::AdmitPacket() {
  if (start_time_) return true;
  const Timestamp now = scheduler_.GetNow();
  skipped_times_ = {skipped_times_ ? skipped_times_->first : now, now};
  // The call's state may never arrive.
  if (buffers_ != nullptr && buffers_->HasReader(call_id_)) AddDropGap();
  return false;
}

void SpeechTap::WritePacket(const Participant& speaker, const Frame& packet, bool is_selected) {
  if (AdmitPacket()) buffers_->AddPacket(call_id_, speaker, packet, is_selected);
}

void SpeechTap::MarkDroppedPacket() {
  if (AdmitPacket()) AddDropGap();
}

void SpeechTap::AddDropGap() {
  if (scheduler_.GetNow() < gap_end_time_) return;
  const WallTime now = scheduler_.GetWallTime();
  // The first reader's cursor skips a gap that was added before the feed's start.
  const TimeDelta duration =
      start_time_ > now ? std::min(*start_time_ - now, kDropGapDuration) : kDropGapDuration;
  gap_end_time_ = scheduler_.GetNow() + duration;
  buffers_->AddGap(call_id_, {FeedGapReason::kNotCaptured, now, now + kDropGapDuration});
}

}  // namespace ronde
