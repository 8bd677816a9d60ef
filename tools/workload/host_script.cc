#include "tools/workload/host_script.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/config/toml_reader.h"
#include "tools/workload/call_script.h"

namespace ronde::tools {
namespace {

constexpr int kMaxBreakoutCount = 1000;
constexpr int kMaxIdentityCount = 100'000;

}  // namespace

std::string HostScript::GetCallId(int index) const {
  return index == 0 ? call_id : fmt::format("{}.breakout-{}", call_id, index);
}

HostScript ReadHostScript(TomlReader& table, TimeDelta run_duration) {
  HostScript script{ReadScriptName(table, "call_id"),
                    static_cast<int>(table.ReadInteger("breakout_count", 0, kMaxBreakoutCount, 0)),
                    table.ReadBoolean("measure", false)};
  for (TomlReader& entry : table.ReadTables("steps")) {
    HostStep step{ReadScriptTime(entry, "at_s", run_duration),
                  static_cast<HostAction>(
                      entry.ReadChoice("action", {kHostActionNames.begin(), kHostActionNames.end()}))};
    if (!HasIdentity(step.action)) {
      script.steps.push_back(step);
      continue;
    }
    const std::string identity = ReadScriptName(entry, "identity");
    const int count = static_cast<int>(entry.ReadInteger("count", 1, kMaxIdentityCount, 1));
    step.is_in_breakout = entry.ReadBoolean("in_breakout", false);
    const bool is_move = step.action == HostAction::kMove;
    const int destination = is_move ? static_cast<int>(entry.ReadInteger("to", 0, script.breakout_count)) : 0;
    const TimeDelta interval = !is_move && entry.HasKey("over_s")
                                   ? ReadScriptTime(entry, "over_s", run_duration - step.time) / count
                                   : 0s;
    for (int index = 0; index < count; ++index, step.time += interval) {
      step.subjects.emplace_back(count == 1 ? identity : fmt::format("{}-{}", identity, index),
                                 destination == 0 ? 0 : destination - index % destination);
      if (is_move && index + 1 < count) continue;
      script.steps.push_back(step);
      step.subjects.clear();
    }
  }
  std::ranges::stable_sort(script.steps, {}, &HostStep::time);
  return script;
}

}  // namespace ronde::tools
