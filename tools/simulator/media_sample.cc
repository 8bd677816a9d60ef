#include "tools/simulator/media_sample.h"

#include "tools/loadgen/media_selection.h"

namespace ronde::tools {
namespace {

// All media of this many participant-seconds takes about an hour of CPU time and 10 GiB of history.
constexpr TimeDelta kMaxFullMediaTime = 1'000'000s;
constexpr double kLargeRunMediaShare = 0.01;

}  // namespace

double GetDefaultMediaShare(const RunPlan& plan) {
  TimeDelta participant_time{};
  for (const PlannedClient& client : plan.clients) participant_time += client.leave_time - client.join_time;
  return participant_time <= kMaxFullMediaTime ? 1 : kLargeRunMediaShare;
}

MediaSample SelectMediaSample(double media_share, RunHistory& history) {
  MediaSample sample{.plan = history.plan, .clients = std::vector<PacketlessClient>(history.clients.size())};
  for (const size_t call_index : RemoveMediaOutsideSample(media_share, history))
    sample.calls_without_media.insert(history.plan.calls[call_index].call_id);
  return sample;
}

}  // namespace ronde::tools
