#pragma once

#include <functional>
#include <string>
#include <unordered_map>
#include <unordered_set>

#include "history/run_history.h"

namespace ronde {

class PacketlessConnection;

// Stands in for the UDP path between a client without media and its node.
struct PacketlessLink {
  DataRate downlink_rate;
  // Runs when a client with media would stop receiving packets from the node.
  std::function<void()> on_silence;
  PacketlessConnection* connection = nullptr;  // The node's end, while it exists.
};

// The calls of a simulation that have no media, and the links of their clients.
struct MediaSample {
  std::unordered_set<CallId> calls_without_media;
  // By the ICE username fragment of the client's offer.
  std::unordered_map<std::string, std::weak_ptr<PacketlessLink>> links;
};

// See `RemoveMediaOutsideSample`.
MediaSample SelectMediaSample(double media_share, RunHistory& history);

}  // namespace ronde
