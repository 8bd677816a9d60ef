#pragma once

#include <boost/json/object.hpp>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "media/model/source.h"

namespace ronde::tools {

// The last frame that a client received from each source.
using ReceivedPositions = std::map<SourceId, FramePosition>;

struct DeclaredSource {
  SourceKind kind = SourceKind::kMicrophone;
  int track_index = 0;              // Its media section has this number as its MID.
  std::vector<VideoFormat> layers;  // Smallest first.
  std::vector<std::string> rids;    // One for each layer, or none.
  bool is_enabled = true;
};

// The `join` message of docs/integrate/protocol.md.
struct JoinMessage {
  std::string token;
  // Replaces `token` unless it is empty. The next four fields need it.
  std::string resume_token;
  uint32_t generation = 1;
  ReceivedPositions positions;
  bool is_handover = false;
  bool is_standby = false;
  bool allows_redirect = false;
  bool uses_standby = false;
  std::string layout = "grid";
  std::string sdp;
  std::vector<DeclaredSource> sources;
  boost::json::object other_fields;
};

// The `switch` message, for sources that are enabled as they were declared.
struct SwitchMessage {
  std::string resume_token;
  ReceivedPositions positions;
  std::string layout = "grid";
  TimeDelta silence{};
  boost::json::object state;  // Of the last `switch_state`.
};

std::string FormatSwitchMessage(const SwitchMessage& message);
std::string FormatJoinMessage(const JoinMessage& join);
std::string FormatPositionsMessage(const ReceivedPositions& positions);

}  // namespace ronde::tools
