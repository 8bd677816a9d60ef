#include "gateway/webhook/page_summary.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <ranges>

namespace ronde {

std::string FormatPageSummary(std::vector<PagedCall> calls) {
  std::ranges::sort(calls, [](const PagedCall& left, const PagedCall& right) {
    return std::tie(right.event_count, left.last_key) < std::tie(left.event_count, right.last_key);
  });
  std::string summary;
  for (const PagedCall& call : calls) {
    const std::string item = fmt::format(",{}={}", call.last_key, call.event_count);
    if (summary.size() + item.size() > kMaxPageSummarySize) break;
    summary += item;
  }
  return summary;
}

std::vector<PagedCall> ParsePageSummary(std::string_view page_value) {
  std::vector<PagedCall> calls;
  for (const auto range : std::views::split(page_value.substr(0, page_value.find(' ')), ',')) {
    const std::string_view item(range.begin(), range.end());
    const size_t separator_index = item.find('=');
    if (separator_index == std::string_view::npos) continue;
    PagedCall call{std::string(item.substr(0, separator_index))};
    std::from_chars(item.data() + separator_index + 1, item.data() + item.size(), call.event_count);
    if (call.event_count > 0) calls.push_back(std::move(call));
  }
  return calls;
}

}  // namespace ronde
