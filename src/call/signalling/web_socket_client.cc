#include "call/signalling/web_socket_client.h"

#include <fmt/format.h>

#include "call/signalling/client_messages.h"
#include "call/signalling/node_messages.h"

namespace ronde {
namespace {

constexpr TimeDelta kMessageInterval = 20ms;
constexpr int kMaxMessageBurst = 100;

const RequestHeader* FindRequestHeader(const ClientMessage& message) {
  return std::visit(
      [](const auto& request) -> const RequestHeader* {
        if constexpr (requires { request.header; }) return &request.header;
        return nullptr;
      },
      message);
}

// Translates between JSON messages and a ClientConnection, and limits the client's message rate.
class WebSocketClient final : public ClientObserver {
 public:
  WebSocketClient(const EdgeContext& context, ClientConnection& connection,
                  std::unique_ptr<WebSocket> web_socket)
      : context_(context), connection_(connection), web_socket_(std::move(web_socket)) {
    web_socket_->SetCallbacks(
        {[this](std::string_view text) { HandleText(text); }, [this] { connection_.Close(); }});
  }

  void HandleJoined(const JoinResponse& response) override {
    SendMessage(FormatJoined(response));
    if (response.admission.participant.generation == 1) sent_access_ = response.access;
    if (!held_texts_.empty()) held_text_timer_.StartAfter({});
  }
  void HandleMove(const Admission& admission) override {
    sent_access_.reset();
    SendMessage(FormatMoved(admission));
  }
  void HandleAccess(const ParticipantAccess& access) override {
    if (std::exchange(sent_access_, access) != access) SendMessage(FormatAccess(access));
  }
  void HandleModerationView(const Broadcast<ModerationView>& view) override {
    SendMessage(view.GetEncoding(FormatModeration));
  }
  void HandleResumeInfo(const ResumeInfo& resume) override { SendMessage(FormatResumeToken(resume)); }
  void HandleReconnectAdvice(std::string_view reason) override { SendMessage(FormatReconnect(reason)); }
  void HandleHandoverOffer(std::string_view url, std::string_view reason) override {
    SendMessage(FormatHandover(url, reason));
  }
  void HandleSwitchState(const SwitchState& state) override { SendMessage(FormatSwitchState(state)); }
  void HandleSwitchOrder(bool is_handover) override { SendMessage(FormatSwitchOrder(is_handover)); }
  void HandleFailure(const Error& error) override { SendMessage(FormatError(error)); }
  void HandleEviction(DepartureReason reason) override { SendMessage(FormatEviction(reason)); }
  void HandleRedirect(std::string_view url) override { SendMessage(FormatRedirect(url)); }
  void HandleRegions(const RegionUrls& regions) override { SendMessage(FormatRegions(regions)); }
  void HandleCallOverview(const Broadcast<CallOverview>& overview) override {
    SendMessage(overview.GetEncoding(FormatCall));
  }
  void HandleNotices(const CallNotices& notices) override { SendMessage(FormatNotices(notices)); }
  void HandleParticipantList(const Broadcast<ParticipantListUpdate>& update) override {
    const bool has_previous_list = sent_list_ && sent_list_ == update.GetValue().previous_list;
    if (accepts_list_changes_) sent_list_ = update.GetValue().list;
    SendMessage(update.GetEncoding(has_previous_list ? FormatParticipantChanges : FormatParticipants));
  }
  void HandleData(const Broadcast<DataMessage>& message) override {
    const DataMessage& data = message.GetValue();
    if (data.sequence_number > last_data_.number || std::to_string(data.sequencer) != last_data_.sequencer)
      SendMessage(message.GetEncoding(FormatData));
  }
  void HandleInterruption(bool is_interrupted) override { SendMessage(FormatInterruption(is_interrupted)); }
  void HandleMutedKinds(const std::set<SourceKind>& kinds) override { SendMessage(FormatMuted(kinds)); }
  void HandleSlots(std::span<const ReceiveSlotAssignment> slots) override { SendMessage(FormatSlots(slots)); }
  void HandleSlotTiming(const ReceiveSlotTiming& timing) override { SendMessage(FormatSlotTiming(timing)); }
  void HandleLateTiles(std::span<const SourceId> sources) override { SendMessage(FormatLateTiles(sources)); }
  void HandleActiveLayers(SourceKind kind, const std::vector<bool>& active_layers) override {
    SendMessage(FormatLayers(kind, active_layers));
  }
  void HandleSourceError(SourceKind kind, std::string_view cause) override {
    SendMessage(FormatSourceError(kind, cause));
  }

 private:
  void SendMessage(std::string text) { web_socket_->SendMessage(std::move(text)); }
  void HandleText(std::string_view text);
  void ProcessText(std::string_view text);
  void ProcessHeldTexts();
  bool ConsumeRateLimit();
  Status DispatchMessage(const ClientMessage& message);
  Status SendPreview(const std::string& token);
  std::function<void(const Status&)> CreateResponder(uint32_t request_id) {
    return guard_.Bind(
        [this, request_id](const Status& status) { SendMessage(FormatResponse(request_id, status)); });
  }

  const EdgeContext& context_;
  ClientConnection& connection_;
  const std::unique_ptr<WebSocket> web_socket_;
  // When the client's messages so far conform to the sustained rate.
  Timestamp conforming_time_;
  bool has_message_ = false;
  bool is_preview_ = false;
  std::optional<ParticipantAccess> sent_access_;
  bool accepts_list_changes_ = false;
  DataPosition last_data_;                            // Of the client's previous connection.
  std::shared_ptr<const ParticipantList> sent_list_;  // Null unless `accepts_list_changes_`.
  // The messages that followed `join` before its answer. The rate limit bounds them.
  std::vector<std::string> held_texts_;
  Timer held_text_timer_{context_.scheduler, [this] { ProcessHeldTexts(); }};
  CallbackGuard guard_;
};

bool WebSocketClient::ConsumeRateLimit() {
  const Timestamp now = context_.scheduler.GetNow();
  conforming_time_ = std::max(conforming_time_, now) + kMessageInterval;
  return conforming_time_ - now <= kMaxMessageBurst * kMessageInterval;
}

void WebSocketClient::HandleText(std::string_view text) {
  if (connection_.IsClosing()) return;
  if (!ConsumeRateLimit()) {
    return connection_.CloseWithError(
        {ErrorCode::kResourceExhausted, fmt::format("more than {} messages per second, or {} in a burst",
                                                    1s / kMessageInterval, kMaxMessageBurst)});
  }
  if (connection_.IsJoining() || !held_texts_.empty()) return void(held_texts_.emplace_back(text));
  ProcessText(text);
}

void WebSocketClient::ProcessHeldTexts() {
  for (const std::string& text : std::exchange(held_texts_, {})) {
    if (!connection_.IsClosing()) ProcessText(text);
  }
}

void WebSocketClient::ProcessText(std::string_view text) {
  const Result<ClientMessage> message = ParseClientMessage(text);
  const Status status = message ? DispatchMessage(*message) : message.GetError();
  if (status) return;
  context_.counters.Increment("edge_rejected_messages");
  if (connection_.FindSession() == nullptr) return connection_.CloseWithError(status.GetError());
  SendMessage(FormatError(status.GetError()));
}

Status WebSocketClient::SendPreview(const std::string& token) {
  is_preview_ = true;
  connection_.FetchPreview(token, [this](const Result<CallPreview>& preview) {
    if (!preview) return connection_.CloseWithError(preview.GetError());
    const NodeRecord* call_node =
        preview->call_node ? context_.membership.FindNode(*preview->call_node) : nullptr;
    const bool is_elsewhere =
        call_node != nullptr && call_node->identity != context_.membership.GetSelf().identity;
    SendMessage(preview->eviction
                    ? FormatEviction(*preview->eviction)
                    : FormatPreview(*preview,
                                    SelectStandbys(context_, ParticipantId{}, preview->claims.call_id),
                                    is_elsewhere ? GetSignallingUrl(*call_node) : ""));
    connection_.Close();
  });
  return kOk;
}

Status WebSocketClient::DispatchMessage(const ClientMessage& message) {
  const bool is_preview = is_preview_ || std::holds_alternative<PreviewMessage>(message);
  if (std::exchange(has_message_, true) && is_preview)
    return Error{ErrorCode::kInvalidArgument, "preview must be the only message of its connection"};
  if (std::holds_alternative<PingMessage>(message)) {
    // A client leaves its node on a standby's pong.
    if (Status status = connection_.IsStandby() ? connection_.CheckStandby() : kOk; !status) return status;
    SendMessage(FormatPong());
    return kOk;
  }
  if (const auto* join = std::get_if<JoinRequest>(&message)) {
    accepts_list_changes_ |= join->accepts_list_changes;
    if (join->resume) last_data_ = join->resume->last_data;
    return connection_.Join(*join);
  }
  if (const auto* preview = std::get_if<PreviewMessage>(&message)) return SendPreview(preview->token);
  const auto* switch_request = std::get_if<SwitchRequest>(&message);
  if (connection_.IsStandby() != (switch_request != nullptr))
    return Error{ErrorCode::kInvalidArgument, switch_request != nullptr
                                                  ? "switch needs a join with resume.standby=true"
                                                  : "a standby accepts only ping and switch"};
  if (switch_request != nullptr) {
    last_data_ = switch_request->last_data;
    return connection_.ActivateStandby(*switch_request);
  }
  ParticipantSession* session = connection_.FindSession();
  if (session == nullptr)
    return Error{ErrorCode::kInvalidArgument, "the first message must be join or preview"};

  const CallId& call_id = connection_.FindAdmission()->call_id;
  if (const RequestHeader* header = FindRequestHeader(message);
      header != nullptr && !header->expected_call_id.empty() && header->expected_call_id != call_id) {
    SendMessage(FormatResponse(
        header->request_id,
        Error{ErrorCode::kConflict,
              fmt::format("the participant was moved to call_id={} since this request was made", call_id)}));
    return kOk;
  }
  if (const auto* source = std::get_if<SourceMessage>(&message))
    return connection_.SetSourceEnabled(source->kind, source->is_enabled, web_socket_->GetMessageAge());
  if (const auto* view = std::get_if<ViewMessage>(&message)) {
    session->GetEgress().SetView(view->view);
  } else if (const auto* positions = std::get_if<PositionsMessage>(&message)) {
    connection_.ReportPositions(positions->positions);
  } else if (const auto* roster = std::get_if<RosterMessage>(&message)) {
    session->FetchRosterPage(
        roster->offset, roster->start_after,
        guard_.Bind([this, request = *roster](const Result<RosterPage>& page) {
          SendMessage(page ? FormatRoster(request.header.request_id, request.offset, *page)
                           : FormatResponse(request.header.request_id, page.GetError()));
        }));
  } else if (const auto* data = std::get_if<PublishDataMessage>(&message)) {
    session->PublishData(data->data, CreateResponder(data->header.request_id));
  } else if (const auto* recording = std::get_if<RecordingMessage>(&message)) {
    connection_.SetRecording(recording->is_enabled, CreateResponder(recording->header.request_id));
  } else if (const auto* moderate = std::get_if<ModerateMessage>(&message)) {
    connection_.Moderate(
        moderate->request,
        guard_.Bind([this, id = moderate->header.request_id](const Result<std::string>& result) {
          SendMessage(result ? FormatResponse(id, kOk, *result) : FormatResponse(id, result.GetError()));
        }));
  } else if (const auto* commit = std::get_if<CommitMessage>(&message)) {
    connection_.CommitHandover(commit->state);
  } else if (std::holds_alternative<ReadyMessage>(message)) {
    connection_.MarkAsReady();
  } else if (std::holds_alternative<LeaveMessage>(message)) {
    connection_.Leave(web_socket_->GetMessageAge());
  }
  return kOk;
}

}  // namespace

void AcceptSignallingClient(EdgeService& edge, std::unique_ptr<WebSocket> web_socket) {
  edge.AcceptClient([&](ClientConnection& connection) {
    return std::make_unique<WebSocketClient>(edge.GetContext(), connection, std::move(web_socket));
  });
}

}  // namespace ronde
