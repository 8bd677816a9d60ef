#pragma once

#include "gateway/api/http_router.h"

namespace ronde {

inline constexpr int kMaxPageSize = 1000;

// The query parameters of every listing. An empty parameter counts as absent.
struct PageQuery {
  std::string start_after;
  int limit = 100;
};

// Rejects each parameter besides `start_after`, `limit` and `filter_name`.
Result<PageQuery> ParsePageQuery(const ApiRequest& request, std::string_view filter_name = {});

}  // namespace ronde
