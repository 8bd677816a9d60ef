#include "gateway/audio_feed/feed_reader.h"

#include <fmt/format.h>

#include "base/failover_budget.h"
#include "call/protocol/controller_link.h"

namespace ronde {
namespace {

// A packet waits for half of this on average. Each read costs two messages between nodes and one to the
// reader.
constexpr TimeDelta kReadInterval = 100ms;
// Each message has a cursor for every edge, so a call with over 40 edges is read less often.
constexpr TimeDelta kReadIntervalPerEdge = 2500us;
constexpr TimeDelta kReadTimeout = kMaxSpeechReadWait + 2s;
// Reading pauses while this much waits for the reader.
constexpr size_t kMaxQueuedSize = 256 << 10;
// Covers the difference of two nodes' clocks, and the time for which a former home may have answered.
constexpr TimeDelta kListingMargin = 5s;
// Outlasts the failover of a controller, and ends before the feed would.
constexpr TimeDelta kControllerTimeout = 8s;
// The participants of a call without a controller are not known.
constexpr TimeDelta kMaxStatusAge = 2s;
// Keeps the jitter of responses from causing new estimates, each of which repeats a read.
constexpr TimeDelta kMaxClockOffsetExcess = 50ms;

static_assert(kControllerTimeout < kAudioFeedRetention);

}  // namespace

FeedReader::FeedReader(const FeedContext& context, CallId call_id, FeedStart start,
                       std::optional<FeedPosition> position, WebSocket& web_socket)
    : context_(context),
      call_id_(std::move(call_id)),
      start_(std::move(start)),
      web_socket_(web_socket),
      position_(std::move(position)),
      renewer_(context, call_id_, std::bind_front(&FeedReader::HandleStatus, this)),
      read_timer_(context.scheduler, [this] { ReadEdges(); }) {
  if (!position_) return;
  SendStarted();
  // A position from the future shows that the home's clock is ahead. The first status measures by how much.
  const bool needs_status = context.remote_cells != nullptr && position_->listing_time > GetFeedTime();
  read_timer_.StartAfter(needs_status ? kMaxStatusAge : 0us);
}

Status FeedReader::CheckProgress() const {
  const Timestamp now = context_.scheduler.GetNow();
  if (Status status = CheckRecentLease(context_.membership, now); !status) return status;
  if (now - renewer_.GetSuccessTime() < kControllerTimeout) return kOk;
  return Error{ErrorCode::kUnavailable,
               fmt::format("the controller of call_id={} has not answered for {} ms: {}", call_id_,
                           ToMilliseconds(kControllerTimeout), renewer_.GetLastFailure())};
}

void FeedReader::SendStarted() {
  web_socket_.SendMessage(FormatFeedStarted(call_id_, start_, position_->start_time, FormatPosition()));
}

void FeedReader::SendHeartbeat() {
  if (!position_ || IsBackedUp()) return;
  const bool is_known = status_ && context_.scheduler.GetNow() - renewer_.GetSuccessTime() < kMaxStatusAge;
  web_socket_.SendMessage(FormatFeedHeartbeat(
      is_known ? std::optional(status_->participant_count) : std::nullopt, FormatPosition()));
}

std::optional<FeedGap> FeedReader::FindListingGap(const AudioFeedStatus& status) const {
  const WallTime listing_time = position_->listing_time;
  FeedGap gap{FeedGapReason::kExpired, listing_time, status.time - kAudioFeedRetention};
  if (status.feed ? status.feed->start_time != position_->feed_start_time
                  : position_->feed_start_time.has_value()) {
    gap = {FeedGapReason::kFeedRestarted, listing_time - kListingMargin,
           std::max(gap.end_time, status.feed ? status.feed->start_time : status.time)};
  }
  gap.start_time = std::max(gap.start_time, position_->start_time);
  return gap.start_time < gap.end_time ? std::optional(gap) : std::nullopt;
}

void FeedReader::HandleStatus(const AudioFeedStatus& status) {
  const std::optional<WallTime> feed_start_time =
      status.feed ? std::optional(status.feed->start_time) : std::nullopt;
  if (!position_) {
    position_ = {std::max(status.time, feed_start_time.value_or(status.time)), status.time, feed_start_time};
    SendStarted();
  }
  const std::optional<FeedGap> gap = FindListingGap(status);
  // A later status has a gap that includes this one.
  if (gap && IsBackedUp()) return;
  // A cursor is removed only when its edge has no packet left that was sent, so this repeats none.
  const SpeechCursor first_cursor{std::max(position_->start_time, position_->listing_time - kListingMargin)};
  if (status.feed) {
    for (const auto& [node, departure_time] : status.feed->departure_times)
      position_->cursors.try_emplace(node, first_cursor);
  }
  position_->listing_time = status.time;
  position_->feed_start_time = feed_start_time;
  status_ = status;
  if (gap) SendGap(*gap, std::nullopt);
  read_timer_.StartNoLaterThan(context_.scheduler.GetNow());
}

WallTime FeedReader::GetFeedTime() const {
  return context_.scheduler.GetWallTime() + renewer_.GetHomeClockLead();
}

bool FeedReader::IsListed(NodeIdentity node) const {
  return !status_ || (status_->feed && status_->feed->departure_times.contains(node));
}

bool FeedReader::IsBackedUp() const {
  return web_socket_.GetQueuedSize() + formatting_size_ > kMaxQueuedSize;
}

std::string FeedReader::FormatPosition() const {
  return FormatFeedPosition(*position_, call_id_, context_.position_key);
}

void FeedReader::ReadEdges() {
  if (IsBackedUp()) return read_timer_.StartAfter(kReadInterval);
  for (auto entry = position_->cursors.begin(); entry != position_->cursors.end();) {
    if (UpdateEdge(entry->first, entry->second)) {
      ++entry;
    } else {
      edges_.erase(entry->first);
      entry = position_->cursors.erase(entry);
    }
  }
}

bool FeedReader::UpdateEdge(NodeIdentity node, std::optional<SpeechCursor>& cursor) {
  if (!cursor) return IsListed(node);
  Edge& edge = edges_[node];
  if (edge.is_busy) return true;
  if (edge.has_restarted || context_.membership.IsRevoked(node)) {
    if (status_) CloseFailedEdge(node, cursor);
    return true;
  }
  const Timestamp now = context_.scheduler.GetNow();
  if (edge.first_failure_time && now - *edge.first_failure_time > kAudioFeedRetention) {
    edge.first_failure_time = now;
    SendGap({FeedGapReason::kNodeUnreachable, cursor->time, GetFeedTime()}, node.id);
    if (!IsListed(node)) return false;
  }
  if (now < edge.next_read_time) {
    read_timer_.StartNoLaterThan(edge.next_read_time);
    return true;
  }
  edge.is_busy = true;
  edge.next_read_time = now + std::max(kReadInterval, kReadIntervalPerEdge * std::ssize(position_->cursors));
  edge.request_time = now;
  context_.messenger.Call(node.id, ReadSpeechRequest{call_id_, node, *cursor, edge.clock_offset},
                          kReadTimeout + 2 * context_.membership.GetRoundTrip(node.id),
                          guard_.Bind(std::bind_front(&FeedReader::HandlePage, this, node)));
  return true;
}

void FeedReader::CloseFailedEdge(NodeIdentity node, std::optional<SpeechCursor>& cursor) {
  const SpeechCursor last = *std::exchange(cursor, std::nullopt);
  const std::optional<WallTime> departure_time =
      IsListed(node) ? status_->feed->departure_times.at(node) : std::nullopt;
  // It has drained, or has failed without participants.
  if (last.is_idle && departure_time && *departure_time < last.time) return;
  const WallTime now = GetFeedTime();
  // Its participants send nothing until they have resumed.
  const WallTime end_time = std::max(last.time, departure_time.value_or(now)) + kFailoverDeadline;
  SendGap({FeedGapReason::kNodeFailed, last.time, end_time}, node.id);
}

// The request was sent before it arrived, and answered before now. The upper bound errs towards more speech.
bool FeedReader::UpdateClockOffset(NodeIdentity node, const SpeechPage& page) {
  Edge& edge = edges_.at(node);
  const bool has_feed_clock = !context_.membership.IsRemote(node.id) && renewer_.GetHomeClockLead() == 0us;
  if (has_feed_clock) return std::exchange(edge.clock_offset, 0us) == 0us;
  if (!page.edge_times) return true;
  const WallTime now = GetFeedTime();
  const TimeDelta min_offset =
      now - (context_.scheduler.GetNow() - edge.request_time) - page.edge_times->first;
  const TimeDelta max_offset = now - page.edge_times->second;
  if (edge.clock_offset >= min_offset && edge.clock_offset <= max_offset + kMaxClockOffsetExcess) return true;
  edge.clock_offset = max_offset;
  return false;
}

void FeedReader::HandlePage(NodeIdentity node, Result<SpeechPage> page) {
  Edge& edge = edges_.at(node);
  const Timestamp now = context_.scheduler.GetNow();
  edge.first_failure_time = page ? std::nullopt : std::optional(edge.first_failure_time.value_or(now));
  edge.has_restarted = !page && page.GetError().code == ErrorCode::kStaleEpoch;
  // The cursor stays, so a discarded page is read again.
  if (!page || !UpdateClockOffset(node, *page) || IsBackedUp()) {
    edge.is_busy = false;
    return read_timer_.StartNoLaterThan(edge.next_read_time);
  }
  if (page->packets.empty()) return SendPage(node, *page, {});
  if (!edge.formatter) edge.formatter = std::make_shared<FrameFormatter>(start_.pcm_sample_rate);
  if (!start_.pcm_sample_rate) return SendPage(node, *page, edge.formatter->FormatFrames(*page));

  // Decoding would take the main thread's time from the calls.
  const size_t size = edge.formatter->EstimateSize(*page);
  formatting_size_ += size;
  const auto job = std::make_shared<std::pair<SpeechPage, std::string>>(*std::move(page), "");
  context_.worker_pool.SubmitWork(
      {[job, formatter = edge.formatter] { job->second = formatter->FormatFrames(job->first); },
       guard_.Bind([this, node, job, size] {
         formatting_size_ -= size;
         SendPage(node, job->first, job->second);
       })});
}

void FeedReader::SendPage(NodeIdentity node, const SpeechPage& page, std::string_view frames) {
  Edge& edge = edges_.at(node);
  edge.is_busy = false;
  if (page.has_more) edge.next_read_time = context_.scheduler.GetNow();
  read_timer_.StartNoLaterThan(edge.next_read_time);
  position_->cursors.at(node) = page.cursor;
  if (std::optional<FeedGap> gap = page.gap) {
    // An estimated offset is too high by the response's transit time.
    const TimeDelta max_error = context_.membership.GetRoundTrip(node.id) + kMaxClockOffsetExcess;
    if (edge.clock_offset != 0us)
      gap->start_time =
          std::max(gap->start_time - max_error, std::min(gap->start_time, position_->start_time));
    return SendGap(*gap, node.id);
  }
  if (!page.packets.empty()) {
    context_.counters.GetCounter("audio_feed_frames") += page.packets.size();
    return web_socket_.SendMessage(FormatFeedAudio(frames, FormatPosition()));
  }
  if (page.cursor.is_idle && page.is_buffer_empty && !IsListed(node)) {
    position_->cursors.erase(node);
    edges_.erase(node);
  }
}

void FeedReader::SendGap(const FeedGap& gap, std::optional<NodeId> edge_node) {
  context_.counters.Increment("audio_feed_gaps");
  web_socket_.SendMessage(FormatFeedGap(gap, edge_node, FormatPosition()));
}

}  // namespace ronde
