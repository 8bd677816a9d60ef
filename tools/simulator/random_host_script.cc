#include "tools/simulator/random_host_script.h"

#include <fmt/format.h>

#include <algorithm>

#include "tools/workload/host_script.h"

namespace ronde::tools {
namespace {

using enum HostAction;

constexpr int kMaxStepCount = 60;
constexpr int kBreakoutCount = 2;
constexpr std::array<std::string_view, 4> kIdentities = {"alice", "bob", "carol", "dave"};
// A script draws from a few groups, so that a restriction lasts long enough to meet a fault.
const std::array<std::vector<HostAction>, 9> kActionGroups = {{{kDemote, kPromote},
                                                               {kHide, kShow},
                                                               {kBlock, kUnblock},
                                                               {kSendToWaitingRoom, kAdmit},
                                                               {kMove, kMove, kMove, kMove, kMove, kRecall},
                                                               {kRemove, kReadmit, kReadmit},
                                                               {kEnd, kReopen, kReopen, kReopen},
                                                               {kLock, kUnlock},
                                                               {kLimit, kUnlimit, kLeave}}};

}  // namespace

// Each statement draws at most one value, since the order of evaluation of arguments is unspecified.
std::string GenerateRandomHostScript(simulation::RandomSource& random, int end_time_ms) {
  std::vector<HostAction> actions{kJoin, kJoin, kResume};
  for (const std::vector<HostAction>& group : kActionGroups) {
    if (random.GenerateBoolean(group.front() == kMove ? 0.6 : 0.4))
      actions.insert(actions.end(), group.begin(), group.end());
  }
  std::string text = fmt::format("\n[[host_scripts]]\ncall_id = \"hosted\"\nbreakout_count = {}\nsteps = [\n",
                                 kBreakoutCount);
  int time_ms = 0;
  const auto add_step = [&](HostAction action, std::string_view identity) {
    text += fmt::format(R"(  {{ at_s = {}, action = "{}")", time_ms / 1000.0, GetName(action));
    if (HasIdentity(action)) text += fmt::format(R"(, identity = "{}")", identity);
    if (action == kMove) text += fmt::format(", to = {}", random.GenerateBelow(kBreakoutCount + 1));
    if (HasIdentity(action) && action > kResume && random.GenerateBoolean(0.3))
      text += ", in_breakout = true";
    text += " },\n";
  };
  add_step(kJoin, kIdentities[0]);
  time_ms += 500;
  if (random.GenerateBoolean(0.4)) {
    add_step(kOpenWaitingRoom, "");
    actions.push_back(kAdmit);
  }
  time_ms += 500;
  add_step(kJoin, kIdentities[1]);
  std::string_view identity = kIdentities[1];
  // The other steps then meet an identity that is in a breakout, or on its way there.
  if (std::ranges::count(actions, kMove) > 0 && random.GenerateBoolean(0.5)) {
    time_ms += 500;
    add_step(kMove, identity);
  }
  for (int count = 0; count < kMaxStepCount; ++count) {
    // Concurrent steps, steps within one commit, and steps that settle.
    constexpr std::array kMaxIntervalsMs = {1, 20, 200, 500, 1000, 2000};
    time_ms += static_cast<int>(
        random.GenerateBelow(kMaxIntervalsMs.at(random.GenerateBelow(kMaxIntervalsMs.size()))));
    if (time_ms >= end_time_ms) break;
    const HostAction action = actions[random.GenerateBelow(actions.size())];
    if (random.GenerateBoolean(0.7)) identity = kIdentities.at(random.GenerateBelow(kIdentities.size()));
    add_step(action, identity);
  }
  return text + "]\n";
}

std::string GenerateRandomMeetingScript(simulation::RandomSource& random) {
  std::string text = "\n[[host_scripts]]\ncall_id = \"meeting\"\nbreakout_count = 2\nsteps = [\n";
  int time_ms = 0;
  const auto add_step = [&](int delay_ms, HostAction action, std::string_view identity = "",
                            int destination = 0) {
    time_ms += delay_ms;
    text += fmt::format(R"(  {{ at_s = {}, action = "{}")", time_ms / 1000.0, GetName(action));
    if (HasIdentity(action)) text += fmt::format(R"(, identity = "{}")", identity);
    if (action == kMove) text += fmt::format(", to = {}", destination);
    text += " },\n";
  };
  const bool is_streamed = random.GenerateBoolean(0.5);
  const int gap_ms = 12'000 + static_cast<int>(random.GenerateBelow(12'000));
  const HostAction departure = random.GenerateBoolean(0.6) ? kDrop : kLeave;
  const uint64_t scenario = random.GenerateBelow(5);
  if (scenario < 2) add_step(0, kSendToWaitingRoom, "bob");
  if (scenario != 0) add_step(0, kJoin, "alice");
  add_step(500, kRecord);
  if (is_streamed) add_step(0, kStream);
  if (scenario != 3) add_step(300, kJoin, "bob");
  if (scenario == 0) {
    // Only a guest who waits precedes the meeting.
    add_step(2000, departure, "bob");
    add_step(gap_ms, kJoin, "alice");
  } else if (scenario == 1) {
    // A guest waits during one meeting for the next.
    add_step(2000, departure, "alice");
    add_step(gap_ms, kAdmit, "bob");
  } else if (scenario == 2) {
    // A guest who was sent back stays until the next meeting.
    add_step(1000, kSendToWaitingRoom, "bob");
    add_step(1000, departure, "alice");
    add_step(gap_ms, kJoin, "carol");
  } else if (scenario == 3) {
    // The only participant visits two breakouts.
    add_step(2000, kMove, "alice", 1);
    add_step(gap_ms / 4, kMove, "alice", 2);
    add_step(gap_ms * 3 / 4, kRecall, "alice");
  } else {
    // The meeting ends in a breakout.
    add_step(1000, kMove, "bob", 1);
    add_step(500, departure, "alice");
    add_step(2000, departure, "bob");
    add_step(gap_ms, kJoin, "carol");
  }
  return text + "]\n";
}

}  // namespace ronde::tools
