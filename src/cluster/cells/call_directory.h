#pragma once

#include <optional>

#include "cluster/cells/cell_table.h"

namespace ronde {

// The cell that has a call's state, composites and recordings.
struct CallHome {
  CellId cell{};

  bool operator==(const CallHome&) const = default;
  RONDE_SERIALIZE(cell)
};

struct HomeRequest {
  // If it is not empty, a new call starts in this region or not at all.
  std::string pinned_region;
  // Where a new call starts if there is room. By default, the local region.
  std::string preferred_region;
  bool may_create = false;
};

// Finds the homes of calls. A result is a routing hint: a cell that is not the home commits nothing, and
// refuses with `MakeWrongHomeError`.
class CallDirectory {
 public:
  // No value means that the call has no home, which is never the result with `may_create`.
  using Callback = std::function<void(Result<std::optional<CallHome>>)>;

  virtual ~CallDirectory() = default;

  // Calls back once unless this object is destroyed, and never from inside this call. The home is in the
  // cell table. It is not in `pinned_region` if the call already had another.
  virtual void ResolveHome(const CallId& call_id, HomeRequest request, Callback callback) = 0;
  // Removes the cached home, after that cell has refused a request as `wrong_home`.
  virtual void InvalidateHome(const CallId& call_id) = 0;
};

// The request had no effect. Resolve the home again.
Error MakeWrongHomeError(const CallId& call_id);
bool IsWrongHome(const Error& error);

// For a request that `cell_id` has not answered because of `cause`. Its outcome is unknown.
Error MakeCellError(const CellTable& table, CellId cell_id, const Error& cause);

// Returns NAME for an ID of the form "region-NAME.REST" after any tenant, and otherwise an empty text. The
// home of such a call is always in that region, whose cells agree on it without the directory.
std::string_view GetRegionOfCall(std::string_view call_id);
CallId MakeRegionalCallId(std::string_view region, std::string_view rest);

}  // namespace ronde
