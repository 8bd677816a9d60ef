#include <algorithm>
#include <set>

#include "tools/checker/promise_checks.h"

namespace ronde::tools {
namespace {

using RenditionName = std::pair<std::string_view, std::string_view>;  // The call ID and the key.

bool HaveSameTiles(const ClientHistory& client, const ReceivedFrameRecord& frame,
                   const ClientHistory& other_client, const ReceivedFrameRecord& other_frame) {
  return std::ranges::equal(
      GetTiles(client, frame), GetTiles(other_client, other_frame),
      [&](const TileRecord& tile, const TileRecord& other) {
        return tile.capture_time == other.capture_time && tile.is_late == other.is_late &&
               client.sources[tile.source_index] == other_client.sources[other.source_index];
      });
}

}  // namespace

// Samples of different nodes are not simultaneous. Two encodes overlapped for certain if a node lists the
// same epoch of a rendition before and after another node lists that rendition.
void CheckSharedEncode(const RunHistory& history, PromiseFindings& findings) {
  struct Listings {
    std::pair<NodeIdentity, Epoch> latest_owner;
    std::set<std::pair<NodeIdentity, Epoch>> owners;
  };
  std::map<RenditionName, Listings> listings;
  for (const NodeSampleRecord& sample : history.node_samples) {
    if (!sample.has_lease) continue;
    std::set<RenditionName> hosted_names;
    for (const HostedRenditionRecord& rendition : sample.renditions) {
      if (rendition.epoch == Epoch{}) continue;  // Only reserved.
      const RenditionName name{rendition.call_id, rendition.key};
      const std::pair owner{sample.node, rendition.epoch};
      Listings& listing = listings[name];
      const bool has_returned = !listing.owners.insert(owner).second && listing.latest_owner != owner;
      findings.CheckFact(hosted_names.insert(name).second && !has_returned, sample.time, [&] {
        return fmt::format(
            "call={} rendition={}: encoded at once by node {} (epoch {}) and node {} (epoch {})",
            rendition.call_id, rendition.key, ToInteger(sample.node.id), ToInteger(rendition.epoch),
            ToInteger(listing.latest_owner.first.id), ToInteger(listing.latest_owner.second));
      });
      listing.latest_owner = owner;
    }
  }
}

void CheckSharedEncode(const ViewerRecord& viewer, PromiseFindings& findings) {
  for (const ReceivedFrameRecord& frame : viewer.client.received_frames) {
    const ReceivedStreamRecord& stream = viewer.GetStream(frame);
    if (!stream.rendition) continue;
    const RenditionFrame& first = viewer.call.GetRenditionFrame(stream, frame.frame_number);
    const bool is_same_frame =
        frame.capture_time == first.record->capture_time && frame.is_keyframe == first.record->is_keyframe &&
        HaveSameTiles(viewer.client, frame, viewer.call.history.clients[first.viewer_index], *first.record);
    findings.CheckFact(is_same_frame, frame.exit_time, [&] {
      return fmt::format(
          "{} rendition={} epoch={}: frame_number={} differs from the one that client={} received",
          viewer.call.DescribeViewer(viewer.client_index, frame.exit_time), stream.rendition->ToString(),
          ToInteger(stream.epoch), frame.frame_number, first.viewer_index);
    });
  }
}

}  // namespace ronde::tools
