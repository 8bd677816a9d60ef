#include "rtc/rtmp/rtmp_publisher.h"

#include <fmt/format.h>

#include <algorithm>

#include "rtc/rtp/avc_configuration.h"
#include "rtc/rtp/h264_syntax.h"

// Sections are those of Adobe's RTMP specification 1.0. The payloads of audio and video are the bodies of FLV
// tags (FLV specification 10.1, annex E.4).
namespace ronde {
namespace {

constexpr uint8_t kVersion = 3;
constexpr size_t kHandshakeSize = 1536;
constexpr size_t kChunkSize = 4096;
constexpr size_t kMaxInputMessageSize = 64 << 10;
constexpr size_t kMaxCodeSize = 64;

constexpr double kConnectTransaction = 1;
constexpr double kReleaseTransaction = 2;
constexpr double kAnnounceTransaction = 3;
constexpr double kCreateTransaction = 4;
constexpr double kNoTransaction = 0;

// Servers also send these with the level "status" or "warning".
constexpr auto kRefusalCodes = std::to_array<std::string_view>(
    {"NetConnection.Connect.AppShutdown", "NetConnection.Connect.Closed", "NetConnection.Connect.Failed",
     "NetConnection.Connect.IdleTimeOut", "NetConnection.Connect.Rejected", "NetStream.Connect.Closed",
     "NetStream.Failed", "NetStream.Publish.BadName", "NetStream.Publish.Denied", "NetStream.Publish.Failed",
     "NetStream.Publish.Rejected"});

constexpr uint16_t kPingRequest = 6;
constexpr uint16_t kPingResponse = 7;

constexpr uint8_t kAvcCodecId = 7;
constexpr uint8_t kAacCodecId = 10;
constexpr uint8_t kAvcKeyframe = 0x10 | kAvcCodecId;
constexpr uint8_t kAvcInterFrame = 0x20 | kAvcCodecId;
// The rate, size and channel bits are fixed for AAC.
constexpr uint8_t kAacFrame = kAacCodecId << 4 | 0x0f;
constexpr uint8_t kSequenceHeader = 0;
constexpr uint8_t kMediaData = 1;

template <typename T>
T GetArgument(const std::vector<AmfValue>& values, size_t index) {
  const T* value = index < values.size() ? std::get_if<T>(&values[index]) : nullptr;
  return value != nullptr ? *value : T();
}

std::string GetProperty(const AmfObject& object, std::string_view name) {
  const auto entry = object.find(name);
  const auto* text = entry != object.end() ? std::get_if<std::string>(&entry->second) : nullptr;
  return text != nullptr ? *text : "";
}

Bytes CreateBody(std::initializer_list<uint8_t> header, ByteView data) {
  Bytes body = header;
  AppendBytes(body, data);
  return body;
}

}  // namespace

RtmpPublisher::RtmpPublisher(RtmpDestination destination, RtmpMediaFormat format)
    : destination_(std::move(destination)),
      format_(std::move(format)),
      reader_(kMaxInputMessageSize),
      output_(1 + kHandshakeSize) {
  // C0 and C1 (section 5.2). The server only echoes the random bytes, so they may be zero.
  output_.front() = kVersion;
}

Result<ByteView> RtmpPublisher::ContinueHandshake(ByteView input) {
  constexpr size_t kFirstPartSize = 1 + kHandshakeSize;
  constexpr size_t kTotalSize = kFirstPartSize + kHandshakeSize;
  const size_t previous_size = handshake_.size();
  const size_t size = std::min(input.size(), kTotalSize - previous_size);
  AppendBytes(handshake_, input.first(size));
  if (!handshake_.empty() && handshake_.front() != kVersion)
    return Error{ErrorCode::kUnavailable, "the destination does not answer with RTMP version 3"};
  if (previous_size < kFirstPartSize && handshake_.size() >= kFirstPartSize)
    AppendBytes(output_, ByteView(handshake_).subspan(1, kHandshakeSize));
  if (handshake_.size() < kTotalSize) return ByteView();
  stage_ = Stage::kConnecting;
  WriteControl(RtmpMessageType::kSetChunkSize, kChunkSize);
  // Some servers take only a client that names itself as Flash Media Live Encoder.
  WriteCommand(0, {"connect", kConnectTransaction,
                   AmfObject{{"app", destination_.application},
                             {"type", "nonprivate"},
                             {"flashVer", "FMLE/3.0 (compatible; Ronde)"},
                             {"tcUrl", destination_.FormatApplicationUrl()}}});
  return input.subspan(size);
}

Status RtmpPublisher::HandleInput(ByteView input) {
  received_size_ += static_cast<uint32_t>(input.size());
  const Result<ByteView> chunks = stage_ == Stage::kHandshake ? ContinueHandshake(input) : input;
  const Result<std::vector<RtmpMessage>> messages =
      chunks ? reader_.ReadMessages(*chunks) : chunks.GetError();
  if (!messages) return messages.GetError();
  for (const RtmpMessage& message : *messages) {
    if (Status status = HandleMessage(message); !status) return status;
  }
  if (window_size_ != 0 && received_size_ - acknowledged_size_ >= window_size_) {
    acknowledged_size_ = received_size_;
    WriteControl(RtmpMessageType::kAcknowledgement, received_size_);
  }
  return kOk;
}

Status RtmpPublisher::HandleMessage(const RtmpMessage& message) {
  ByteReader reader(message.payload);
  switch (message.type) {
    case RtmpMessageType::kWindowSize:
      window_size_ = reader.ReadInteger<uint32_t>();
      return kOk;
    case RtmpMessageType::kSetPeerBandwidth:
      WriteControl(RtmpMessageType::kWindowSize, reader.ReadInteger<uint32_t>());
      return kOk;
    case RtmpMessageType::kUserControl:
      if (reader.ReadInteger<uint16_t>() == kPingRequest)
        WriteMessage(message.type, 0, {}, CreateBody({0, kPingResponse}, reader.ReadBytes(4)));
      return kOk;
    case RtmpMessageType::kAmf3Command:
      // After a format byte, it has AMF0 values too, unless `connect` has asked for AMF3.
      reader.ReadBytes(1);
      [[fallthrough]];
    case RtmpMessageType::kCommand: {
      const Result<std::vector<AmfValue>> values = ReadAmfValues(reader.GetRemaining());
      return values ? HandleCommand(*values) : values.GetError();
    }
    default:
      return kOk;
  }
}

Status RtmpPublisher::HandleCommand(const std::vector<AmfValue>& values) {
  const auto name = GetArgument<std::string>(values, 0);
  const auto transaction = GetArgument<double>(values, 1);
  const auto information = GetArgument<AmfObject>(values, 3);
  const std::string code = GetProperty(information, "code");
  const std::string& key = destination_.stream_key;
  // The two calls before createStream are not in the specification, and a server may lack them.
  if ((name == "_error" && transaction != kReleaseTransaction && transaction != kAnnounceTransaction) ||
      (name == "onStatus" &&
       (GetProperty(information, "level") == "error" || std::ranges::count(kRefusalCodes, code) > 0)))
    return MakeRefusal(code);
  // Before the start, an unpublish notice is about the publisher that releaseStream has dropped.
  if (name == "close" || (name == "onStatus" && IsPublishing() && code == "NetStream.Unpublish.Success"))
    return Error{ErrorCode::kUnavailable, "the destination has ended the stream"};
  if (name == "_result" && stage_ == Stage::kConnecting && transaction == kConnectTransaction) {
    stage_ = Stage::kCreatingStream;
    // It asks the server to drop an earlier publisher of the key, such as a node that hangs.
    WriteCommand(0, {"releaseStream", kReleaseTransaction, {}, key});
    WriteCommand(0, {"FCPublish", kAnnounceTransaction, {}, key});
    WriteCommand(0, {"createStream", kCreateTransaction, {}});
  } else if (name == "_result" && stage_ == Stage::kCreatingStream && transaction == kCreateTransaction) {
    const auto stream_id = GetArgument<double>(values, 3);
    if (!(stream_id >= 0 && stream_id <= UINT32_MAX))
      return Error{ErrorCode::kUnavailable, "the destination has returned an invalid stream ID"};
    stream_id_ = static_cast<uint32_t>(stream_id);
    stage_ = Stage::kStarting;
    WriteCommand(stream_id_, {"publish", kNoTransaction, {}, key, "live"});
  } else if (name == "onStatus" && stage_ == Stage::kStarting && code == "NetStream.Publish.Start") {
    stage_ = Stage::kPublishing;
  }
  return kOk;
}

// Servers repeat the key in the description, so only a code of the usual form is reported.
Error RtmpPublisher::MakeRefusal(const std::string& code) const {
  const auto is_code_character = [](char character) {
    return std::isalpha(static_cast<uint8_t>(character)) != 0 || character == '.';
  };
  const bool is_usual = code.starts_with("Net") && code.size() <= kMaxCodeSize &&
                        std::ranges::all_of(code, is_code_character) &&
                        code.find(destination_.stream_key) == std::string::npos;
  return {ErrorCode::kPermissionDenied, fmt::format("the destination has refused the stream{}{}",
                                                    is_usual ? " with " : "", is_usual ? code : "")};
}

void RtmpPublisher::WriteMessage(RtmpMessageType type, uint32_t stream_id, TimeDelta time, Bytes payload) {
  AppendRtmpChunks(output_, {type, stream_id, static_cast<uint32_t>(time / 1ms), std::move(payload)},
                   kChunkSize);
}

void RtmpPublisher::WriteControl(RtmpMessageType type, uint32_t value) {
  Bytes payload;
  AppendBigEndian(payload, value);
  WriteMessage(type, 0, {}, std::move(payload));
}

void RtmpPublisher::WriteCommand(uint32_t stream_id, const std::vector<AmfValue>& values) {
  WriteMessage(RtmpMessageType::kCommand, stream_id, {}, WriteAmfValues(values));
}

void RtmpPublisher::WriteStreamHeaders(const Frame& keyframe, TimeDelta time) {
  const auto convert = [](auto number) { return static_cast<double>(number); };
  const AmfObject metadata = {{"width", convert(keyframe.width)},
                              {"height", convert(keyframe.height)},
                              {"framerate", convert(format_.frame_rate)},
                              {"videocodecid", convert(kAvcCodecId)},
                              {"videodatarate", convert(format_.video_rate.GetKbps())},
                              {"audiocodecid", convert(kAacCodecId)},
                              {"audiodatarate", convert(format_.audio_rate.GetKbps())},
                              {"audiosamplerate", convert(format_.sample_rate)},
                              {"encoder", "Ronde"}};
  Bytes data = WriteAmfValues({"@setDataFrame", "onMetaData"});
  AppendAmfEcmaArray(data, metadata);
  WriteMessage(RtmpMessageType::kData, stream_id_, time, std::move(data));
  WriteMessage(RtmpMessageType::kAudio, stream_id_, time,
               CreateBody({kAacFrame, kSequenceHeader}, format_.audio_specific_config));
}

void RtmpPublisher::WriteVideo(const Frame& frame, TimeDelta time) {
  RONDE_CHECK(IsPublishing() && (frame.is_keyframe || !video_configuration_.empty()));
  // The three zeros are the composition time offset, since there are no B-frames.
  if (frame.is_keyframe) {
    if (video_configuration_.empty()) WriteStreamHeaders(frame, time);
    if (Bytes configuration = CreateAvcConfiguration(frame.payload); configuration != video_configuration_) {
      video_configuration_ = std::move(configuration);
      WriteMessage(RtmpMessageType::kVideo, stream_id_, time,
                   CreateBody({kAvcKeyframe, kSequenceHeader, 0, 0, 0}, video_configuration_));
    }
  }
  Bytes body = {frame.is_keyframe ? kAvcKeyframe : kAvcInterFrame, kMediaData, 0, 0, 0};
  NalUnitReader reader(frame.payload);
  for (ByteView unit = reader.ReadUnit(); !unit.empty(); unit = reader.ReadUnit()) {
    AppendBigEndian(body, static_cast<uint32_t>(unit.size()));
    AppendBytes(body, unit);
  }
  WriteMessage(RtmpMessageType::kVideo, stream_id_, time, std::move(body));
}

void RtmpPublisher::WriteAudio(ByteView aac_frame, TimeDelta time) {
  RONDE_CHECK(!video_configuration_.empty());
  WriteMessage(RtmpMessageType::kAudio, stream_id_, time, CreateBody({kAacFrame, kMediaData}, aac_frame));
}

void RtmpPublisher::EndStream() {
  RONDE_CHECK(IsPublishing());
  WriteCommand(0, {"FCUnpublish", kNoTransaction, {}, destination_.stream_key});
  WriteCommand(0, {"deleteStream", kNoTransaction, {}, static_cast<double>(stream_id_)});
}

}  // namespace ronde
