#include "tools/simulator/random_script.h"

#include <fmt/format.h>

#include <vector>

#include "tools/workload/call_script.h"

namespace ronde::tools {
namespace {

using enum ScriptAction;

constexpr int kMaxStepCount = 60;
constexpr std::array<std::string_view, 3> kIdentities = {"alice", "bob", "carol"};
// A script draws from a few of these groups, which reaches states that a mix of all actions rarely does.
const std::array<std::vector<ScriptAction>, 7> kActionGroups = {
    {{kLeave, kJoin},
     {kLeave, kDisconnect, kResume, kResume},
     {kRemove, kReadmit, kReadmit, kResume},
     {kMute, kUnmute},
     {kEnd, kCreate, kCreate, kResume},
     {kStartRecording, kStartRecording, kStopRecording, kLeave},
     {kGetCall, kListParticipants, kListRecordings}}};

// Each statement draws at most one value, since the order of evaluation of arguments is unspecified.
class ScriptGenerator {
 public:
  ScriptGenerator(simulation::RandomSource& random, int first_fault_time_ms, int duration_ms)
      : random_(random), first_fault_time_ms_(first_fault_time_ms), duration_ms_(duration_ms) {}

  std::string GenerateScript(std::string_view call_id) {
    std::vector<ScriptAction> actions{kJoin, kJoin};
    for (const std::vector<ScriptAction>& group : kActionGroups) {
      if (random_.GenerateBoolean(0.55)) actions.insert(actions.end(), group.begin(), group.end());
    }
    identity_count_ = 1 + random_.GenerateBelow(kIdentities.size());
    text_ = fmt::format("\n[[scripts]]\ncall_id = \"{}\"\nspeech = true\nsteps = [\n", call_id);
    time_ms_ = DrawBelow(first_fault_time_ms_);
    if (random_.GenerateBoolean(0.4)) AddStep(kStartRecording, "");
    for (size_t index = 0; index < identity_count_; ++index) {
      if (random_.GenerateBoolean(0.7)) AddStep(kJoin, kIdentities.at(index));
    }
    for (int count = 0; count < kMaxStepCount; ++count) {
      // Concurrent steps, steps within one commit or one timeout, and steps that settle.
      constexpr std::array kMaxIntervalsMs = {1, 20, 200, 1000, 1000, 2000, 4000};
      time_ms_ += DrawBelow(kMaxIntervalsMs.at(random_.GenerateBelow(kMaxIntervalsMs.size())));
      if (random_.GenerateBoolean(0.04)) EndMeeting();
      const ScriptAction action = actions[random_.GenerateBelow(actions.size())];
      AddStep(action, kIdentities.at(random_.GenerateBelow(identity_count_)));
    }
    return text_ + "]\n";
  }

  std::string GenerateWebhooks(int fault_end_time_ms) {
    std::string text = "\n[webhooks]\noutages = [\n";
    for (int count = DrawBelow(3); count > 0; --count) {
      text += fmt::format("  {{ at_s = {}, ", DrawBelow(fault_end_time_ms + 1) / 1000.0);
      text += fmt::format("for_s = {}, ", DrawBelow(std::min(8000, duration_ms_)) / 1000.0);
      text += fmt::format("failure = \"{}\" }},\n",
                          kWebhookFailureNames.at(random_.GenerateBelow(kWebhookFailureNames.size())));
    }
    return text + "]\n";
  }

 private:
  int DrawBelow(int bound) { return static_cast<int>(random_.GenerateBelow(bound)); }

  // All clients go, and the next step is near one of the timeouts that follow.
  void EndMeeting() {
    const ScriptAction action = random_.GenerateBoolean(0.8) ? kLeave : kDisconnect;
    for (size_t index = 0; index < identity_count_; ++index) AddStep(action, kIdentities.at(index));
    constexpr std::array kTimeoutsMs = {5000, 10'000, 11'500, 20'000};
    time_ms_ += kTimeoutsMs.at(random_.GenerateBelow(kTimeoutsMs.size()));
    time_ms_ += DrawBelow(600) - 400;
  }

  void AddStep(ScriptAction action, std::string_view identity) {
    if (time_ms_ >= duration_ms_ - 1) return;
    text_ += fmt::format("  {{ at_s = {}, action = \"{}\"{} }},\n", time_ms_ / 1000.0, GetName(action),
                         HasIdentity(action) ? fmt::format(", identity = \"{}\"", identity) : "");
  }

  simulation::RandomSource& random_;
  const int first_fault_time_ms_;
  const int duration_ms_;
  std::string text_;
  size_t identity_count_ = 0;
  int time_ms_ = 0;
};

}  // namespace

std::string GenerateRandomScripts(simulation::RandomSource& random, int script_count, int first_fault_time_ms,
                                  int fault_end_time_ms, int duration_ms) {
  ScriptGenerator generator(random, first_fault_time_ms, duration_ms);
  std::string text;
  for (int index = 0; index < script_count; ++index)
    text += generator.GenerateScript(fmt::format("script-{}", index));
  if (random.GenerateBoolean(0.9)) text += generator.GenerateWebhooks(fault_end_time_ms);
  return text;
}

}  // namespace ronde::tools
