#include "gateway/cell_api/request_forwarder.h"

#include <fmt/format.h>

#include "call/controller/home_check.h"
#include "call/protocol/control_plane_error.h"
#include "call/state/call_keys.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

struct ForwardedResponse {
  int status = 0;
  std::string content_type;
  std::string body;
  std::vector<std::pair<std::string, std::string>> headers;

  // If `body` is only the first part: the whole size, and the ID under which the sender holds it.
  uint64_t body_size = 0;
  uint64_t body_id = 0;

  RONDE_SERIALIZE(status, content_type, body, headers, body_size, body_id)
};

struct BodyPartRequest {
  static constexpr MessageType kType{"api.body_part", PriorityChannel::kBulk};
  using Response = std::string;

  uint64_t body_id = 0;
  uint64_t offset = 0;

  RONDE_SERIALIZE(body_id, offset)
};

struct ForwardedRequest {
  using Response = ForwardedResponse;

  std::string method;
  std::string target;
  std::string authorization;
  std::string body;
  std::string content_type;
  RequiredCall call;
  uint64_t request_id = 0;

  RONDE_SERIALIZE(method, target, authorization, body, content_type, call, request_id)
};

// Its response can be a segment or a long listing.
struct ForwardedRead : ForwardedRequest {
  static constexpr MessageType kType{"api.forwarded_read", PriorityChannel::kBulk};
};

// Moderation must not wait behind segments.
struct ForwardedChange : ForwardedRequest {
  static constexpr MessageType kType{"api.forwarded_change", PriorityChannel::kControl};
};

struct ContactProbe {
  static constexpr MessageType kType{"api.contact_probe", PriorityChannel::kControl};
  using Response = std::monostate;
};

// Outlasts the routes' own timeouts.
constexpr TimeDelta kServiceTime = 15s;
constexpr TimeDelta kProbeServiceTime = 150ms;
// Longer, since a failure abandons a request that may be running.
constexpr TimeDelta kWatchServiceTime = 500ms;
constexpr TimeDelta kProbeInterval = 500ms;
constexpr int kProbeAttemptCount = 2;
// A check of the home that takes this long has probably had no answer of etcd.
constexpr TimeDelta kSlowCheckTime = 500ms;
// Crosses the longest round trip within the lifetime of the bulk channel, beside other transfers.
constexpr size_t kPartSize = kMaxPeerMessageSize / 8;
// Of all bodies that a node holds for other cells. The timeline of a day-long recording has about 13 MB.
constexpr size_t kMaxHeldSize = 256 << 20;

}  // namespace

RequestForwarder::RequestForwarder(const HomeContext& context, const HttpRouter& router)
    : context_(context), router_(router), tasks_(context.scheduler) {
  const auto handle_request = [this](const MessageSender&, ForwardedRequest request, const auto& responder) {
    HttpRequest local{request.method,          request.target,       request.authorization,
                      std::move(request.body), request.content_type, request.request_id};
    tasks_.AddTask(RunLocally(std::move(local), request.call), [this,
                                                                responder](Result<HttpResponse> response) {
      if (!response) return responder(response.GetError());
      ForwardedResponse first{response->status, response->content_type, response->body.substr(0, kPartSize),
                              response->headers, response->body.size()};
      if (first.body_size > kPartSize) {
        const Result<uint64_t> body_id = HoldBody(std::move(response->body));
        if (!body_id) return responder(body_id.GetError());
        first.body_id = *body_id;
      }
      responder(std::move(first));
    });
  };
  handlers_.push_back(context.messenger.RegisterRequestHandler<ForwardedRead>(handle_request));
  handlers_.push_back(context.messenger.RegisterRequestHandler<ForwardedChange>(handle_request));
  handlers_.push_back(context.messenger.RegisterRequestHandler<BodyPartRequest>(
      [this](const MessageSender&, const BodyPartRequest& request, const auto& responder) {
        responder(TakePart(request.body_id, request.offset));
      }));
  handlers_.push_back(context.messenger.RegisterRequestHandler<ContactProbe>(
      [](const MessageSender&, const ContactProbe&, const auto& responder) { responder(kOk); }));
}

Result<uint64_t> RequestForwarder::HoldBody(std::string body) {
  size_t held_size = body.size();
  for (const auto& [body_id, held] : held_bodies_) held_size += held.text.size();
  if (held_size > kMaxHeldSize && !held_bodies_.empty()) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("the node holds over {} MiB of responses for other cells", kMaxHeldSize >> 20)};
  }
  const uint64_t body_id = context_.scheduler.GenerateRandom();
  HeldBody& held = held_bodies_[body_id];
  held = {std::move(body), std::make_unique<Timer>(context_.scheduler, [this, body_id] {
            held_bodies_.erase(uint64_t{body_id});
          })};
  held.expiry_timer->StartAfter(kServiceTime);
  return body_id;
}

Result<std::string> RequestForwarder::TakePart(uint64_t body_id, uint64_t offset) {
  const auto held = held_bodies_.find(body_id);
  if (held == held_bodies_.end() || offset >= held->second.text.size())
    return Error{ErrorCode::kUnavailable, "the node no longer holds the rest of the response"};
  std::string part = held->second.text.substr(offset, kPartSize);
  held->second.expiry_timer->StartAfter(kServiceTime);
  if (offset + part.size() == held->second.text.size()) held_bodies_.erase(held);
  return part;
}

Task<Result<HttpResponse>> RequestForwarder::RunLocally(HttpRequest request, RequiredCall call) {
  const Timestamp start_time = context_.scheduler.GetNow();
  if (!call.call_id.empty()) {
    const ControllerContext controller_context{.scheduler = context_.scheduler,
                                               .messenger = context_.messenger,
                                               .membership = context_.membership,
                                               .counters = context_.counters,
                                               .metadata_store = &context_.metadata_store};
    const Task<Status> check =
        CheckHome(controller_context, context_.GetTable(), context_.lease, call.call_id, call.needs_head);
    const Status status = co_await check;
    if (!status) co_return status.GetError();
  }
  Channel<HttpResponse> responses;
  // The route's own timeouts would add to those of the home's resolution and of the check.
  if (request.method != "GET" && context_.scheduler.GetNow() >= start_time + kSlowCheckTime) {
    context_.metadata_store.ExecuteTransaction(
        {.reads = {{GetCallKey(kCallHeadPrefix, call.call_id)}}},
        [respond = responses.CreateCallback()](const Result<MetadataResponse>& response) mutable {
          if (!response) respond(MakeErrorResponse(MakeControlPlaneError(response.GetError().message)));
        });
  }
  router_.HandleRequest(std::move(request), responses.CreateCallback());
  co_return co_await responses.Receive();
}

Task<Result<std::string>> RequestForwarder::FindContact(CellId cell_id) {
  if (contacts_[cell_id].answer_time > context_.scheduler.GetNow() - kProbeInterval)
    co_return contacts_[cell_id].key;
  for (int attempt_count = 1;; ++attempt_count) {
    if (contacts_[cell_id].key.empty())
      contacts_[cell_id].key = std::to_string(context_.scheduler.GenerateRandom());
    const std::string key = contacts_[cell_id].key;
    const ContactProbe probe;
    const Status status = co_await context_.CallCell(cell_id, key, probe, kProbeServiceTime);
    contacts_[cell_id] = status ? Contact{key, context_.scheduler.GetNow()} : Contact();
    if (status) co_return key;
    if (attempt_count == kProbeAttemptCount) co_return status.GetError();
  }
}

Task<bool> RequestForwarder::WatchContact(CellId cell_id, std::string key,
                                          std::function<void(Error)> on_failure) {
  const ContactProbe probe;
  for (int failure_count = 0;;) {
    if (failure_count == 0) co_await SleepFor(context_.scheduler, kProbeInterval);
    const Status status = co_await context_.CallCell(cell_id, key, probe, kWatchServiceTime);
    failure_count = status ? 0 : failure_count + 1;
    if (failure_count < kProbeAttemptCount) continue;
    // The callback may destroy this task.
    context_.scheduler.ScheduleTask(context_.scheduler.GetNow(),
                                    std::bind_front(on_failure, status.GetError()));
    co_return false;
  }
}

Task<Result<HttpResponse>> RequestForwarder::RunInCell(CellId cell_id, HttpRequest request,
                                                       RequiredCall call) {
  if (cell_id == context_.GetSelf().id) co_return co_await RunLocally(request, call);
  // When it returns, it describes its former calls and recordings as running until it has discarded them.
  if (const CellRecord* cell = context_.GetTable().FindCell(cell_id);
      cell != nullptr && cell->protection.IsLost())
    co_return MakeCellError(context_.GetTable(), cell_id, {.message = "its calls have moved to its partner"});
  context_.counters.Increment("api_requests_forwarded");
  const Result<std::string> key = co_await FindContact(cell_id);
  if (!key) co_return MakeCellError(context_.GetTable(), cell_id, key.GetError());
  const ForwardedRequest forwarded{request.method,       request.target, request.authorization, request.body,
                                   request.content_type, call,           request.request_id};
  Channel<Result<ForwardedResponse>> responses;
  tasks_.AddTask(request.method == "GET"
                     ? context_.CallCell(cell_id, *key, ForwardedRead{forwarded}, kServiceTime)
                     : context_.CallCell(cell_id, *key, ForwardedChange{forwarded}, kServiceTime),
                 responses.CreateCallback());
  const Task<bool> watch = WatchContact(cell_id, *key, responses.CreateCallback());
  Result<ForwardedResponse> response = co_await responses.Receive();
  while (response && response->body.size() < response->body_size) {
    const BodyPartRequest part_request{response->body_id, response->body.size()};
    const Result<std::string> part = co_await context_.CallCell(cell_id, *key, part_request, kServiceTime);
    if (!part) co_return MakeCellError(context_.GetTable(), cell_id, part.GetError());
    response->body += *part;
  }
  if (response)
    co_return HttpResponse{response->status, response->content_type, std::move(response->body),
                           response->headers};
  if (IsWrongHome(response.GetError())) co_return response.GetError();
  co_return MakeCellError(context_.GetTable(), cell_id, response.GetError());
}

}  // namespace ronde
