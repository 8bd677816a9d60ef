#include "call/signalling/client_messages.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/parse.hpp>

#include "base/auth/tokens.h"
#include "call/signalling/json_reader.h"

namespace ronde {
namespace {

constexpr int64_t kMaxDimension = 8192;
constexpr int64_t kMaxFrameRate = 120;
constexpr int64_t kMaxGeneration = INT32_MAX;
constexpr int64_t kMaxExactInteger = int64_t{1} << 53;
constexpr size_t kMaxPositions = 256;
// Two for each layer of a camera and of a screen.
constexpr size_t kMaxKeyframeRequestCount = size_t{4} * kMaxSimulcastLayers;

SourceId ReadSourceId(const JsonReader& reader) {
  const std::optional<SourceId> source = SourceId::Parse(reader.ReadString("source"));
  if (!source)
    reader.RejectField("source", R"("composite", "<participant_id>:camera" or "<participant_id>:screen")");
  return source.value_or(SourceId{});
}

SourceKind ReadSourceKind(const JsonReader& reader) {
  const SourceKind kind = ParseSourceKind(reader.ReadString("kind")).value_or(SourceKind::kComposite);
  if (kind == SourceKind::kComposite) reader.RejectField("kind", R"("microphone", "camera" or "screen")");
  return kind;
}

View ReadView(const JsonReader& reader) {
  const std::optional<ViewLayout> layout = ParseViewLayout(reader.ReadString("layout"));
  if (!layout) {
    reader.RejectField("layout", fmt::format("one of {}", fmt::join(kViewLayoutNames, ", ")));
    return {};
  }
  View view{*layout};
  for (const JsonReader& subscription : reader.ReadObjects("subscriptions", kMaxVideoReceiveSlots)) {
    view.subscriptions.push_back(
        {ReadSourceId(subscription),
         static_cast<uint16_t>(subscription.ReadInteger("height", 1, kMaxDimension)),
         static_cast<uint8_t>(subscription.ReadInteger("frame_rate", 1, kMaxFrameRate, 30)),
         view.subscriptions.empty()});
  }
  return view;
}

SourceDeclaration ReadSourceDeclaration(const JsonReader& reader) {
  SourceDeclaration source{ReadSourceKind(reader), reader.ReadString("mid"),
                           reader.ReadBoolean("enabled", true)};
  if (source.kind == SourceKind::kMicrophone) return source;
  source.is_measured = reader.ReadBoolean("measure", false);
  for (const JsonReader& layer : reader.ReadObjects("layers", kMaxSimulcastLayers)) {
    source.rids.push_back(layer.ReadString("rid", ""));
    source.formats.push_back(
        {static_cast<uint16_t>(layer.ReadInteger("width", 1, kMaxDimension)),
         static_cast<uint16_t>(layer.ReadInteger("height", 1, kMaxDimension)),
         static_cast<uint8_t>(layer.ReadInteger("frame_rate", 1, kMaxFrameRate)),
         static_cast<uint8_t>(layer.ReadInteger("temporal_layers", 1, kMaxTemporalLayers, 1)),
         DataRate::FromKbps(layer.ReadInteger("bitrate_kbps", 1, kMaxBitrateKbps))});
  }
  if (source.formats.empty() || !std::ranges::is_sorted(source.formats, {}, &VideoFormat::height)) {
    reader.RejectField("layers", "1 to 3 layers, smallest first");
  }
  return source;
}

SourcePositions ReadPositions(const JsonReader& reader) {
  SourcePositions positions;
  for (const JsonReader& entry : reader.ReadObjects("positions", kMaxPositions)) {
    const SourceId source = ReadSourceId(entry);
    positions[source] = {
        static_cast<uint32_t>(
            entry.ReadInteger("generation", 0, source == kCompositeSource ? 0 : kMaxGeneration)),
        CaptureTime(TimeDelta(entry.ReadInteger("capture_time_us", -kMaxExactInteger, kMaxExactInteger)))};
  }
  return positions;
}

DataPosition ReadLastData(const JsonReader& message) {
  if (!message.HasField("last_data")) return {};
  const JsonReader reader = message.ReadObject("last_data");
  return {reader.ReadString("sequencer"),
          static_cast<uint64_t>(reader.ReadInteger("number", 0, kMaxExactInteger))};
}

JoinRequest ReadJoin(const JsonReader& reader) {
  if (reader.ReadInteger("version", 0, INT32_MAX) != kSignallingVersion) {
    reader.RejectField("version", fmt::to_string(kSignallingVersion));
  }
  JoinRequest join;
  if (reader.HasField("resume")) {
    const JsonReader resume = reader.ReadObject("resume");
    join.resume = {resume.ReadString("token"),
                   static_cast<uint32_t>(resume.ReadInteger("generation", 2, kMaxGeneration)),
                   ReadPositions(resume),
                   resume.ReadBoolean("handover", false),
                   resume.ReadBoolean("standby", false),
                   ReadLastData(resume)};
    if (join.resume->is_handover && join.resume->is_standby)
      resume.RejectField("standby", "false in a handover");
  } else {
    join.token = reader.ReadString("token");
    if (reader.HasField("client_id")) {
      join.sequence = {static_cast<uint64_t>(reader.ReadInteger("client_id", 1, int64_t{1} << 53)),
                       static_cast<uint32_t>(reader.ReadInteger("join_number", 0, UINT32_MAX))};
    }
  }
  join.sdp = reader.ReadString("sdp");
  join.has_video_orientation = reader.ReadBoolean("video_orientation", false);
  join.needs_participant_list = reader.ReadBoolean("list_participants", false);
  join.accepts_list_changes = reader.ReadBoolean("list_changes", false);
  join.allows_redirect = reader.ReadBoolean("allow_redirect", false);
  join.uses_standby = reader.ReadBoolean("use_standby", false);
  join.selects_region = reader.ReadBoolean("select_region", false);
  for (const JsonReader& entry : reader.ReadObjects("sources", 3)) {
    SourceDeclaration source = ReadSourceDeclaration(entry);
    for (const SourceDeclaration& earlier : join.sources) {
      if (earlier.kind == source.kind) entry.RejectField("kind", "unique");
      if (earlier.mid == source.mid) entry.RejectField("mid", "unique");
    }
    join.sources.push_back(std::move(source));
  }
  if (reader.HasField("view")) join.view = ReadView(reader.ReadObject("view"));
  return join;
}

SwitchState ReadSwitchState(const JsonReader& message) {
  SwitchState state;
  if (!message.HasField("state")) return state;
  const JsonReader reader = message.ReadObject("state");
  if (reader.HasField("downlink_kbps"))
    state.downlink_rate = DataRate::FromKbps(reader.ReadInteger("downlink_kbps", 1, kMaxBitrateKbps));
  for (const JsonReader& request : reader.ReadObjects("keyframe_requests", kMaxKeyframeRequestCount)) {
    state.keyframe_requests.push_back(
        {ReadSourceKind(request), static_cast<int>(request.ReadInteger("layer", 0, kMaxSimulcastLayers - 1)),
         WallTime(TimeDelta(request.ReadInteger("time_us", 0, kMaxExactInteger)))});
  }
  return state;
}

SwitchRequest ReadSwitch(const JsonReader& reader) {
  SwitchRequest request{.resume_token = reader.ReadString("resume_token"),
                        .positions = ReadPositions(reader),
                        .view = ReadView(reader.ReadObject("view")),
                        .silence = reader.ReadInteger("silence_ms", 0, INT32_MAX, 0) * 1ms,
                        .state = ReadSwitchState(reader),
                        .is_handover = reader.ReadBoolean("handover", false),
                        .last_data = ReadLastData(reader)};
  for (const JsonReader& source : reader.ReadObjects("sources", 3))
    request.enabled_sources[ReadSourceKind(source)] = source.ReadBoolean("enabled", true);
  return request;
}

std::string ReadLimitedString(const JsonReader& reader, std::string_view key, size_t max_size,
                              std::optional<std::string_view> default_value = {}) {
  std::string text = reader.ReadString(key, default_value);
  if (text.size() > max_size)
    reader.RejectField(key, fmt::format("at most {} bytes, not {}", max_size, text.size()));
  return text;
}

DataMessage ReadData(const JsonReader& reader) {
  DataMessage data{.topic = ReadLimitedString(reader, "topic", DataMessage::kMaxTopicSize, ""),
                   .payload = ReadLimitedString(reader, "payload", DataMessage::kMaxPayloadSize)};
  for (const JsonReader& recipient : reader.ReadObjects("recipients", DataMessage::kMaxRecipientCount))
    data.recipients.push_back(ReadLimitedString(recipient, "identity", kMaxNameSize));
  // Otherwise a private message whose list is empty by mistake would reach everybody.
  if (reader.HasField("recipients") && data.recipients.empty())
    reader.RejectField("recipients", "absent or not empty");
  return data;
}

ClientMessage ReadMessage(const JsonReader& reader) {
  const std::string type = reader.ReadString("type");
  if (type == "join") return ReadJoin(reader);
  if (type == "preview") return PreviewMessage{reader.ReadString("token")};
  if (type == "view") return ViewMessage{ReadView(reader.ReadObject("view"))};
  if (type == "source") return SourceMessage{ReadSourceKind(reader), reader.ReadBoolean("enabled")};
  if (type == "positions") return PositionsMessage{ReadPositions(reader)};
  const RequestHeader header{static_cast<uint32_t>(reader.ReadInteger("request_id", 0, UINT32_MAX, 0)),
                             reader.ReadString("expected_call_id", "")};
  if (type == "roster") {
    RosterMessage message{static_cast<uint32_t>(reader.ReadInteger("offset", 0, INT32_MAX, 0)), header};
    if (const int64_t id = reader.ReadInteger("start_after", 0, INT64_MAX, -1); id >= 0)
      message.start_after = ParticipantId{static_cast<uint64_t>(id)};
    return message;
  }
  if (type == "data") return PublishDataMessage{ReadData(reader), header};
  if (type == "recording") return RecordingMessage{reader.ReadBoolean("enabled"), header};
  if (type == "moderate") {
    return ModerateMessage{{reader.ReadString("action"), reader.ReadString("identity", ""),
                            reader.HasField("body") ? reader.ReadObject("body").SerializeObject() : "{}",
                            reader.ReadString("call_id", "")},
                           header};
  }
  if (type == "commit") return CommitMessage{ReadSwitchState(reader)};
  if (type == "ready") return ReadyMessage{};
  if (type == "switch") return ReadSwitch(reader);
  if (type == "leave") return LeaveMessage{};
  if (type != "ping")
    reader.RejectField("type",
                       "one of join, preview, view, source, positions, roster, data, recording, moderate, "
                       "commit, ready, switch, ping, leave");
  return PingMessage{};
}

}  // namespace

Result<ClientMessage> ParseClientMessage(std::string_view text) {
  if (text.size() > kMaxSignallingMessageSize) {
    return Error{ErrorCode::kInvalidArgument, fmt::format("message has {} bytes, more than the limit of {}",
                                                          text.size(), kMaxSignallingMessageSize)};
  }
  boost::json::error_code parse_error;
  const boost::json::value value = boost::json::parse(text, parse_error);
  if (parse_error)
    return Error{ErrorCode::kInvalidArgument, "message is not valid JSON: " + parse_error.message()};
  std::optional<Error> error;
  ClientMessage message = ReadMessage(JsonReader(value, "message", error));
  if (error) return *error;
  return message;
}

}  // namespace ronde
