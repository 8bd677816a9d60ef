#include "gateway/whip/join_request.h"

#include <fmt/ranges.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <ranges>

#include "rtc/sdp/sdp_document.h"
#include "rtc/sdp/session_description.h"

namespace ronde {
namespace {

using Parameters = std::map<std::string, std::string>;

// Returns `defaults` with the values of the query.
Result<Parameters> ReadParameters(const ApiRequest& request, Parameters defaults) {
  for (const auto& [name, value] : request.query_parameters) {
    if (!defaults.contains(name)) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("unknown query parameter {:?}: expected one of {}", name,
                               fmt::join(defaults | std::views::keys, ", "))};
    }
    defaults[name] = value;
  }
  return defaults;
}

// Returns the RIDs, smallest layer first. An offer does not say which layer is the smallest.
Result<std::vector<std::string_view>> ReadRids(const TrackParameters& track, std::string_view rids_text) {
  if (track.layers.size() == 1) return std::vector<std::string_view>{track.layers.front().rid};
  std::vector<std::string_view> rids = SplitSdpFields(rids_text, ",");
  if (rids.size() == track.layers.size()) return rids;
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("the offer has the simulcast layers {}: list them, smallest first, in the query "
                           "parameter rids",
                           fmt::join(track.layers | std::views::transform(&LayerParameters::rid), ","))};
}

// The formats apply until the edge has measured the first frames.
Result<SourceDeclaration> DeclareVideoSource(const TrackParameters& track, const Parameters& parameters) {
  const std::optional<SourceKind> kind = ParseSourceKind(boost::to_lower_copy(parameters.at("kind")));
  if (kind != SourceKind::kCamera && kind != SourceKind::kScreen) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("query parameter kind={:?}: expected camera or screen", parameters.at("kind"))};
  }
  const Result<std::vector<std::string_view>> rids = ReadRids(track, parameters.at("rids"));
  if (!rids) return rids.GetError();
  if (rids->size() > kMaxSimulcastLayers) {
    return MakeSdpError(fmt::format("section mid={} has {} simulcast layers, more than the limit of {}",
                                    QuoteSdpText(track.mid), rids->size(), kMaxSimulcastLayers));
  }
  SourceDeclaration source{.kind = *kind, .mid = track.mid, .is_measured = true};
  for (const std::string_view rid : *rids) {
    const int scale = 1 << (rids->size() - 1 - source.rids.size());
    source.rids.emplace_back(rid);
    source.formats.push_back({static_cast<uint16_t>(1280 / scale), static_cast<uint16_t>(720 / scale), 30, 1,
                              DataRate::FromKbps(1500 / scale / scale)});
  }
  return source;
}

// Fails unless each accepted section has the direction `expected_direction`.
Result<std::vector<TrackParameters>> ParseTracks(std::string_view sdp, TrackDirection expected_direction) {
  const Result<SessionDescription> offer = ParseSessionDescription(sdp);
  if (!offer) return offer.GetError();
  std::vector<TrackParameters> tracks;
  for (const MediaDescription& section : offer->sections) {
    // RFC 9725, section 4.4: without an error, an encoder would publish only its audio and not notice.
    if (!section.track && section.media != "application") {
      return MakeSdpError(fmt::format("section mid={} is inactive, or has no supported codec and profile",
                                      QuoteSdpText(section.mid)));
    }
    if (!section.track) continue;
    if (section.track->direction != expected_direction) {
      return MakeSdpError(fmt::format("section mid={} must be {}", QuoteSdpText(section.mid),
                                      expected_direction == TrackDirection::kSend ? "sendonly" : "recvonly"));
    }
    tracks.push_back(*section.track);
  }
  return tracks;
}

}  // namespace

Result<JoinRequest> CreateWhipJoinRequest(const ApiRequest& request) {
  const Result<Parameters> parameters = ReadParameters(request, {{"kind", "camera"}, {"rids", ""}});
  if (!parameters) return parameters.GetError();
  const auto tracks = ParseTracks(request.body, TrackDirection::kSend);
  if (!tracks) return tracks.GetError();
  JoinRequest join{.token = request.bearer_credential, .sdp = request.body, .view = {ViewLayout::kManual}};
  for (const TrackParameters& track : *tracks) {
    if (std::ranges::count(*tracks, track.kind, &TrackParameters::kind) > 1)
      return MakeSdpError("expected at most one audio section and one video section");
    Result<SourceDeclaration> source = track.kind == MediaKind::kVideo
                                           ? DeclareVideoSource(track, *parameters)
                                           : SourceDeclaration{SourceKind::kMicrophone, track.mid};
    if (!source) return source.GetError();
    join.sources.push_back(*std::move(source));
  }
  return join;
}

Result<JoinRequest> CreateWhepJoinRequest(const ApiRequest& request) {
  const Result<Parameters> parameters = ReadParameters(request, {{"layout", "speaker"}});
  if (!parameters) return parameters.GetError();
  // Players may offer sendrecv, which the edge would take for a source.
  const std::string sdp = boost::ireplace_all_copy(request.body, "a=sendrecv", "a=recvonly");
  if (const auto tracks = ParseTracks(sdp, TrackDirection::kReceive); !tracks) return tracks.GetError();
  const std::optional<ViewLayout> layout = ParseViewLayout(boost::to_lower_copy(parameters->at("layout")));
  if (!layout) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("query parameter layout={:?}: expected one of {}", parameters->at("layout"),
                             fmt::join(kViewLayoutNames, ", "))};
  }
  return JoinRequest{.token = request.bearer_credential, .sdp = sdp, .view = {*layout}};
}

}  // namespace ronde
