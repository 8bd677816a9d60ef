#include "call/protocol/call_records.h"

#include <algorithm>
#include <map>

namespace ronde {
namespace {

// Several nodes note one failure, each when it learns of it.
constexpr TimeDelta kMaxFailureNoticeSpread = 3s;

void LimitEvents(std::vector<TimelineEvent>& events) {
  std::ranges::sort(events);
  events.erase(std::ranges::unique(events).begin(), events.end());
  std::map<std::pair<NodeId, std::string>, WallTime> failure_times;
  std::erase_if(events, [&](const TimelineEvent& event) {
    if (event.type != TimelineEventType::kNodeFailed) return false;
    return event.time - std::exchange(failure_times[{event.node_id, event.detail}], event.time) <
           kMaxFailureNoticeSpread;
  });
  std::map<TimelineEventType, size_t> remaining_counts;
  for (const TimelineEvent& event : events) ++remaining_counts[event.type];
  std::erase_if(events, [&](const TimelineEvent& event) {
    return remaining_counts[event.type]-- > CallRecords::kMaxEventsPerType;
  });
}

void LimitConnections(std::vector<ConnectionReport>& connections) {
  const auto get_key = [](const ConnectionReport& report) {
    return std::tuple(report.end_time, report.participant_id, report.generation);
  };
  std::ranges::sort(connections, {}, get_key);
  connections.erase(std::ranges::unique(connections, {}, get_key).begin(), connections.end());
  if (connections.size() > CallRecords::kMaxConnectionCount)
    connections.erase(connections.begin(), connections.end() - CallRecords::kMaxConnectionCount);
}

}  // namespace

void CallRecords::Merge(CallRecords other) {
  if (other.events.empty() && other.connections.empty()) return;
  std::ranges::move(other.events, std::back_inserter(events));
  std::ranges::move(other.connections, std::back_inserter(connections));
  LimitEvents(events);
  LimitConnections(connections);
}

}  // namespace ronde
