#include "tools/checker/viewer_record.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "tools/checker/stamp_decoder.h"
#include "tools/checker/thresholds.h"

namespace ronde::tools {

ViewerRecord::ViewerRecord(const CallRecord& call_record, ClientIndex viewer_index)
    : call(call_record),
      client_index(viewer_index),
      client(call_record.history.clients[viewer_index]),
      subscriptions(DeriveDemand(call_record, viewer_index)) {
  for (const ReceivedStreamRecord& stream : client.streams)
    stream_sources_.push_back(call.ResolveSource(stream.source));
  DecodeFrames();
}

void ViewerRecord::DecodeFrames() {
  // A composite's timeline is related to the run's clock by its fastest frame.
  std::vector<TimeDelta> min_transit_times(client.streams.size(), TimeDelta::max());
  for (const ReceivedFrameRecord& record : client.received_frames) {
    TimeDelta& transit_time = min_transit_times[record.stream_index];
    transit_time = std::min(transit_time, record.exit_time - record.capture_time);
  }

  std::map<std::pair<uint16_t, uint8_t>, StampDecoder> slot_decoders;
  for (const ReceivedFrameRecord& record : client.received_frames) {
    const bool is_decodable = slot_decoders[{record.connection_index, record.slot_index}].DecodeFrame(
        record.stream_index, record.is_keyframe, record.frame_number, record.reference_frame_number);
    const std::optional<PlannedSource> source = GetSource(record);
    if (!is_decodable || !source) continue;
    const RunTime capture_time =
        record.capture_time + (source->IsComposite() ? min_transit_times[record.stream_index] : 0us);
    std::vector<DecodedFrame>& frames = decoded_frames_[*source];
    if (!frames.empty() && capture_time <= frames.back().capture_time) continue;
    frames.push_back({record.delivery_time, capture_time, &record, &GetStream(record)});
  }
}

std::span<const DecodedFrame> ViewerRecord::FindDecodedFrames(std::optional<PlannedSource> source,
                                                              RunTime start, RunTime end) const {
  return FindFrames(source, start, end, &DecodedFrame::delivery_time);
}

std::span<const DecodedFrame> ViewerRecord::FindCapturedFrames(std::optional<PlannedSource> source,
                                                               RunTime start, RunTime end) const {
  return FindFrames(source, start, end, &DecodedFrame::capture_time);
}

std::span<const DecodedFrame> ViewerRecord::FindFrames(std::optional<PlannedSource> source, RunTime start,
                                                       RunTime end, RunTime DecodedFrame::* time) const {
  const auto iterator = source ? decoded_frames_.find(*source) : decoded_frames_.end();
  if (iterator == decoded_frames_.end()) return {};
  const std::vector<DecodedFrame>& frames = iterator->second;
  const auto first = std::ranges::lower_bound(frames, start, {}, time);
  return {first, std::ranges::lower_bound(first, frames.end(), end, {}, time)};
}

std::optional<RunTime> ViewerRecord::FindSubstituteTime(std::optional<PlannedSource> source, RunTime start,
                                                        RunTime end) const {
  // The notice and the frames travel on different paths.
  const auto is_downgraded = [&](RunTime from, RunTime to) {
    return std::ranges::any_of(FindSlots(source, from, to + kInFlightAllowance), [](const SlotRecord* slot) {
      return IsDeniedForBudget(slot) && slot->mode == "downgrade";
    });
  };
  if (!is_downgraded(start, end)) return std::nullopt;
  std::optional<RunTime> first_time;
  for (const PlannedSource camera : decoded_frames_ | std::views::keys) {
    if (camera.IsComposite() || camera.kind != SourceKind::kCamera || camera == source) continue;
    const std::span<const DecodedFrame> frames = FindDecodedFrames(camera, start, first_time.value_or(end));
    const auto frame = std::ranges::find_if(frames, [&](const DecodedFrame& candidate) {
      const RunTime time = candidate.delivery_time;
      return is_downgraded(time, time) &&
             std::ranges::none_of(subscriptions, [&](const DemandedSubscription& other) {
               return other.source == camera && other.GetStart() <= time && time < other.GetEnd();
             });
    });
    if (frame != frames.end()) first_time = frame->delivery_time;
  }
  return first_time;
}

std::vector<FrameGap> ViewerRecord::ListGaps(const DemandedSubscription& subscription) const {
  std::vector<FrameGap> gaps = {{.start = subscription.GetStart()}};
  for (const DecodedFrame& frame :
       FindDecodedFrames(subscription.source, subscription.GetStart(), subscription.GetEnd())) {
    gaps.back().end = frame.delivery_time;
    gaps.back().next_frame = &frame;
    gaps.push_back({.start = frame.delivery_time, .previous_frame = &frame});
  }
  gaps.back().end = subscription.GetEnd();
  if (!call.IsStaticScreen(subscription.source)) return gaps;
  const std::span<const DecodedFrame> earlier_frames =
      FindDecodedFrames(subscription.source, {}, subscription.GetStart());
  if (!earlier_frames.empty()) gaps.front().previous_frame = &earlier_frames.back();
  for (FrameGap& gap : gaps) {
    if (!gap.previous_frame) continue;
    const std::span<const SentFrameRecord> later_frames =
        call.FindSentFrames(*subscription.source, gap.previous_frame->capture_time + 1us, gap.end);
    const RunTime due_time =
        later_frames.empty() ? gap.end
                             : later_frames.front().entry_time.value_or(later_frames.front().capture_time);
    gap.start = std::clamp(due_time, gap.start, gap.end);
  }
  return gaps;
}

std::vector<const SlotRecord*> ViewerRecord::FindSlots(std::optional<PlannedSource> source, RunTime start,
                                                       RunTime end) const {
  std::vector<const SlotRecord*> slots;
  auto message = std::ranges::upper_bound(client.slots_messages, start, {}, &SlotsMessageRecord::time);
  if (message != client.slots_messages.begin()) --message;
  for (; source && message != client.slots_messages.end() && message->time <= end; ++message) {
    for (const SlotRecord& slot : message->slots) {
      if (call.ResolveSource(slot.source) == source) slots.push_back(&slot);
    }
  }
  return slots;
}

const SlotRecord* ViewerRecord::FindSlot(std::optional<PlannedSource> source, RunTime time) const {
  const std::vector<const SlotRecord*> slots = FindSlots(source, time, time);
  return slots.empty() ? nullptr : slots.front();
}

bool ViewerRecord::IsPathImpaired(std::optional<PlannedSource> source, RunTime start, RunTime end) const {
  return call.links.IsImpaired(client_index, LinkSide::kDownlink, start, end) ||
         call.links.IsImpaired(client_index, LinkSide::kUplink, start, end) ||
         (source && !source->IsComposite() &&
          call.links.IsImpaired(source->client_index, LinkSide::kUplink, start, end));
}

std::string ViewerRecord::DescribeSubscription(std::optional<PlannedSource> source, RunTime time) const {
  const SlotRecord* slot = FindSlot(source, time);
  return fmt::format("{} {} slot={}", call.DescribeViewer(client_index, time),
                     call.DescribeSource(source, time),
                     slot ? fmt::format("{:?}", slot->mode + "/" + slot->reason) : "none");
}

bool IsDeniedForBudget(const SlotRecord* slot) { return slot && slot->reason == "encoder_budget_exhausted"; }

}  // namespace ronde::tools
