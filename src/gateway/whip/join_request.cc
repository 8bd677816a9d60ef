#include "gateway/whip/join_request.h"

#include <fmt/ranges.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <boost/json/serialize.hpp>
#include <ranges>

#include "call/signalling/client_messages.h"
#include "rtc/sdp/sdp_document.h"
#include "rtc/sdp/session_description.h"

namespace ronde {
namespace {

namespace json = boost::json;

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
Result<json::array> DescribeLayers(const TrackParameters& track, std::string_view rids_text) {
  const Result<std::vector<std::string_view>> rids = ReadRids(track, rids_text);
  if (!rids) return rids.GetError();
  json::array layers;
  for (const std::string_view rid : *rids) {
    const size_t scale = size_t{1} << (rids->size() - 1 - layers.size());
    layers.push_back(json::object{{"rid", rid},
                                  {"width", 1280 / scale},
                                  {"height", 720 / scale},
                                  {"frame_rate", 30},
                                  {"bitrate_kbps", 1500 / scale / scale}});
  }
  return layers;
}

std::string FormatJoin(const ApiRequest& request, std::string_view sdp, json::array sources,
                       std::string_view layout) {
  return json::serialize(json::object{{"type", "join"},
                                      {"version", kSignallingVersion},
                                      {"token", request.bearer_credential},
                                      {"sdp", sdp},
                                      {"sources", std::move(sources)},
                                      {"view", json::object{{"layout", layout}}}});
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

Result<std::string> CreateWhipJoinMessage(const ApiRequest& request) {
  const Result<Parameters> parameters = ReadParameters(request, {{"kind", "camera"}, {"rids", ""}});
  if (!parameters) return parameters.GetError();
  const auto tracks = ParseTracks(request.body, TrackDirection::kSend);
  if (!tracks) return tracks.GetError();
  json::array sources;
  for (const TrackParameters& track : *tracks) {
    json::object source = {{"kind", "microphone"}, {"mid", track.mid}};
    if (track.kind == MediaKind::kVideo) {
      Result<json::array> layers = DescribeLayers(track, parameters->at("rids"));
      if (!layers) return layers.GetError();
      source["kind"] = boost::to_lower_copy(parameters->at("kind"));
      source["measure"] = true;
      source["layers"] = *std::move(layers);
    }
    sources.push_back(std::move(source));
  }
  return FormatJoin(request, request.body, std::move(sources), "manual");
}

Result<std::string> CreateWhepJoinMessage(const ApiRequest& request) {
  const Result<Parameters> parameters = ReadParameters(request, {{"layout", "speaker"}});
  if (!parameters) return parameters.GetError();
  // Players may offer sendrecv, which the edge would take for a source.
  const std::string sdp = boost::ireplace_all_copy(request.body, "a=sendrecv", "a=recvonly");
  if (const auto tracks = ParseTracks(sdp, TrackDirection::kReceive); !tracks) return tracks.GetError();
  return FormatJoin(request, sdp, {}, boost::to_lower_copy(parameters->at("layout")));
}

}  // namespace ronde
