#pragma once

#include <limits>
#include <optional>

#include "cluster/membership/message.h"

namespace ronde {

// Stands for a controller that is not known yet. A request to it fails as kUnavailable.
inline constexpr NodeIdentity kUnknownController{NodeId{std::numeric_limits<uint32_t>::max()}};

// What a node knows of the nodes of other cells. Each question about an unknown node or call starts a lookup,
// whose result reaches the Membership's observers. See docs/develop/remote-edges.md.
class RemoteNodes {
 public:
  virtual ~RemoteNodes() = default;

  virtual bool IsRemote(NodeId node_id) const = 0;
  // These two accept local nodes too. The round trip is that to the node's cell, and zero for the local one.
  virtual std::string_view GetRegion(NodeId node_id) const = 0;
  virtual TimeDelta GetRoundTrip(NodeId node_id) const = 0;

  // An unknown incarnation is neither.
  virtual bool IsLive(const NodeIdentity& node) = 0;
  virtual bool IsRevoked(const NodeIdentity& node) = 0;
  // Returns the newest incarnation that is not revoked. Sets `is_pending` while a lookup may still find one.
  virtual std::optional<MessageSender> ResolveNode(NodeId node_id, bool& is_pending) = 0;
  virtual void HandleSender(const MessageSender& sender) = 0;

  // Returns no value if the call's home is the local cell, and kUnknownController during a lookup. A call
  // without a home gets one.
  virtual std::optional<NodeIdentity> FindRemoteController(const CallId& call_id) = 0;
  // Resolves the home again, after it has refused a request as `wrong_home` or has long been silent.
  virtual void RefreshHome(const CallId& call_id) = 0;
};

}  // namespace ronde
