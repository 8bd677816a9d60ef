#include "gateway/sip/dial_routes.h"

#include "call/controller/command_client.h"
#include "call/edge/admission.h"
#include "call/state/call_keys.h"
#include "gateway/api/dial_json.h"
#include "gateway/api/integer_parameter.h"
#include "gateway/api/stored_records.h"
#include "gateway/sip/request_fields.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

namespace json = boost::json;
using request_fields::MakeFieldError;
using request_fields::ReadInteger;
using request_fields::ReadString;

constexpr int64_t kMinRingSeconds = 5;
// Proxies end an INVITE after about this time (RFC 3261, section 16.6, timer C).
constexpr int64_t kMaxRingSeconds = 180;

Status ReadField(std::string_view name, const json::value& value, BeginDial& command) {
  DialParameters& parameters = command.parameters;
  if (name == "moderator_id") {
    int64_t id = 0;
    Status status = ReadInteger(name, value, 0, INT64_MAX, id);
    command.moderator_id = static_cast<ParticipantId>(id);
    return status;
  }
  if (name == "uri") return ReadString(name, value, parameters.uri);
  if (name == "identity") return ReadString(name, value, parameters.identity);
  if (name == "name") return ReadString(name, value, parameters.name);
  if (name == "idempotency_key") return ReadString(name, value, parameters.idempotency_key);
  if (name == "ring_timeout_s") {
    int64_t seconds = 0;
    Status status = ReadInteger(name, value, kMinRingSeconds, kMaxRingSeconds, seconds);
    if (status) parameters.ring_timeout = seconds * 1s;
    return status;
  }
  return Error{
      ErrorCode::kInvalidArgument,
      fmt::format("unknown field {:?}: expected uri, identity, name, ring_timeout_s or idempotency_key",
                  name.substr(0, kMaxNameSize))};
}

Result<BeginDial> ParseDialRequest(const ApiRequest& request, const RoomNetwork* network) {
  const Result<json::object> body = request.ParseJsonBody();
  if (!body) return body.GetError();
  BeginDial command;
  DialParameters& parameters = command.parameters;
  for (const auto& [name, value] : *body) {
    if (const Status status = value.is_null() ? kOk : ReadField(name, value, command); !status)
      return status.GetError();
  }
  // The answer replaces the participant with that identity, and gets its permissions.
  if (command.moderator_id && !parameters.identity.empty())
    return Error{ErrorCode::kPermissionDenied, "only the server API may set identity"};
  if (parameters.idempotency_key.size() > kMaxNameSize)
    return MakeFieldError("idempotency_key", fmt::format("at most {} bytes long", kMaxNameSize));
  const Result<DialTarget> target = DialTarget::Parse(parameters.uri);
  if (!target) return target.GetError();
  parameters.uri = target->text;
  if (parameters.identity.empty()) parameters.identity = target->text;
  if (parameters.name.empty()) parameters.name = target->user.empty() ? target->host : target->user;
  if (const Status status =
          ValidateJoinClaims({request.path_parameters.at("id"), parameters.identity, parameters.name});
      !status)
    return status.GetError();
  if (network == nullptr) return Error{ErrorCode::kPermissionDenied, "this node has no sip_address"};
  if (const Result<SipPeer> next_hop = network->dial_policy.SelectNextHop(*target, network->listeners);
      !next_hop)
    return next_hop.GetError();
  return command;
}

Status CheckRequest(const ApiRequest& request) {
  if (Status status = request.CheckNoArguments(); !status) return status;
  return ValidateCallId(request.path_parameters.at("id"));
}

Result<ParticipantId> ParseDialId(const ApiRequest& request) {
  if (const Status status = CheckRequest(request); !status) return status.GetError();
  const Result<uint64_t> id = ParseInteger<uint64_t>("dial_id", request.path_parameters.at("dial_id"));
  if (!id) return id.GetError();
  return ParticipantId{*id};
}

Result<json::object> DescribeDial(const ApiRequest& request, const std::optional<DialRecord>& dial) {
  const CallId& call_id = request.path_parameters.at("id");
  if (!dial) {
    return Error{ErrorCode::kNotFound,
                 fmt::format("call_id={} has no dial_id={}", call_id, request.path_parameters.at("dial_id"))};
  }
  json::object fields = ToDialJson(*dial);
  fields["call_id"] = call_id;
  return fields;
}

}  // namespace

void DialRoutes::AddRoutes(HttpRouter& router) {
  router.AddTaskRoute("POST", "/v1/calls/{id}/sip/dial", tasks_,
                      std::bind_front(&DialRoutes::StartDial, this));
  router.AddTaskRoute("GET", "/v1/calls/{id}/sip/dials", tasks_,
                      std::bind_front(&DialRoutes::ListDials, this));
  router.AddTaskRoute("GET", "/v1/calls/{id}/sip/dials/{dial_id}", tasks_,
                      std::bind_front(&DialRoutes::GetDial, this));
  router.AddTaskRoute("POST", "/v1/calls/{id}/sip/dials/{dial_id}/cancel", tasks_,
                      std::bind_front(&DialRoutes::CancelDial, this));
}

DialRoutes::Response DialRoutes::StartDial(ApiRequest request) {
  Result<BeginDial> command = ParseDialRequest(request, network_);
  if (!command) co_return command.GetError();
  command->id = GenerateParticipantId(context_.scheduler);
  const CallId call_id = request.path_parameters.at("id");
  const CommandRequest::Action begin = *command;
  const Result<CommandResponse> response = co_await ExecuteCommand(context_, call_id, begin);
  if (!response) co_return response.GetError();
  if (!response->dial)
    co_return Error{ErrorCode::kConflict, "the dial that this request repeats has expired"};
  co_return DescribeDial(request, response->dial);
}

DialRoutes::Response DialRoutes::ListDials(ApiRequest request) {
  if (const Status status = CheckRequest(request); !status) co_return status.GetError();
  const CallId call_id = request.path_parameters.at("id");
  const MetadataRange range{.key = GetDialPrefix(call_id), .is_prefix = true};
  Result<std::vector<DialRecord>> dials =
      co_await ReadStoredRecords<DialRecord, DialFormat>(*context_.metadata_store, range);
  if (!dials) co_return dials.GetError();
  std::ranges::sort(*dials, {}, &DialRecord::sequence);
  co_return json::object{{"call_id", call_id}, {"dials", ToJsonArray(*dials, ToDialJson)}};
}

DialRoutes::Response DialRoutes::GetDial(ApiRequest request) {
  const Result<ParticipantId> id = ParseDialId(request);
  if (!id) co_return id.GetError();
  const MetadataRange range{.key = GetDialKey(request.path_parameters.at("id"), *id)};
  const Result<std::vector<DialRecord>> dials =
      co_await ReadStoredRecords<DialRecord, DialFormat>(*context_.metadata_store, range);
  if (!dials) co_return dials.GetError();
  co_return DescribeDial(request, dials->empty() ? std::nullopt : std::optional(dials->front()));
}

DialRoutes::Response DialRoutes::CancelDial(ApiRequest request) {
  const Result<ParticipantId> id = ParseDialId(request);
  if (!id) co_return id.GetError();
  const CallId call_id = request.path_parameters.at("id");
  const CommandRequest::Action cancel = UpdateDial{*id, {DialState::kCancelled, 0, "cancelled by request"}};
  const Result<CommandResponse> response = co_await ExecuteCommand(context_, call_id, cancel);
  if (!response) co_return response.GetError();
  if (response->dial && response->dial->progress.state == DialState::kAnswered) {
    co_return Error{ErrorCode::kConflict,
                    fmt::format("dial_id={} was answered: remove identity={:?} to hang up", ToInteger(*id),
                                response->dial->parameters.identity)};
  }
  co_return DescribeDial(request, response->dial);
}

}  // namespace ronde
