#include "tools/signalling_client/join_message.h"

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

namespace ronde::tools {
namespace {

namespace json = boost::json;

json::array DescribePositions(const ReceivedPositions& positions) {
  json::array entries;
  for (const auto& [source, position] : positions) {
    entries.push_back({{"source", source.ToString()},
                       {"generation", position.generation},
                       {"capture_time_us", position.capture_time.time_since_epoch().count()}});
  }
  return entries;
}

json::object DescribeSource(const DeclaredSource& source) {
  json::object entry = {{"kind", GetName(source.kind)},
                        {"mid", std::to_string(source.track_index)},
                        {"enabled", source.is_enabled}};
  json::array layers;
  for (const VideoFormat& format : source.layers) {
    json::object layer = {{"width", format.width},
                          {"height", format.height},
                          {"frame_rate", format.frame_rate},
                          {"temporal_layers", format.temporal_layer_count},
                          {"bitrate_kbps", format.bitrate.GetKbps()}};
    if (!source.rids.empty()) layer["rid"] = source.rids.at(layers.size());
    layers.emplace_back(std::move(layer));
  }
  if (!layers.empty()) entry["layers"] = std::move(layers);
  return entry;
}

}  // namespace

std::string FormatJoinMessage(const JoinMessage& join) {
  json::object message = join.other_fields;
  message["type"] = "join";
  message["version"] = 1;
  message["sdp"] = join.sdp;
  message["view"].emplace_object()["layout"] = join.layout;
  json::array& sources = message["sources"].emplace_array();
  for (const DeclaredSource& source : join.sources) sources.emplace_back(DescribeSource(source));
  if (join.allows_redirect) message["allow_redirect"] = true;
  if (join.uses_standby) message["use_standby"] = true;
  if (join.resume_token.empty()) {
    message["token"] = join.token;
  } else {
    message["resume"] = {{"token", join.resume_token},
                         {"generation", join.generation},
                         {"positions", DescribePositions(join.positions)}};
    if (join.is_handover) message["resume"].as_object()["handover"] = true;
    if (join.is_standby) message["resume"].as_object()["standby"] = true;
  }
  return json::serialize(message);
}

std::string FormatSwitchMessage(const SwitchMessage& message) {
  return json::serialize(json::object{{"type", "switch"},
                                      {"resume_token", message.resume_token},
                                      {"positions", DescribePositions(message.positions)},
                                      {"view", json::object{{"layout", message.layout}}},
                                      {"silence_ms", message.silence / 1ms},
                                      {"state", message.state}});
}

std::string FormatPositionsMessage(const ReceivedPositions& positions) {
  return json::serialize(json::object{{"type", "positions"}, {"positions", DescribePositions(positions)}});
}

}  // namespace ronde::tools
