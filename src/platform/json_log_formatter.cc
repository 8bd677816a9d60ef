#include "platform/json_log_formatter.h"

#include <fmt/chrono.h>

#include <boost/json/object.hpp>
#include <boost/json/serialize.hpp>

namespace ronde {

void JsonLogFormatter::format(const spdlog::details::log_msg& entry, spdlog::memory_buf_t& output) {
  using std::chrono_literals::operator""ms;
  const std::string_view message(entry.payload.data(), entry.payload.size());
  const std::string time =
      fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(entry.time), entry.time.time_since_epoch() / 1ms % 1000);
  boost::json::object line = {
      {"time", time}, {"level", spdlog::level::to_string_view(entry.level).data()}, {"message", message}};
  const std::string prefix = fmt::format(" {}", message.substr(0, message.find('"')));
  for (const std::string_view name : {"call_id", "participant_id", "recording_id", "node_id"}) {
    const size_t offset = prefix.find(fmt::format(" {}=", name));
    if (offset == std::string::npos) continue;
    const size_t start = offset + name.size() + 2;
    if (start < prefix.size()) line[name] = prefix.substr(start, prefix.find_first_of(" :,", start) - start);
  }
  fmt::format_to(std::back_inserter(output), "{}\n", boost::json::serialize(line));
}

}  // namespace ronde
