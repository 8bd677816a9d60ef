#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace ronde {

// One call's events in a page of the outbox. The metadata store has these, so that they outlast the page.
struct PagedCall {
  // Of its last entry in the page, without the shard's prefix.
  std::string last_key;
  uint64_t event_count = 0;

  bool operator==(const PagedCall&) const = default;
};

// 3% of the smallest new page, since pages exist to keep a backlog out of the metadata store.
inline constexpr size_t kMaxPageSummarySize = 4 << 10;

// Returns ",<last_key>=<event_count>" for as many `calls` as fit in kMaxPageSummarySize, the largest first.
std::string FormatPageSummary(std::vector<PagedCall> calls);
// Returns the calls of the summary in the first word of `page_value`.
std::vector<PagedCall> ParsePageSummary(std::string_view page_value);

}  // namespace ronde
