#include "gateway/sip/dialog_store.h"

#include <fmt/format.h>

#include "base/crypto/stored_secret.h"
#include "call/protocol/controller_link.h"

namespace ronde {
namespace {

constexpr StoredSecretFormat kFormat{"room dialog", 3};
constexpr TimeDelta kRetryDelay = 250ms;

std::string FormatSessionName(const CallId& call_id, ParticipantId participant_id) {
  return fmt::format("{}/{}", call_id, ToInteger(participant_id));
}

}  // namespace

std::string DialogStore::EncryptRecord(const RoomRecord& record) const {
  return kFormat.EncryptValue(token_key_, FormatSessionName(record.admission.call_id, record.GetId()),
                              Serialize(record));
}

Result<RoomRecord> DialogStore::DecryptRecord(const CallId& call_id, ParticipantId participant_id,
                                              std::string_view ciphertext) const {
  const std::string name = FormatSessionName(call_id, participant_id);
  const std::optional<Bytes> value = kFormat.DecryptValue(token_key_, name, ciphertext);
  if (!value) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("the dialog of session={} was not written with version={} and this cluster's "
                             "token key",
                             name, kFormat.version)};
  }
  return Deserialize<RoomRecord>(*value);
}

void DialogStore::StoreRecord(const RoomRecord& record, std::function<void()> on_committed) {
  if (on_committed) commit_callbacks_[record.GetId()] = std::move(on_committed);
  QueueUpdate(
      {record.admission.call_id, {record.GetId(), record.term, record.version, EncryptRecord(record)}});
}

void DialogStore::DeleteDialog(const CallId& call_id, ParticipantId participant_id, uint32_t term) {
  QueueUpdate({call_id, {participant_id, term, std::numeric_limits<uint64_t>::max()}});
}

void DialogStore::QueueUpdate(UpdateDialogRequest request) {
  const ParticipantId participant_id = request.update.participant_id;
  if (updates_.insert_or_assign(participant_id, std::move(request)).second) SendUpdate(participant_id);
}

void DialogStore::SendUpdate(ParticipantId participant_id) {
  const UpdateDialogRequest& request = updates_.at(participant_id);
  context_.counters.Increment("sip_dialog_updates");
  context_.messenger.Call(
      FindCallController(context_.membership, request.call_id).id, request, kControlChannelLifetime,
      guard_.Bind([this, participant_id,
                   sent = std::pair(request.update.term, request.update.version)](const Status& status) {
        if (!status)
          HandleWrongHome(context_.membership, updates_.at(participant_id).call_id, status.GetError());
        const UpdateDialog& latest = updates_.at(participant_id).update;
        if (status && sent == std::pair(latest.term, latest.version)) {
          updates_.erase(participant_id);
          if (const auto callback = commit_callbacks_.extract(participant_id)) callback.mapped()();
          return;
        }
        context_.scheduler.ScheduleTask(context_.scheduler.GetNow() + kRetryDelay,
                                        guard_.Bind([this, participant_id] { SendUpdate(participant_id); }));
      }));
}

}  // namespace ronde
