#pragma once

// A history of a cluster that keeps every promise, for tests to corrupt. One recorded call runs for 20 s,
// with a warm-up of 4 s. Both browsers and the phone have cameras, the first browser speaks, and the rooms
// only watch. Forwarding takes 2 ms, and a tile reaches the composite's viewers 30 ms after it entered the
// cluster.

#include <boost/json/value.hpp>
#include <functional>

#include "tools/checker/run_report.h"

namespace ronde::tools {

inline constexpr ClientIndex kSpeakingBrowser = 0;
inline constexpr ClientIndex kSilentBrowser = 1;
inline constexpr ClientIndex kPhone = 2;
inline constexpr ClientIndex kFirstRoom = 3;
inline constexpr ClientIndex kSecondRoom = 4;

inline constexpr RunTime kExampleFaultTime = 10s;
inline constexpr NodeIdentity kFirstEncoder{NodeId{1}, Incarnation{1}};
inline constexpr NodeIdentity kSecondEncoder{NodeId{2}, Incarnation{1}};

// With `composite_outage`, the first encoder is killed at `kExampleFaultTime`, and the second one takes over
// that much later.
RunHistory CreateExampleHistory(std::optional<TimeDelta> composite_outage = {});

SourceId GetExampleCamera(ClientIndex sender_index);
void AddNodeEvent(RunHistory& history, EventAction action, NodeEventRecord record);

// Both select the frames that the viewer received from `source` and that left the cluster in [start, end).
std::vector<ReceivedFrameRecord*> SelectFrames(RunHistory& history, ClientIndex viewer_index, SourceId source,
                                               RunTime start, RunTime end);
void EraseFrames(RunHistory& history, ClientIndex viewer_index, SourceId source, RunTime start, RunTime end);
// Points `frames` to a copy of their stream that `edit` changed.
void EditStream(ClientHistory& client, const std::vector<ReceivedFrameRecord*>& frames,
                const std::function<void(ReceivedStreamRecord&)>& edit);

// `pointer` is a JSON pointer to a number, such as "/violations/order".
double GetFigure(const RunReport& report, std::string_view pointer);

}  // namespace ronde::tools
