#pragma once

#include "recording/catalog/recording_context.h"

namespace ronde {

// Removes each page from the archive's index that none of `nodes` has. Its records are then absent from the
// catalog, so the nodes insert them from their copies. Returns false if a page stays only because one of
// `nodes` did not answer. Nothing else may write the archive meanwhile.
Task<Result<bool>> DropLostPages(RecordingContext& context, std::set<NodeId> nodes);

}  // namespace ronde
