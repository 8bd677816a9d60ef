#pragma once

#include <set>
#include <vector>

#include "tools/history/client_history.h"

namespace ronde::tools {

// While a client receives on two connections, selects the frames that it shows: each source's frames from the
// old connection up to its first keyframe on the new one, and from the new one afterwards.
class VideoHandover {
 public:
  VideoHandover(ClientHistory& history, uint16_t new_connection_index)
      : history_(history), new_connection_index_(new_connection_index) {}

  // Removes the last record of `ClientHistory::received_frames` if it is not shown.
  void FilterLastFrame();
  // For a handover that has failed. The SDK shows the old connection until the commit, so its frames replace
  // those of the new one.
  void RestoreOldFrames();
  uint16_t GetNewConnectionIndex() const { return new_connection_index_; }
  bool HasSwitched(SourceId source) const { return switched_sources_.contains(source); }

 private:
  SourceId GetSource(const ReceivedFrameRecord& frame) const;

  ClientHistory& history_;
  const uint16_t new_connection_index_;
  std::set<SourceId> switched_sources_;
  std::vector<ReceivedFrameRecord> removed_old_frames_;
};

}  // namespace ronde::tools
