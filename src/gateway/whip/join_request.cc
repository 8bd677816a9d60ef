#include "gateway/whip/join_request.h"

#include <fmt/ranges.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <ranges>

#include "call/edge/join_request.h"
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

// Fails if a section could never receive anything.
Status CheckReceiveSlots(const std::vector<TrackParameters>& tracks, ViewLayout layout) {
  const size_t audio_count = std::ranges::count(tracks, MediaKind::kAudio, &TrackParameters::kind);
  if (audio_count > kMaxAudioReceiveSlots || tracks.size() - audio_count > kMaxVideoReceiveSlots) {
    return MakeSdpError(fmt::format("expected at most {} audio sections and {} video sections",
                                    kMaxAudioReceiveSlots, kMaxVideoReceiveSlots));
  }
  for (const TrackParameters& track : tracks) {
    if (track.kind != MediaKind::kVideo) continue;
    if (layout == ViewLayout::kManual)
      return Error{ErrorCode::kInvalidArgument,
                   "layout=manual shows no video, because WHEP cannot select sources"};
    if (layout == ViewLayout::kComposite &&
        std::ranges::count(track.formats, Codec::kH264, &PayloadFormat::codec) == 0) {
      return MakeSdpError(
          fmt::format("section mid={} needs H.264 with packetization-mode=1 for layout=composite",
                      QuoteSdpText(track.mid)));
    }
  }
  return kOk;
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
  const auto tracks = ParseTracks(sdp, TrackDirection::kReceive);
  if (!tracks) return tracks.GetError();
  const std::optional<ViewLayout> layout = ParseViewLayout(boost::to_lower_copy(parameters->at("layout")));
  if (!layout) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("query parameter layout={:?}: expected one of {}", parameters->at("layout"),
                             fmt::join(kViewLayoutNames, ", "))};
  }
  if (const Status status = CheckReceiveSlots(*tracks, *layout); !status) return status.GetError();
  std::vector<Codec> codecs;
  for (const TrackParameters& track : *tracks) {
    if (track.kind == MediaKind::kVideo)
      std::ranges::transform(track.formats, std::back_inserter(codecs), &PayloadFormat::codec);
  }
  if (!std::ranges::all_of(codecs, HasSpatialLayers)) codecs.clear();
  return JoinRequest{.token = request.bearer_credential,
                     .sdp = sdp,
                     .view = {*layout},
                     .exclusive_codecs = std::move(codecs)};
}

}  // namespace ronde
