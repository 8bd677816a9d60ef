#include "gateway/live_stream/live_stream_routes.h"

#include "base/auth/tokens.h"
#include "call/controller/command_client.h"
#include "call/controller/live_stream_closer.h"
#include "call/state/call_keys.h"
#include "gateway/api/integer_parameter.h"
#include "gateway/api/live_stream_json.h"
#include "gateway/api/stored_records.h"
#include "gateway/live_stream/stored_destination.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

namespace json = boost::json;

constexpr uint64_t kMaxStreamId = (uint64_t{1} << 48) - 1;
// Outlasts the revocation of a failed writer.
constexpr TimeDelta kCloseTimeout = 3s;

Result<BeginLiveStream> ParseStartRequest(const LiveStreamContext& context, const ApiRequest& request) {
  const CallId& call_id = request.path_parameters.at("id");
  if (const Status status = ValidateCallId(call_id); !status) return status.GetError();
  const Result<json::object> body = request.ParseJsonBody();
  if (!body) return body.GetError();
  std::map<std::string_view, std::string> fields = {{"url", ""}, {"stream_key", ""}, {"idempotency_key", ""}};
  for (const auto& [name, value] : *body) {
    const auto field = fields.find(name);
    if (field == fields.end()) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("unknown field {:?}: expected url, stream_key or idempotency_key",
                               std::string_view(name).substr(0, kMaxNameSize))};
    }
    if (value.is_null()) continue;
    if (!value.is_string())
      return Error{ErrorCode::kInvalidArgument, fmt::format("the field {:?} must be a string", field->first)};
    field->second = value.get_string();
  }
  if (fields["idempotency_key"].size() > kMaxNameSize) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("the field \"idempotency_key\" must be at most {} bytes long", kMaxNameSize)};
  }
  const Result<RtmpDestination> destination = RtmpDestination::Parse(fields["url"], fields["stream_key"]);
  if (const Status status = destination ? context.CheckDestination(*destination) : destination.GetError();
      !status)
    return status.GetError();
  return BeginLiveStream{
      LiveStreamId{1 + context.scheduler.GenerateRandom() % kMaxStreamId},
      {destination->FormatPublicUrl(), HashDestination(call_id, *destination), fields["idempotency_key"]},
      EncryptDestination(context.token_key, call_id, *destination)};
}

Status CheckRequest(const ApiRequest& request) {
  if (Status status = request.CheckNoArguments(); !status) return status;
  return ValidateCallId(request.path_parameters.at("id"));
}

Result<LiveStreamId> ParseStreamId(const ApiRequest& request) {
  if (const Status status = CheckRequest(request); !status) return status.GetError();
  const Result<uint64_t> id = ParseInteger<uint64_t>("stream_id", request.path_parameters.at("stream_id"));
  // The text may be a stream key, so the error does not repeat it.
  if (!id)
    return Error{ErrorCode::kInvalidArgument, "stream_id must be the integer that the start has returned"};
  return LiveStreamId{*id};
}

Result<json::object> DescribeStream(const CallId& call_id, LiveStreamId id,
                                    const std::optional<LiveStreamRecord>& stream) {
  if (!stream)
    return Error{ErrorCode::kNotFound, fmt::format("call_id={} has no stream_id={}", call_id, ToInteger(id))};
  json::object fields = ToLiveStreamJson(*stream);
  fields["call_id"] = call_id;
  return fields;
}

}  // namespace

void LiveStreamRoutes::AddRoutes(HttpRouter& router) {
  router.AddTaskRoute("POST", "/v1/calls/{id}/streams", tasks_,
                      std::bind_front(&LiveStreamRoutes::StartStream, this));
  router.AddTaskRoute("GET", "/v1/calls/{id}/streams", tasks_,
                      std::bind_front(&LiveStreamRoutes::ListStreams, this));
  router.AddTaskRoute("GET", "/v1/calls/{id}/streams/{stream_id}", tasks_,
                      std::bind_front(&LiveStreamRoutes::GetStream, this));
  router.AddTaskRoute("DELETE", "/v1/calls/{id}/streams/{stream_id}", tasks_,
                      std::bind_front(&LiveStreamRoutes::StopStream, this));
}

LiveStreamRoutes::Response LiveStreamRoutes::StartStream(ApiRequest request) {
  const Result<BeginLiveStream> command = ParseStartRequest(context_, request);
  if (!command) co_return command.GetError();
  const CallId call_id = request.path_parameters.at("id");
  const CommandRequest::Action begin = *command;
  const Result<CommandResponse> response = co_await ExecuteCommand(context_, call_id, begin);
  if (!response) co_return response.GetError();
  co_return DescribeStream(call_id, command->id, response->live_stream);
}

LiveStreamRoutes::Response LiveStreamRoutes::ListStreams(ApiRequest request) {
  if (const Status status = CheckRequest(request); !status) co_return status.GetError();
  const CallId call_id = request.path_parameters.at("id");
  const MetadataRange range{.key = GetLiveStreamPrefix(call_id), .is_prefix = true};
  Result<std::vector<LiveStreamRecord>> streams =
      co_await ReadStoredRecords<LiveStreamRecord, LiveStreamFormat>(*context_.metadata_store, range);
  if (!streams) co_return streams.GetError();
  std::ranges::sort(*streams, {}, &LiveStreamRecord::sequence);
  co_return json::object{{"call_id", call_id}, {"streams", ToJsonArray(*streams, ToLiveStreamJson)}};
}

LiveStreamRoutes::Response LiveStreamRoutes::GetStream(ApiRequest request) {
  const Result<LiveStreamId> id = ParseStreamId(request);
  if (!id) co_return id.GetError();
  const CallId call_id = request.path_parameters.at("id");
  const MetadataRange range{.key = GetLiveStreamKey(call_id, *id)};
  const Result<std::vector<LiveStreamRecord>> streams =
      co_await ReadStoredRecords<LiveStreamRecord, LiveStreamFormat>(*context_.metadata_store, range);
  if (!streams) co_return streams.GetError();
  co_return DescribeStream(call_id, *id, streams->empty() ? std::nullopt : std::optional(streams->front()));
}

LiveStreamRoutes::Response LiveStreamRoutes::StopStream(ApiRequest request) {
  const Result<LiveStreamId> id = ParseStreamId(request);
  if (!id) co_return id.GetError();
  const CallId call_id = request.path_parameters.at("id");
  const CommandRequest::Action stop = StopLiveStream{*id};
  const Result<CommandResponse> response = co_await ExecuteCommand(context_, call_id, stop);
  if (!response) co_return response.GetError();
  if (response->live_stream) {
    const LiveStreamRecord stream = *response->live_stream;
    const Status status = co_await CloseLiveStream(context_, call_id, stream, kCloseTimeout);
    if (!status) co_return status.GetError();
  }
  co_return DescribeStream(call_id, *id, response->live_stream);
}

}  // namespace ronde
