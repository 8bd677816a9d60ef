#include "tools/checker/call_log_text.h"

namespace ronde::tools {

std::vector<std::string> FormatCallLog(const CallLog& log) {
  std::multimap<RunTime, std::string> entries;
  for (const LoggedConnection& connection : log.connections) {
    const ConnectionRecord& record = *connection.record;
    const auto add_entry = [&](std::optional<RunTime> time, std::string_view text) {
      if (!time) return;
      entries.emplace(
          *time, fmt::format("client {} participant_id={} node={}: {}", connection.identity,
                             ToInteger(connection.participant_id),
                             record.joined_time ? std::to_string(ToInteger(record.node_id)) : "?", text));
    };
    add_entry(connection.send_time, connection.is_resume ? "resume" : "join");
    add_entry(record.joined_time, "joined");
    add_entry(connection.admitted_time, "admitted");
    add_entry(record.error_time, record.error_message);
    add_entry(record.leave_time, "leave");
    if (!record.leave_time && !record.error_time) add_entry(record.end_time, "closed: " + record.end_reason);
  }
  for (size_t index = 0; log.script != nullptr && index < log.script->requests.size(); ++index) {
    const ApiRequestRecord& request = log.script->requests[index];
    const std::string name = fmt::format("request {} {} {} node={}", index, GetName(request.action),
                                         request.subject, ToInteger(request.node_id));
    entries.emplace(request.send_time, name);
    entries.emplace(request.end_time, fmt::format("{}: status={} {}", name, request.status, request.body));
  }
  for (const LoggedEvent& event : log.events) {
    entries.emplace(
        event.time,
        fmt::format("webhook {} {}{} participant_id={} {}{}", event.type, event.identity, event.recording_id,
                    ToInteger(event.participant_id), event.reason, event.is_resumed ? "is_resumed" : ""));
  }
  std::vector<std::string> lines;
  lines.reserve(entries.size());
  for (const auto& [time, text] : entries) lines.push_back(FormatCase(time, text));
  return lines;
}

}  // namespace ronde::tools
