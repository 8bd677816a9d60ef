#include "gateway/webhook/event_pages.h"

#include <fmt/format.h>

namespace ronde {
namespace {

constexpr size_t kEventOverhead = 32;

}  // namespace

CallEventState CreateEventPage(const CallEventState& state, size_t first_index) {
  CallEventState page = state;
  std::vector<WebhookEvent>& events = page.pending_events;
  events.erase(events.begin(), events.begin() + static_cast<ptrdiff_t>(std::min(first_index, events.size())));
  size_t event_count = 0;
  for (size_t size = 0; event_count < events.size() && size < kMaxEventPageSize; ++event_count)
    size += events[event_count].text.size() + kEventOverhead;
  page.preceding_event_count = first_index;
  page.following_event_count = events.size() - event_count;
  events.resize(event_count);
  return page;
}

bool FitsInOnePage(std::span<const WebhookEvent> events) {
  size_t size = 0;
  for (const WebhookEvent& event : events) size += event.text.size() + kEventOverhead;
  return size <= kMaxEventPageSize;
}

Result<std::optional<CallEventState>> EventPageAssembler::AddPage(CallEventState page) {
  CallEventState previous = std::exchange(state_, {});
  if (const uint64_t first_index = std::exchange(page.preceding_event_count, 0); first_index > 0) {
    if (previous.version != page.version || previous.pending_events.size() != first_index)
      return Error{ErrorCode::kConflict,
                   fmt::format("the events before first_index={} are missing", first_index)};
    std::ranges::move(page.pending_events, std::back_inserter(previous.pending_events));
    page.pending_events = std::move(previous.pending_events);
  }
  if (page.following_event_count == 0) return std::optional(std::move(page));
  state_ = std::move(page);
  return std::optional<CallEventState>();
}

}  // namespace ronde
