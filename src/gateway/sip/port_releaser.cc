#include "gateway/sip/port_releaser.h"

#include "gateway/sip/rtp_port_pool.h"

namespace ronde {
namespace {

constexpr TimeDelta kRetryInterval = 2s;
// Ends long before the quarantine, after which a port may belong to another room.
constexpr TimeDelta kReleaseLifetime = AnnouncedPorts::kQuarantineDuration / 2;

}  // namespace

PortReleaser::PortReleaser(const RoomContext& context)
    : context_(context),
      timer_(context.scheduler, [this] { SendRequests(); }),
      handler_(context.messenger.RegisterRequestHandler<ReleasePortsRequest>(
          [this](const MessageSender&, const ReleasePortsRequest& request, const auto& responder) {
            responder(context_.port_pool.ReleaseInheritedPorts(request.rtp_ports));
          })) {}

void PortReleaser::ReleasePorts(const NodeIdentity& failed_owner, std::string_view sdp) {
  const Result<SipDescription> description = ParseSipDescription(sdp);
  if (!description) return;
  const Timestamp now = context_.scheduler.GetNow();
  PendingRelease& release = releases_[release_count_++] = {failed_owner, now + kReleaseLifetime};
  for (const std::optional<SipStream>& stream : description->streams) {
    if (stream) release.request.rtp_ports.push_back(stream->rtp_address.port);
  }
  timer_.StartNoLaterThan(now + kRetryInterval);
}

void PortReleaser::SendRequests() {
  const Timestamp now = context_.scheduler.GetNow();
  std::erase_if(releases_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
  for (const auto& [number, release] : releases_) {
    const NodeRecord* node = context_.membership.FindNode(release.failed_owner.id);
    if (node == nullptr || node->identity == release.failed_owner) continue;
    context_.messenger.Call(node->identity.id, release.request, kRetryInterval / 2,
                            guard_.Bind([this, number](const Status& status) {
                              if (status) releases_.erase(number);
                            }));
  }
  if (!releases_.empty()) timer_.StartAfter(kRetryInterval);
}

}  // namespace ronde
