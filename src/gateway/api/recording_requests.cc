#include "gateway/api/recording_requests.h"

#include <fmt/format.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "base/tenant.h"
#include "gateway/api/integer_parameter.h"
#include "gateway/api/page_query.h"

namespace ronde {
namespace {

constexpr size_t kMaxQuotedSize = 100;

Result<std::set<RecordingHealth>> ParseHealths(const std::string& text) {
  std::map<std::string_view, RecordingHealth> healths_by_name;
  for (uint8_t value = 0; value <= static_cast<uint8_t>(RecordingHealth::kNotSaving); ++value)
    healths_by_name[GetName(RecordingHealth{value})] = RecordingHealth{value};
  std::vector<std::string> names;
  boost::split(names, text, boost::is_any_of(","));
  std::set<RecordingHealth> healths;
  for (const std::string& name : names) {
    if (!healths_by_name.contains(name)) {
      return Error{
          ErrorCode::kInvalidArgument,
          fmt::format(
              "health={:?} must be ok, incomplete, empty, degraded, unreachable, damaged or not_saving",
              name.substr(0, kMaxQuotedSize))};
    }
    healths.insert(healths_by_name.at(name));
  }
  return healths;
}

// Returns false if `name` is not that of a filter.
Result<bool> ReadFilter(const std::string& name, const std::string& value, RecordingQuery& query) {
  if (name == "call_id") {
    query.call_id = value;
  } else if (name == "health") {
    Result<std::set<RecordingHealth>> healths = ParseHealths(value);
    if (!healths) return healths.GetError();
    query.healths = *std::move(healths);
  } else if (name == "started_from_us" || name == "started_before_us") {
    const Result<int64_t> time_us = ParseInteger<int64_t>(name, value);
    if (!time_us) return time_us.GetError();
    (name == "started_from_us" ? query.min_start_time : query.max_start_time) = WallTime(TimeDelta(*time_us));
  } else {
    return false;
  }
  return true;
}

}  // namespace

Result<CallId> ParseStartRequest(const ApiRequest& request) {
  const Result<boost::json::object> body = request.ParseJsonBody();
  if (!body) return body.GetError();
  for (const auto& [name, value] : *body) {
    if (name == "call_id") continue;
    return Error{ErrorCode::kInvalidArgument, fmt::format("unknown field {:?}, expected only \"call_id\"",
                                                          std::string_view(name).substr(0, kMaxQuotedSize))};
  }
  const boost::json::value* call_id = body->if_contains("call_id");
  if (call_id == nullptr || !call_id->is_string())
    return Error{ErrorCode::kInvalidArgument, "the request body needs the string field \"call_id\""};
  const CallId value(call_id->get_string());
  if (const Status status = ValidateCallId(value); !status) return status.GetError();
  return value;
}

Result<RecordingQuery> ParseListRequest(const ApiRequest& request) {
  RecordingQuery query{.call_id_prefix = GetTenantPrefix(request.tenant)};
  ApiRequest page_request;
  for (const auto& [name, value] : request.query_parameters) {
    const Result<bool> is_filter = value.empty() ? false : ReadFilter(name, value, query);
    if (!is_filter) return is_filter.GetError();
    if (!*is_filter) page_request.query_parameters[name] = value;
  }
  const Result<PageQuery> page =
      ParsePageQuery(page_request, "call_id, health, started_from_us, started_before_us");
  if (!page) return page.GetError();
  query.limit = page->limit;
  if (!page->start_after.empty()) query.start_after = page->start_after;
  return query;
}

Result<UnreachableSegments> ParseTimelineRequest(const ApiRequest& request) {
  const auto parameter = request.query_parameters.find("allow_partial");
  const std::string value = parameter != request.query_parameters.end() ? parameter->second : "false";
  if (value == "true") return UnreachableSegments::kMarkAsGap;
  if (value == "false") return UnreachableSegments::kFail;
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("allow_partial={:?} must be true or false", value.substr(0, kMaxQuotedSize))};
}

}  // namespace ronde
