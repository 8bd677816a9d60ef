#include "cluster/cells/call_directory.h"

#include <fmt/format.h>

#include "base/tenant.h"

namespace ronde {
namespace {

constexpr std::string_view kWrongHomeCause = "wrong_home";
constexpr std::string_view kRegionPrefix = "region-";

}  // namespace

Error MakeWrongHomeError(const CallId& call_id) {
  return {ErrorCode::kUnavailable, fmt::format("the home of call_id={} is another cell", call_id), 100ms,
          std::string(kWrongHomeCause)};
}

bool IsWrongHome(const Error& error) { return error.cause == kWrongHomeCause; }

Error MakeCellError(const CellTable& table, CellId cell_id, const Error& cause) {
  const CellRecord* cell = table.FindCell(cell_id);
  return {ErrorCode::kUnavailable,
          fmt::format("cell={} is unavailable: {}",
                      cell != nullptr ? cell->name : fmt::to_string(ToInteger(cell_id)), cause.message),
          1s, "cell_unavailable"};
}

std::string_view GetRegionOfCall(std::string_view call_id) {
  call_id = RemoveTenant(call_id);
  const size_t end = call_id.find('.');
  if (!call_id.starts_with(kRegionPrefix) || end == std::string_view::npos) return {};
  return call_id.substr(kRegionPrefix.size(), end - kRegionPrefix.size());
}

CallId MakeRegionalCallId(std::string_view region, std::string_view rest) {
  return fmt::format("{}{}.{}", kRegionPrefix, region, rest);
}

}  // namespace ronde
