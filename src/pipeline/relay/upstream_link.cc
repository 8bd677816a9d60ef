#include "pipeline/relay/upstream_link.h"

#include <algorithm>

#include "base/failover_budget.h"

namespace ronde {
namespace {

constexpr int kRefreshTicks = 5;
// A stream that stops triggers a refresh this early, which halves the time to detect an unreachable parent.
constexpr int kFrameSilenceTicks = 2;
// The control channel retransmits a request for this long, so an earlier repetition would only add load.
constexpr int kChannelLifetimeTicks = kControlChannelLifetime / kRelayTickInterval;
// The membership may not have listed the parent when the first request was sent.
constexpr int kAttachRetryTicks = 2;
// At least 600 ms. With less, a stall that is too short for a revocation moves streams and costs keyframes.
constexpr int kResponseTimeoutTicks = kSilenceTimeout / kRelayTickInterval + 1;
// Leaves a parent the time to repair its own route.
constexpr int kDisconnectedTimeoutTicks = 5;
constexpr int kMaxRedirectCount = 32;
constexpr size_t kMaxExcludedNodes = 8;

bool ContainsNode(const std::vector<NodeId>& nodes, NodeId node_id) {
  return std::ranges::find(nodes, node_id) != nodes.end();
}

}  // namespace

UpstreamLink::UpstreamLink(RelayContext& context, const StreamLocation& location)
    : context_(context), location_(location), parent_(location.origin) {}

UpstreamLink::~UpstreamLink() { SendUnsubscribe(); }

void UpstreamLink::SendRequest(std::optional<FramePosition> position, bool needs_keyframe,
                               bool accepts_replay) {
  context_.messenger.Send(
      parent_.id, SubscribeMessage{location_, position, needs_keyframe, excluded_nodes_, accepts_replay});
  is_request_due_ = false;
  is_awaiting_response_ = true;
  is_request_in_channel_ = context_.membership.IsLive(parent_) || context_.membership.IsRemote(parent_.id);
  has_frame_since_request_ = false;
  ticks_since_request_ = 0;
}

void UpstreamLink::HandleRoute(const NodeIdentity& sender, const RouteMessage& message) {
  if (sender != parent_) return;
  is_awaiting_response_ = false;
  unanswered_ticks_ = 0;

  route_ = {.ancestors = {parent_.id}};
  // These refusals end with the timeout of a disconnected route, which limits the rate of attempts.
  if (message.location != location_ || ContainsNode(message.parent_route.ancestors, context_.self.id)) return;
  if (message.redirect_node) {
    if (++redirect_count_ > kMaxRedirectCount) return;
    SetParent(*message.redirect_node);
    // A node of another cell learns of a revocation later than this one may have.
    if (context_.membership.IsRevoked(parent_)) HandleNodeRevoked(parent_);
    return;
  }
  is_attaching_ = false;
  route_ = message.parent_route;
  route_.ancestors.push_back(parent_.id);
  if (!route_.is_connected) return;
  disconnected_ticks_ = 0;
  redirect_count_ = 0;
  excluded_nodes_.clear();
}

void UpstreamLink::HandleFrame(const NodeIdentity& sender) {
  if (sender != parent_) return;
  has_frame_since_request_ = true;
  ticks_since_frame_ = 0;
  unanswered_ticks_ = 0;
}

void UpstreamLink::HandleNodeRevoked(const NodeIdentity& node) {
  if (node == parent_ && node != location_.origin) ReplaceFailedParent();
}

void UpstreamLink::HandleTick() {
  ++ticks_since_request_;
  ticks_since_frame_ = std::min(ticks_since_frame_ + 1, kFrameSilenceTicks);
  if (is_awaiting_response_) ++unanswered_ticks_;
  if (!route_.is_connected) ++disconnected_ticks_;
  // On a congested network another parent would be as slow, and a move costs messages and a keyframe.
  const auto congestion_ticks =
      static_cast<int>(2 * context_.messenger.GetCongestionDelay() / kRelayTickInterval);
  // A handshake and a request. Each node below the one that receives from another region waits for that one.
  const auto count_path_ticks = [this](NodeId node_id) {
    return static_cast<int>((2 * context_.membership.GetRoundTrip(node_id) + kRelayTickInterval / 2) /
                            kRelayTickInterval);
  };
  const int response_ticks = kResponseTimeoutTicks + congestion_ticks + count_path_ticks(parent_.id);
  // The origin has no replacement.
  if (parent_ == location_.origin && is_awaiting_response_ && is_request_in_channel_) {
    if (unanswered_ticks_ >= response_ticks) route_ = {};
    if (ticks_since_request_ < kChannelLifetimeTicks) return;
    is_request_due_ = true;
  }
  if (unanswered_ticks_ >= response_ticks ||
      disconnected_ticks_ >=
          kDisconnectedTimeoutTicks + congestion_ticks + count_path_ticks(location_.origin.id)) {
    return ReplaceFailedParent();
  }
  const int request_interval_ticks = (is_attaching_ ? kAttachRetryTicks : kRefreshTicks) + congestion_ticks;
  is_request_due_ |=
      ticks_since_request_ >= std::min(request_interval_ticks, kChannelLifetimeTicks) ||
      (congestion_ticks == 0 && has_frame_since_request_ && ticks_since_frame_ == kFrameSilenceTicks);
}

void UpstreamLink::SetParent(NodeIdentity parent) {
  if (parent != parent_) SendUnsubscribe();
  parent_ = parent;
  route_ = {};
  is_attaching_ = true;
  is_request_due_ = true;
  is_awaiting_response_ = false;
  unanswered_ticks_ = 0;
  disconnected_ticks_ = 0;
}

void UpstreamLink::ReplaceFailedParent() {
  context_.counters.Increment("relay_parent_failures");
  if (parent_ != location_.origin) {
    if (excluded_nodes_.size() == kMaxExcludedNodes) excluded_nodes_.erase(excluded_nodes_.begin());
    excluded_nodes_.push_back(parent_.id);
  } else {
    excluded_nodes_.clear();
  }
  redirect_count_ = 0;
  SetParent(location_.origin);
}

void UpstreamLink::SendUnsubscribe() {
  if (!context_.membership.IsRevoked(parent_)) {
    context_.messenger.Send(parent_.id, UnsubscribeMessage{location_.stream_id});
  }
}

}  // namespace ronde
