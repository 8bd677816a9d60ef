#include "tools/workload/call_script.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/config/toml_reader.h"
#include "base/identifiers.h"

namespace ronde::tools {

TimeDelta ReadScriptTime(TomlReader& table, std::string_view key, TimeDelta run_duration) {
  return TimeDelta(std::llround(table.ReadNumber(key, 0, ToSeconds(run_duration - 1ms)) * 1e6));
}

std::string ReadScriptName(TomlReader& table, std::string_view key) {
  std::string name = table.ReadString(key);
  if (table.HasKey(key) && !ValidateCallId(name))
    table.ReportError(key, fmt::format("{:?} is not 1 to 128 letters, digits, '_', '-' or '.'", name));
  return name;
}

CallScript ReadCallScript(TomlReader& table, TimeDelta run_duration) {
  CallScript script{ReadScriptName(table, "call_id")};
  script.has_speech = table.ReadBoolean("speech", script.has_speech);
  for (TomlReader& entry : table.ReadTables("steps")) {
    ScriptStep& step = script.steps.emplace_back(ScriptStep{ReadScriptTime(entry, "at_s", run_duration)});
    step.action = static_cast<ScriptAction>(
        entry.ReadChoice("action", {kScriptActionNames.begin(), kScriptActionNames.end()}));
    if (HasIdentity(step.action)) step.identity = ReadScriptName(entry, "identity");
  }
  std::ranges::stable_sort(script.steps, {}, &ScriptStep::time);
  return script;
}

WebhookReceiverConfig ReadWebhookReceiver(TomlReader table, TimeDelta run_duration) {
  WebhookReceiverConfig config;
  for (TomlReader& entry : table.ReadTables("outages")) {
    WebhookOutage& outage =
        config.outages.emplace_back(WebhookOutage{ReadScriptTime(entry, "at_s", run_duration)});
    outage.duration = ReadScriptTime(entry, "for_s", run_duration);
    outage.failure = static_cast<WebhookFailure>(
        entry.ReadChoice("failure", {kWebhookFailureNames.begin(), kWebhookFailureNames.end()}, 0));
  }
  return config;
}

}  // namespace ronde::tools
