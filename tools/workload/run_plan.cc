#include "tools/workload/run_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/random/discrete_distribution.hpp>
#include <boost/random/exponential_distribution.hpp>
#include <boost/random/uniform_01.hpp>
#include <boost/random/uniform_int_distribution.hpp>
#include <cmath>
#include <random>

#include "base/hash.h"

namespace ronde::tools {
namespace {

// Four times the largest load of the design (520,000 participants).
constexpr size_t kMaxClientCount = 2'000'000;
constexpr size_t kMaxSpeakerTurnCount = 20'000'000;

// A turn is this long at least, or half of the mean if that is shorter. The same time is added to the turn of
// a client that is still connecting.
constexpr TimeDelta kMinSpeakerTurn = 1s;

// Each call and event has its own generator, so that --load and an added event leave the others unchanged.
// Boost's distributions, unlike the standard library's, give the same values on every platform.
class PlanRandom {
 public:
  PlanRandom(uint64_t seed, std::string_view label) : engine_(ComputeHash(AsBytes(label), seed)) {}

  bool DrawBernoulli(double probability) {
    return boost::random::uniform_01<double>()(engine_) < probability;
  }
  size_t DrawIndex(size_t size) {
    return boost::random::uniform_int_distribution<size_t>(0, size - 1)(engine_);
  }
  int DrawWeighted(const boost::random::discrete_distribution<>& distribution) {
    return distribution(engine_);
  }
  TimeDelta DrawUniform(TimeDeltaRange range) {
    return range.min + TimeDelta(DrawIndex((range.max - range.min).count() + 1));
  }
  double DrawExponential(double mean) { return mean * boost::random::exponential_distribution<>()(engine_); }

 private:
  std::mt19937_64 engine_;
};

boost::random::discrete_distribution<> CreateSizeDistribution(const CallGroup& group) {
  std::vector<double> weights;
  for (int size = group.min_size; size <= group.max_size && !group.members; ++size) {
    weights.push_back(std::pow(static_cast<double>(size) / group.min_size, -group.size_exponent));
  }
  return {weights.begin(), weights.end()};
}

MemberCounts DrawMemberCounts(const CallGroup& group, const boost::random::discrete_distribution<>& sizes,
                              PlanRandom& random) {
  if (group.members) return *group.members;
  const boost::random::discrete_distribution<> kinds(group.mix.begin(), group.mix.end());
  MemberCounts counts{};
  for (int remaining = group.min_size + random.DrawWeighted(sizes); remaining > 0; --remaining) {
    ++counts[random.DrawWeighted(kinds)];
  }
  return counts;
}

// Returns the call's members before churn, without times.
std::vector<PlannedClient> DrawMembers(const CallGroup& group, const MemberCounts& counts,
                                       PlanRandom& random) {
  std::vector<PlannedClient> members;
  std::vector<size_t> screen_candidates;
  for (const ClientKind kind : kClientKinds) {
    for (int index = 0; index < counts[ToInteger(kind)]; ++index) {
      PlannedClient member{.kind = kind};
      member.has_camera = group.senders ? index < (*group.senders)[ToInteger(kind)]
                                        : random.DrawBernoulli(group.camera_share);
      member.is_muted = group.senders && !member.has_camera;
      if (kind == ClientKind::kBrowser && !member.is_muted) screen_candidates.push_back(members.size());
      members.push_back(member);
    }
  }
  if (random.DrawBernoulli(group.screen_share) && !screen_candidates.empty()) {
    members[screen_candidates[random.DrawIndex(screen_candidates.size())]].has_screen = true;
  }
  if (group.region_shares.empty()) return members;
  const boost::random::discrete_distribution<> regions(group.region_shares.begin(),
                                                       group.region_shares.end());
  for (PlannedClient& member : members) member.region_index = random.DrawWeighted(regions);
  return members;
}

// Appends each member, and the clients that successively replace it, in order of join time.
void AppendClients(const std::vector<PlannedClient>& members, PlanRandom& random, RunPlan& plan) {
  PlannedCall& call = plan.calls.back();
  const CallGroup& group = plan.GetGroup(call);
  const size_t first_index = plan.clients.size();
  for (PlannedClient client : members) {
    client.call_index = plan.calls.size() - 1;
    client.join_time = call.start_time + random.DrawUniform({0s, group.join_spread});
    while (client.join_time < call.end_time && plan.clients.size() <= kMaxClientCount) {
      client.leave_time = call.end_time;
      if (group.churn_per_minute > 0) {
        const double stay_seconds = random.DrawExponential(60 / group.churn_per_minute);
        if (stay_seconds < ToSeconds(call.end_time - client.join_time)) {
          client.leave_time = client.join_time + std::max(FromSeconds(stay_seconds), 1us);
        }
      }
      plan.clients.push_back(client);
      client.join_time = client.leave_time;
    }
  }
  std::ranges::stable_sort(std::span(plan.clients).subspan(first_index), {}, &PlannedClient::join_time);
  for (size_t index = first_index; index < plan.clients.size(); ++index) call.client_indexes.push_back(index);
}

// One member speaks at a time, whenever an unmuted one is present. The next speaker is another member if
// there is one.
void AppendSpeakerTurns(PlanRandom& random, RunPlan& plan) {
  PlannedCall& call = plan.calls.back();
  const TimeDelta mean_turn = plan.GetGroup(call).mean_speaker_turn;
  const TimeDelta min_turn = std::min(kMinSpeakerTurn, mean_turn / 2);
  std::vector<ClientIndex> candidates;
  auto next_client = call.client_indexes.begin();
  RunTime time = call.start_time;
  while (time < call.end_time) {
    for (; next_client != call.client_indexes.end() && plan.clients[*next_client].join_time <= time;
         ++next_client) {
      if (!plan.clients[*next_client].is_muted) candidates.push_back(*next_client);
    }
    std::erase_if(candidates, [&](ClientIndex index) { return plan.clients[index].leave_time <= time; });
    if (candidates.empty()) {
      if (next_client == call.client_indexes.end()) return;
      time = plan.clients[*next_client].join_time;
      continue;
    }
    ClientIndex speaker = 0;
    do {
      speaker = candidates[random.DrawIndex(candidates.size())];
    } while (candidates.size() > 1 && !call.speaker_turns.empty() &&
             speaker == call.speaker_turns.back().client_index);
    const PlannedClient& client = plan.clients[speaker];
    const TimeDelta length = min_turn + FromSeconds(random.DrawExponential(ToSeconds(mean_turn - min_turn)));
    const RunTime end_time =
        std::min(std::max(time, client.join_time + kMinSpeakerTurn) + length, client.leave_time);
    call.speaker_turns.push_back({time, end_time, speaker});
    time = end_time;
  }
}

CallId CreateCallId(const Workload& workload, size_t group_index, int call_number) {
  const CallGroup& group = workload.groups[group_index];
  const std::string prefix =
      group.has_regional_ids ? fmt::format("region-{}.", workload.cluster.regions[*group.home_region].name)
                             : "";
  CallId call_id = fmt::format("{}{}-{}", prefix, group.name, call_number);
  return ValidateCallId(call_id) ? call_id : fmt::format("{}group.{}.{}", prefix, group_index, call_number);
}

Status AppendCalls(uint32_t group_index, size_t& speaker_turn_count, RunPlan& plan) {
  const Workload& workload = plan.workload;
  const CallGroup& group = workload.groups[group_index];
  const boost::random::discrete_distribution<> sizes = CreateSizeDistribution(group);
  size_t member_count = plan.clients.size();
  for (int call_number = 0; call_number < group.call_count; ++call_number) {
    PlanRandom random(workload.seed, fmt::format("call/{}/{}", group_index, call_number));
    PlannedCall& call = plan.calls.emplace_back();
    call.call_id = CreateCallId(workload, group.repeated_group_index.value_or(group_index), call_number);
    call.group_index = group_index;
    call.is_recorded = random.DrawBernoulli(group.recorded_share);
    call.start_time = random.DrawUniform(group.start);
    call.end_time = workload.duration;
    if (group.length)
      call.end_time = std::min(call.end_time, call.start_time + random.DrawUniform(*group.length));
    const std::vector<PlannedClient> members =
        DrawMembers(group, DrawMemberCounts(group, sizes, random), random);
    AppendClients(members, random, plan);
    member_count += members.size();
    if (std::max(member_count, plan.clients.size()) > kMaxClientCount) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("call group {:?} raises the run above the limit of {} clients, churn included",
                               group.name, kMaxClientCount)};
    }
    AppendSpeakerTurns(random, plan);
    speaker_turn_count += call.speaker_turns.size();
    if (speaker_turn_count > kMaxSpeakerTurnCount) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("call group {:?} raises the run above the limit of {} speaker changes",
                               group.name, kMaxSpeakerTurnCount)};
    }
  }
  return kOk;
}

Result<std::vector<ClientIndex>> SelectClients(const RunPlan& plan, const WorkloadEvent& event,
                                               PlanRandom& random) {
  std::vector<ClientIndex> candidates;
  for (ClientIndex index = 0; index < plan.clients.size(); ++index) {
    const PlannedClient& client = plan.clients[index];
    const uint32_t group_index = plan.calls[client.call_index].group_index;
    if (client.join_time <= event.time && event.time < client.leave_time &&
        event.group_index.value_or(group_index) == group_index &&
        event.kind.value_or(client.kind) == client.kind && (client.has_camera || !event.senders_only)) {
      candidates.push_back(index);
    }
  }
  // The tolerance keeps a product such as 0.07 * 100 = 7.000000000000001 from being rounded up.
  const auto share_count = static_cast<int>(std::ceil(event.share * candidates.size() * (1 - 1e-12)));
  const size_t count = event.count.value_or(share_count);
  if (candidates.empty() || count > candidates.size()) {
    return Error{
        ErrorCode::kInvalidArgument,
        fmt::format("{}: event {} needs {} client(s), but {} match its calls, kind and senders_only at "
                    "at_s={}",
                    event.location, GetName(event.action), std::max<size_t>(count, 1), candidates.size(),
                    ToSeconds(event.time))};
  }
  for (size_t index = 0; index < count; ++index) {
    std::swap(candidates[index], candidates[index + random.DrawIndex(candidates.size() - index)]);
  }
  candidates.resize(count);
  std::ranges::sort(candidates);
  return candidates;
}

Result<PlannedEvent> PlanEvent(const RunPlan& plan, size_t event_index) {
  PlannedEvent event{.definition = plan.workload.events[event_index]};
  const WorkloadEvent& definition = event.definition;
  if (IsClientAction(definition.action)) {
    PlanRandom random(plan.workload.seed, fmt::format("event/{}", event_index));
    Result<std::vector<ClientIndex>> clients = SelectClients(plan, definition, random);
    if (!clients) return clients.GetError();
    event.client_indexes = *std::move(clients);
  } else if (definition.group_index) {
    const auto call = std::ranges::find(plan.calls, *definition.group_index, &PlannedCall::group_index);
    if (call == plan.calls.end()) {
      return Error{ErrorCode::kInvalidArgument, fmt::format("{}: event {} names a group that has no calls",
                                                            definition.location, GetName(definition.action))};
    }
    event.call_index = call - plan.calls.begin();
  }
  return event;
}

void ExpelClient(RunTime time, PlannedClient& client) {
  client.disconnect_time = client.GetDisconnectTime();
  client.leave_time = std::clamp(time, client.join_time, client.leave_time);
}

void ApplyModeration(const PlannedEvent& event, RunPlan& plan) {
  const RunTime time = event.definition.time;
  for (const ClientIndex index : event.client_indexes) {
    PlannedClient& client = plan.clients[index];
    if (event.definition.action == EventAction::kRemoveParticipant) {
      ExpelClient(time, client);
    } else if (event.definition.action == EventAction::kMuteParticipant) {
      std::optional<RunTime>& mute_time = event.definition.muted_source == SourceKind::kCamera
                                              ? client.camera_mute_time
                                              : client.microphone_mute_time;
      mute_time = mute_time.value_or(time);
    } else if (PlannedCall& call = plan.calls[client.call_index];
               !std::exchange(call.is_ended_by_api, true)) {
      call.end_time = time;
      for (const ClientIndex member_index : call.client_indexes)
        ExpelClient(time, plan.clients[member_index]);
    }
  }
}

}  // namespace

std::string RunPlan::GetIdentity(ClientIndex client_index) const {
  if (!identities.empty()) return identities[client_index];
  return fmt::format("{}-{}", GetName(clients[client_index].kind), client_index);
}

std::set<uint32_t> ListCallsNamedByEvents(const RunPlan& plan) {
  std::set<uint32_t> call_indexes;
  for (const PlannedEvent& event : plan.events) {
    if (event.call_index) call_indexes.insert(*event.call_index);
    for (const ClientIndex index : event.client_indexes) call_indexes.insert(plan.clients[index].call_index);
  }
  return call_indexes;
}

Result<RunPlan> CreateRunPlan(const Workload& workload) {
  RunPlan plan{.workload = workload};
  size_t speaker_turn_count = 0;
  for (uint32_t group_index = 0; group_index < workload.groups.size(); ++group_index) {
    if (Status status = AppendCalls(group_index, speaker_turn_count, plan); !status) return status.GetError();
  }
  for (size_t event_index = 0; event_index < workload.events.size(); ++event_index) {
    Result<PlannedEvent> event = PlanEvent(plan, event_index);
    if (!event) return event.GetError();
    plan.events.push_back(*std::move(event));
  }
  std::ranges::stable_sort(plan.events, {}, [](const PlannedEvent& event) { return event.definition.time; });
  for (const PlannedEvent& event : plan.events) {
    if (IsModeration(event.definition.action)) ApplyModeration(event, plan);
  }
  return plan;
}

}  // namespace ronde::tools
