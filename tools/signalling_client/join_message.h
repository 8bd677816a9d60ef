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
  // Replaces `token` unless it is empty. The next three fields need it.
  std::string resume_token;
  uint32_t generation = 1;
  ReceivedPositions positions;
  bool is_handover = false;
  bool allows_redirect = false;
  std::string layout = "grid";
  std::string sdp;
  std::vector<DeclaredSource> sources;
  boost::json::object other_fields;
};

std::string FormatJoinMessage(const JoinMessage& join);
std::string FormatPositionsMessage(const ReceivedPositions& positions);

}  // namespace ronde::tools
