#include "gateway/api/page_query.h"

#include "gateway/api/integer_parameter.h"

namespace ronde {

Result<PageQuery> ParsePageQuery(const ApiRequest& request, std::string_view filter_name) {
  PageQuery query;
  for (const auto& [name, value] : request.query_parameters) {
    if (value.empty() || name == filter_name) continue;
    if (name == "start_after") {
      query.start_after = value;
    } else if (name == "limit") {
      const Result<int> limit = ParseInteger<int>(name, value);
      if (!limit) return limit.GetError();
      query.limit = *limit;
    } else {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("unknown query parameter {:?}, expected {}{}start_after or limit", name,
                               filter_name, filter_name.empty() ? "" : ", ")};
    }
  }
  if (query.limit >= 1 && query.limit <= kMaxPageSize) return query;
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("limit={} must be from 1 to {}", query.limit, kMaxPageSize)};
}

}  // namespace ronde
