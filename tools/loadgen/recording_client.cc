#include "tools/loadgen/recording_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <boost/json/value_to.hpp>
#include <map>

#include "media/model/audio_packet.h"
#include "media/stamp/h264_bitstream.h"
#include "tools/loadgen/track_reader.h"
#include "tools/loadgen/track_snapshot.h"
#include "tools/signalling_client/json_fields.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;

constexpr TimeDelta kPollInterval = 1s;
constexpr TimeDelta kStartTimeout = 1s;
constexpr TimeDelta kReadTimeout = 10s;
// A node answers a stop request after at most 10 s, and verification reads every copy.
constexpr TimeDelta kLongRequestTimeout = 15s;
// How long the stop, the final listing, the segment reads together, and the verification are each retried.
constexpr TimeDelta kRetryDuration = 20s;
// How long after its call a recording that the cluster must stop is polled. The checker has the deadline.
constexpr TimeDelta kAutomaticStopTimeout = 180s;
// The documented bound of `GetLeadDuration` for a recording's first segment. Other segments have no lead.
constexpr TimeDelta kMaxLeadDuration = 500ms;

// The polls are not part of the workload, so the thousands of calls outside a media sample send few.
TimeDelta GetStatePollInterval(bool has_media) { return has_media ? kPollInterval : 30s; }

TimeDelta GetMicroseconds(const json::value& object, std::string_view key) {
  return TimeDelta(GetInteger(object, key));
}

// Separates the segment indexes of two parts.
constexpr int kPartIndexShift = 56;
constexpr uint64_t kIndexMask = (uint64_t{1} << kPartIndexShift) - 1;

bool HasText(const json::value& object, std::string_view key, std::string_view text) {
  const json::value* value = object.as_object().if_contains(key);
  return value != nullptr && value->is_string() && value->get_string() == text;
}

bool IsContinuedElsewhere(const json::value& summary) { return HasText(summary, "stop_reason", "cell_lost"); }

// For how long a recording shows its first frame before that frame's time.
TimeDelta GetLeadDuration(const json::value& segment) {
  return std::max(0us, -GetMicroseconds(segment, "time_offset_us"));
}

// The record starts with the segment's first frame.
ListedSegmentRecord ReadListedSegment(const json::value& segment, uint64_t part_index) {
  return {part_index << kPartIndexShift | GetInteger<uint64_t>(segment, "index"),
          Epoch{GetInteger<uint64_t>(segment, "epoch")},
          GetMicroseconds(segment, "start_us") + GetLeadDuration(segment),
          GetMicroseconds(segment, "end_us"),
          GetInteger<uint32_t>(segment, "frame_count"),
          GetString(segment, "checksum")};
}

void ReadFrames(ByteView video, ReadSegmentRecord& segment, std::map<SourceId, RunTime>& newest_tile_times) {
  for (const ByteView payload : SplitAccessUnits(video)) {
    const Result<FrameStamp> stamp = ReadFrameStamp(Codec::kH264, payload);
    if (!stamp) {
      ++segment.corrupt_frame_count;
      continue;
    }
    for (const TileStamp& tile : stamp->tiles) {
      RunTime& newest_time = newest_tile_times[tile.source];
      newest_time = std::max(newest_time, tile.capture_time);
    }
    std::optional<RunTime> newest_tile_capture_time;
    if (!stamp->tiles.empty()) {
      newest_tile_capture_time = std::ranges::max(stamp->tiles, {}, &TileStamp::capture_time).capture_time;
    }
    segment.frames.push_back({stamp->capture_time, newest_tile_capture_time, stamp->writer, stamp->epoch,
                              stamp->frame_number, stamp->reference_frame_number, stamp->is_keyframe});
  }
}

Status ReadResponse(const Result<std::string>& body, const std::function<void(const json::value&)>& reader) {
  return body ? ReadJson(*body, reader) : Status(body.GetError());
}

}  // namespace

RecordingClient::RecordingClient(Scheduler& scheduler, const RunClock& clock, ApiClient& api_client,
                                 const RunPlan& plan, RecordingHistory& history, bool has_media)
    : scheduler_(scheduler),
      clock_(clock),
      api_client_(api_client),
      plan_(plan),
      call_(plan.calls[history.call_index]),
      history_(history),
      has_media_(has_media),
      start_timer_(scheduler, [this] { StartRecording(); }),
      poll_timer_(scheduler, [this] { PollListing(); }),
      stop_timer_(scheduler, [this] { StopRecording(); }),
      read_timer_(scheduler, [this] { StartReading(); }) {
  start_timer_.StartAt(clock.ToTimestamp(call_.start_time));
}

void RecordingClient::SendRequiredRequest(const ApiClient::Request& request,
                                          const std::function<void(const json::value&)>& reader) {
  api_client_.SendRequest(request, [this, reader](const Result<std::string>& body) {
    if (history_.recording_id.empty()) history_.start_response_time = clock_.GetNow();
    const Status status = ReadResponse(body, reader);
    if (status) return;
    history_.error = status.GetError().message;
    is_finished_ = true;
  });
}

void RecordingClient::StartRecording() {
  history_.start_request_time = clock_.GetNow();
  const Timestamp end_time = clock_.ToTimestamp(call_.end_time);
  SendRequiredRequest(
      {"POST", "/v1/recordings", json::serialize(json::object{{"call_id", call_.call_id}}), kStartTimeout,
       end_time,
       [this](size_t node_index, Timestamp send_time, bool has_succeeded) {
         if (has_succeeded) return;
         const RunTime now = clock_.GetNow();
         history_.failed_starts.push_back({NodeId(node_index), now - (scheduler_.GetNow() - send_time), now});
       },
       plan_.GetGroup(call_).home_region.value_or(plan_.GetFirstRegion(call_))},
      [this, end_time](const json::value& summary) {
        history_.recording_id = GetString(summary, "recording_id");
        part_ids_ = {history_.recording_id};
        if (has_media_) poll_timer_.StartPeriodic(kPollInterval);
        stop_timer_.StartAt(end_time);
      });
}

void RecordingClient::StartPolling() {
  has_media_ = true;
  if (stop_timer_.IsRunning()) poll_timer_.StartPeriodic(kPollInterval);
}

void RecordingClient::FindContinuations(Timestamp deadline, std::function<void()> callback) {
  if (plan_.workload.cluster.CountCells() == 1) return callback();
  api_client_.SendRequest(
      {"GET", "/v1/recordings?call_id=" + call_.call_id, "", kReadTimeout, deadline},
      [this, callback = std::move(callback)](const Result<std::string>& body) {
        (void)ReadResponse(body, [this](const json::value& page) {
          const json::array& recordings = GetArray(page, "recordings");
          const auto continues_last_part = [this](const json::value& summary) {
            return HasText(summary, "continues", part_ids_.back());
          };
          for (const json::value* next;
               !read_deadline_ &&
               (next = std::ranges::find_if(recordings, continues_last_part)) != recordings.end();
               ++part_index_)
            history_.continuation_ids.push_back(part_ids_.emplace_back(GetString(*next, "recording_id")));
        });
        callback();
      });
}

void RecordingClient::PollListing() {
  api_client_.SendRequest({"GET", GetPath(), "", kPollInterval}, [this, part_index = part_index_](
                                                                     const Result<std::string>& body) {
    if (!body && body.GetError().code == ErrorCode::kNotFound && !history_.not_found_time)
      history_.not_found_time = clock_.GetNow();
    if (part_index != part_index_) return;
    if (!body) FindContinuations({}, [] {});
    // A poll may fail during a fault. The final listing reports a response that cannot be parsed.
    (void)ReadResponse(body, std::bind_front(&RecordingClient::AddPolledListing, this));
  });
}

void RecordingClient::AddPolledListing(const json::value& listing) {
  if (!poll_timer_.IsRunning()) return;
  if (IsContinuedElsewhere(listing)) {
    FindContinuations({}, [] {});
  } else if (GetString(listing, "state") == "stopped" && !history_.stopped_time) {
    history_.stopped_time = clock_.GetNow();
  }
  replica_indexes_ = json::value_to<std::vector<int>>(listing.at("replicas"));
  if (plan_.workload.cluster.CountCells() > 1)
    history_.replica_sets.try_emplace(replica_indexes_, clock_.GetNow());
  for (const json::value& entry : GetArray(listing, "segments")) {
    const auto [segment, is_new] = polled_segments_.insert(ReadListedSegment(entry, part_index_));
    if (is_new) history_.polled_segments.push_back(*segment);
  }
}

void RecordingClient::StopRecording() {
  poll_timer_.Stop();
  history_.stop_request_time = clock_.GetNow();
  if (plan_.GetGroup(call_).stops_recordings && !call_.is_ended_by_api)
    return RequestStop(scheduler_.GetNow() + kRetryDuration);
  state_timer_
      .emplace(scheduler_, std::bind_front(&RecordingClient::PollState, this,
                                           scheduler_.GetNow() + kAutomaticStopTimeout))
      .StartAfter(GetStatePollInterval(has_media_));
}

void RecordingClient::RequestStop(Timestamp deadline) {
  SendRequiredRequest(
      {"POST", "/v1/recordings/" + history_.recording_id + "/stop", "", kLongRequestTimeout, deadline},
      [this, deadline](const json::value& summary) {
        const std::string state = GetString(summary, "state");
        if (state != "stopped" && scheduler_.GetNow() < deadline) return RequestStop(deadline);
        HandleStopOutcome(state);
      });
}

void RecordingClient::PollState(Timestamp deadline) {
  const auto poll_again = [this] { state_timer_->StartAfter(GetStatePollInterval(has_media_)); };
  // The cell of this part may stay down.
  const bool can_be_continued = plan_.workload.cluster.CountCells() > 1 && scheduler_.GetNow() < deadline;
  api_client_.SendRequest({"GET", GetPath(), "", kPollInterval, can_be_continued ? Timestamp() : deadline},
                          [=, this, part_index = part_index_](const Result<std::string>& body) {
                            const Status status = ReadResponse(body, [=, this](const json::value& listing) {
                              const std::string state = GetString(listing, "state");
                              if (state != "stopped" && scheduler_.GetNow() < deadline) return poll_again();
                              if (!IsContinuedElsewhere(listing)) return HandleStopOutcome(state);
                              FindContinuations(deadline, [=, this] {
                                part_index != part_index_ ? poll_again() : HandleStopOutcome(state);
                              });
                            });
                            if (status) return;
                            if (can_be_continued) return FindContinuations({}, poll_again);
                            history_.error = status.GetError().message;
                            is_finished_ = true;
                          });
}

void RecordingClient::HandleStopOutcome(const std::string& state) {
  if (state != "stopped") {
    history_.error = fmt::format("state={:?} at {:.1f} s after the end of the call", state,
                                 ToSeconds(clock_.GetNow() - call_.end_time));
  } else if (!history_.stopped_time) {
    history_.stopped_time = clock_.GetNow();
  }
  // The checker reads only the recordings of calls with media.
  is_finished_ = !has_media_;
  if (!has_media_) return;
  const auto read_later = [this](std::optional<TrackHistory> speech) {
    history_.first_speech = std::move(speech);
    read_timer_.StartAt(clock_.ToTimestamp(plan_.workload.duration));
  };
  if (state != "stopped" || part_ids_.size() > 1) return read_later(std::nullopt);
  ReadTrackSnapshot(scheduler_, clock_, api_client_, history_.recording_id, /*deadline=*/{}, read_later);
}

void RecordingClient::StartReading() {
  FindContinuations(scheduler_.GetNow() + kRetryDuration, [this] {
    part_index_ = 0;
    ReadFinalListing();
  });
}

void RecordingClient::ReadFinalListing() {
  read_deadline_ = scheduler_.GetNow() + kRetryDuration;
  api_client_.SendRequest(
      {"GET", GetPath(), "", kReadTimeout, *read_deadline_}, [this](const Result<std::string>& body) {
        const Status status = ReadResponse(body, std::bind_front(&RecordingClient::AddFinalListing, this));
        if (status) return ReadSegment(first_segment_position_);
        history_.error = status.GetError().message;
        FinishPart();
      });
}

void RecordingClient::AddFinalListing(const json::value& listing) {
  std::vector<ReadSegmentRecord>& segments = history_.segments;
  std::vector<ListedGapRecord>& gaps = history_.gaps;
  first_segment_position_ = segments.size();
  const TimeDelta saved_end = segments.empty() ? TimeDelta::min() : segments.back().listing.end;
  const size_t first_gap_position = gaps.size();
  for (const json::value& segment : GetArray(listing, "segments")) {
    const TimeDelta max_lead_duration = segments.size() == first_segment_position_ ? kMaxLeadDuration : 0us;
    if (GetLeadDuration(segment) > max_lead_duration) {
      history_.error = fmt::format(
          "the segment with index={} starts {:.6f} s before its first frame, and the limit is {} s",
          GetInteger(segment, "index"), ToSeconds(GetLeadDuration(segment)), ToSeconds(max_lead_duration));
    }
    segments.push_back({ReadListedSegment(segment, part_index_)});
  }
  for (const json::value& gap : GetArray(listing, "gaps"))
    gaps.push_back({GetMicroseconds(gap, "start_us"), GetMicroseconds(gap, "end_us")});
  for (const json::value& gap : GetArray(listing, "speech_gaps"))
    speech_.gaps.push_back({GetMicroseconds(gap, "start_us"), GetMicroseconds(gap, "end_us")});
  const TimeDelta first_segment_start = first_segment_position_ < segments.size()
                                            ? segments[first_segment_position_].listing.start
                                            : TimeDelta::max();
  const bool starts_with_gap =
      first_gap_position < gaps.size() && gaps[first_gap_position].start < first_segment_start;
  const TimeDelta lead_duration = first_segment_position_ < segments.size()
                                      ? GetLeadDuration(GetArray(listing, "segments").front())
                                      : 0us;
  part_start_ = std::chrono::floor<AudioPacketCount>(starts_with_gap ? gaps[first_gap_position].start
                                                                     : first_segment_start - lead_duration);
  if (starts_with_gap) gaps[first_gap_position].end += lead_duration;
  if (part_index_ == 0 || speech_.tracks.empty()) speech_.start = part_start_;
  read_deadline_ = scheduler_.GetNow() + kRetryDuration;
  // A call that had no video yet starts with this part.
  if (first_segment_position_ == 0 && !starts_with_gap)
    gaps.erase(gaps.begin(), gaps.begin() + static_cast<ptrdiff_t>(first_gap_position));
  if (part_index_ == 0 || !starts_with_gap) return;
  // Neither cell knows what the other has, so their gaps may overlap each other and the earlier segments. The
  // checker reports any other overlap, and a hole.
  ListedGapRecord first_gap = gaps[first_gap_position];
  gaps.erase(gaps.begin() + static_cast<ptrdiff_t>(first_gap_position));
  auto position = gaps.begin() + static_cast<ptrdiff_t>(first_gap_position);
  for (; position != gaps.begin() && position[-1].start >= saved_end && position[-1].end >= first_gap.start;
       position = gaps.erase(position - 1))
    first_gap.start = std::min(first_gap.start, position[-1].start);
  first_gap.start = std::max(first_gap.start, saved_end);
  // A continuation without video can stop within the earlier segments.
  if (first_gap.start < first_gap.end || first_segment_position_ < segments.size())
    gaps.insert(position, first_gap);
}

void RecordingClient::FinishPart() {
  if (++part_index_ < part_ids_.size()) return ReadFinalListing();
  part_index_ = 0;
  if (track_part_count_ == part_ids_.size()) history_.speech = std::move(speech_);
  is_finished_ = true;
}

void RecordingClient::ReadSegment(size_t position) {
  if (position == history_.segments.size()) return ListTracks();
  const std::string target =
      fmt::format("{}/segments/{}", GetPath(), history_.segments[position].listing.index & kIndexMask);
  api_client_.SendRequest(
      {"GET", target, "", kReadTimeout, *read_deadline_}, [this, position](const Result<std::string>& video) {
        if (video) {
          ReadFrames(AsBytes(*video), history_.segments[position], history_.newest_tile_times);
        } else {
          history_.segments[position].read_error = video.GetError().message;
        }
        ReadSegment(position + 1);
      });
}

void RecordingClient::ListTracks() {
  SendRequiredRequest({"GET", GetPath() + "/tracks", "", kReadTimeout, scheduler_.GetNow() + kRetryDuration},
                      [this](const json::value& list) {
                        std::vector<std::string> identities;
                        for (const json::value& track : GetArray(list, "tracks"))
                          identities.push_back(GetString(track, "identity"));
                        ReadTracks(std::move(identities));
                      });
}

// A workload's identities need no percent-encoding.
void RecordingClient::ReadTracks(std::vector<std::string> identities) {
  if (identities.empty()) {
    ++track_part_count_;
    return VerifyCopies();
  }
  const std::string identity = identities.back();
  identities.pop_back();
  api_client_.SendRequest({"GET", fmt::format("{}/tracks/{}", GetPath(), identity), "", kReadTimeout,
                           scheduler_.GetNow() + kRetryDuration},
                          [this, identity, identities](const Result<std::string>& file) {
                            if (file)
                              std::ranges::copy(ReadTrack(*file, part_start_),
                                                std::back_inserter(speech_.tracks[identity]));
                            if (!file) history_.error = file.GetError().message;
                            ReadTracks(identities);
                          });
}

void RecordingClient::VerifyCopies() {
  SendRequiredRequest(
      {"POST", GetPath() + "/verify", "", kLongRequestTimeout, scheduler_.GetNow() + kRetryDuration},
      [this](const json::value& report) {
        std::map<uint64_t, uint32_t> copy_counts;
        for (const json::value& entry : GetArray(report, "copy_counts")) {
          copy_counts[GetInteger<uint64_t>(entry, "index")] = GetInteger<uint32_t>(entry, "intact_copies");
        }
        for (ReadSegmentRecord& segment : std::span(history_.segments).subspan(first_segment_position_))
          segment.copy_count = copy_counts[segment.listing.index & kIndexMask];
        FinishPart();
      });
}

}  // namespace ronde::tools
