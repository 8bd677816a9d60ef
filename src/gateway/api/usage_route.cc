#include "gateway/api/usage_route.h"

#include <fmt/format.h>

#include "base/tenant.h"
#include "call/protocol/control_plane_error.h"
#include "call/tenants/retired_usage.h"
#include "cluster/membership/generation_marker.h"
#include "gateway/api/integer_parameter.h"
#include "gateway/api/json_conversion.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

namespace json = boost::json;

constexpr int64_t kMaxDayCount = 366;
constexpr size_t kMaxQuotedSize = 64;

struct UsageQuery {
  std::string tenant;
  // Inclusive.
  int64_t first_day_number = 0;
  int64_t last_day_number = 0;
};

std::string FormatDate(int64_t day_number) {
  const std::chrono::year_month_day date{std::chrono::sys_days(std::chrono::days(day_number))};
  return fmt::format("{:04}-{:02}-{:02}", static_cast<int>(date.year()), static_cast<unsigned>(date.month()),
                     static_cast<unsigned>(date.day()));
}

std::string FindParameter(const ApiRequest& request, const std::string& name) {
  const auto parameter = request.query_parameters.find(name);
  return parameter != request.query_parameters.end() ? parameter->second : "";
}

Result<int64_t> ParseDate(const ApiRequest& request, const std::string& name) {
  const std::string text = FindParameter(request, name);
  const auto read_number = [&](size_t offset, size_t size) -> uint16_t {
    const Result<uint16_t> number =
        ParseInteger<uint16_t>(name, text.substr(std::min(offset, text.size()), size));
    return number ? *number : 0;
  };
  const std::chrono::year_month_day date{std::chrono::year(read_number(0, 4)),
                                         std::chrono::month(read_number(5, 2)),
                                         std::chrono::day(read_number(8, 2))};
  if (date.ok()) {
    const int64_t day_number = std::chrono::sys_days(date).time_since_epoch().count();
    if (FormatDate(day_number) == text) return day_number;
  }
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("{}={:?} must be a date as YYYY-MM-DD", name, text.substr(0, kMaxQuotedSize))};
}

Result<UsageQuery> ParseQuery(const ApiRequest& request, WallTime now) {
  if (const Status status = request.CheckNoParameters({"tenant", "from", "to"}); !status)
    return status.GetError();
  std::string tenant = FindParameter(request, "tenant");
  if (tenant.empty()) tenant = request.tenant;
  if (!request.tenant.empty() && tenant != request.tenant) {
    return Error{ErrorCode::kPermissionDenied,
                 fmt::format("a key of tenant={} may read only that tenant's usage", request.tenant)};
  }
  if (tenant.empty())
    return Error{ErrorCode::kInvalidArgument, "a key without a tenant needs the query parameter \"tenant\""};
  if (const Status status = ValidateTenant(tenant); !status) return status.GetError();
  const Result<int64_t> first = ParseDate(request, "from");
  const Result<int64_t> last = first ? ParseDate(request, "to") : first;
  if (!last) return last.GetError();
  if (*last < *first || *last - *first >= kMaxDayCount) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("from={} and to={} must span 1 to {} days", FormatDate(*first),
                             FormatDate(*last), kMaxDayCount)};
  }
  if (const int64_t min_day_number = GetDayNumber(now - kUsageRetention); *first < min_day_number) {
    return Error{ErrorCode::kInvalidArgument, fmt::format("from={} is too early: usage is kept from {} on",
                                                          FormatDate(*first), FormatDate(min_day_number))};
  }
  return UsageQuery{tenant, *first, *last};
}

void AddMinutes(const UsageAmounts& amounts, json::object& fields) {
  using Minutes = std::chrono::duration<double, std::ratio<60>>;
  fields["participant_minutes"] = Minutes(amounts.participant_time).count();
  fields["encoder_minutes"] = Minutes(amounts.encoder_time).count();
  fields["recording_minutes"] = Minutes(amounts.recording_time).count();
}

json::object FormatUsage(const UsageQuery& query, TenantUsage usage,
                         const std::vector<WallTime>& restore_times) {
  json::object result = {{"tenant", query.tenant},
                         {"from", FormatDate(query.first_day_number)},
                         {"to", FormatDate(query.last_day_number)}};
  UsageAmounts total;
  json::object days;
  for (int64_t day_number = query.first_day_number; day_number <= query.last_day_number; ++day_number) {
    total += usage.days[day_number];
    AddMinutes(usage.days[day_number], days[FormatDate(day_number)].emplace_object());
  }
  AddMinutes(total, result);
  result["days"] = std::move(days);
  result["open_call_count"] = std::ranges::count_if(
      usage.open_day_numbers, [&](int64_t day_number) { return day_number <= query.last_day_number; });
  result["is_complete"] = true;
  result["unreachable_cells"] = json::array();
  result["lost_cells"] = json::array();
  json::array& restore_times_us = result["restore_times_us"].emplace_array();
  for (const WallTime time : restore_times) {
    if (GetDayNumber(time) >= query.first_day_number) restore_times_us.emplace_back(ToMicroseconds(time));
  }
  return result;
}

Task<Result<json::object>> GetUsage(TenantContext context, ApiRequest request) {
  const WallTime now = context.scheduler.GetWallTime();
  const Result<UsageQuery> query = ParseQuery(request, now);
  if (!query) co_return query.GetError();
  // Without its lease, the cell may be lost, and its partner then counts the calls that are open here.
  if (context.home != nullptr) {
    if (const Status status = context.home->lease.CheckHeld(); !status) co_return status.GetError();
  }
  Result<TenantUsage> usage = co_await ReadUsage(context.metadata_store, query->tenant, now);
  Result<std::vector<WallTime>> restore_times = std::vector<WallTime>();
  if (usage) restore_times = co_await ReadRestoreTimes(context.metadata_store);
  if (!restore_times) usage = restore_times.GetError();
  if (!usage && usage.GetError().code != ErrorCode::kDataCorrupted) {
    co_return MakeControlPlaneError(
        fmt::format("the usage of tenant={} is unknown: {}", query->tenant, usage.GetError().message));
  }
  if (!usage) co_return usage.GetError();
  co_return FormatUsage(*query, *std::move(usage), *restore_times);
}

}  // namespace

Task<Result<json::object>> GetRetiredUsage(const HomeContext& context, ApiRequest request,
                                           std::vector<CellRecord> cells) {
  const Result<UsageQuery> query = ParseQuery(request, context.scheduler.GetWallTime());
  if (!query) co_return query.GetError();
  const Result<RetiredUsage> usage = co_await ReadRetiredUsage(context, query->tenant, cells);
  json::object result = FormatUsage(*query, {usage ? usage->days : DailyUsage()},
                                    usage ? usage->restore_times : std::vector<WallTime>());
  if (usage) {
    result["lost_cells"] = json::array(usage->incomplete_cells.begin(), usage->incomplete_cells.end());
    co_return result;
  }
  result["is_complete"] = false;
  for (const CellRecord& cell : cells) result["unreachable_cells"].as_array().emplace_back(cell.name);
  co_return result;
}

void AddUsageRoute(HttpRouter& router, const TenantContext& context) {
  // It lives as long as the route.
  const auto tasks = std::make_shared<TaskSet>(context.scheduler);
  router.AddTaskRoute("GET", "/v1/usage", *tasks,
                      [tasks, context](ApiRequest request) { return GetUsage(context, std::move(request)); });
}

}  // namespace ronde
