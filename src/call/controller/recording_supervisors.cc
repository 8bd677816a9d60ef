#include "call/controller/recording_supervisors.h"

#include <fmt/format.h>

#include "call/protocol/controller_link.h"
#include "call/protocol/recording_messages.h"

namespace ronde {
namespace {

constexpr TimeDelta kMaintenanceInterval = 250ms;
constexpr TimeDelta kNoticeTimeout = 1s;
constexpr TimeDelta kUploadNoticeTimeout = 5s;

}  // namespace

RecordingSupervisors::RecordingSupervisors(const ControllerContext& context,
                                           RecordingService& recording_service, SettingsStore& settings_store,
                                           CallObserver* observer)
    : context_(context),
      recording_service_(recording_service),
      observer_(observer),
      announcer_(context, recording_service),
      maintenance_timer_(context.scheduler, [this] { RunMaintenance(); }) {
  registrations_.push_back(context.messenger.RegisterRequestHandler<RecordingChangeNotice>(
      [this](const MessageSender&, const RecordingChangeNotice& notice, const auto& responder) {
        const CallId& call_id = notice.change.call_id;
        // A recording may have started and stopped unseen.
        if (observer_ != nullptr && !notice.change.recording_id) observer_->HandleRecordingChange(call_id);
        // A controller that is about to be replaced still acts on it.
        if (IsController(call_id) || supervisors_.contains(call_id))
          GetSupervisor(call_id).HandleChange(notice.change);
        if (IsController(call_id)) return responder(GetSupervisor(call_id).GetMeetingStatus(notice.change));
        responder(
            Error{ErrorCode::kUnavailable, fmt::format("the controller of call_id={} has moved", call_id)});
      }));
  registrations_.push_back(context.messenger.RegisterHandler<WriterStatusMessage>(
      [this](const MessageSender& sender, const WriterStatusMessage& message) {
        const Result<CallId> call_id = ParseCallId(message.status.recording_id);
        const auto entry = call_id ? supervisors_.find(*call_id) : supervisors_.end();
        if (entry != supervisors_.end()) entry->second.HandleWriterStatus(sender, message.status);
      }));
  registrations_.push_back(context.messenger.RegisterRequestHandler<UploadNotice>(
      [this](const MessageSender&, const UploadNotice& notice, const auto& responder) {
        if (observer_ == nullptr || !ParseCallId(notice.recording_id)) return responder(kOk);
        observer_->HandleUpload(notice.recording_id, notice.copy, responder);
      }));
  const auto send_upload = [this](const RecordingId& recording_id, const UploadedCopy& copy,
                                  std::function<void(Status)> callback) {
    context_.messenger.Call(SelectController(context_.membership, *ParseCallId(recording_id)).id,
                            UploadNotice{recording_id, copy}, kUploadNoticeTimeout, std::move(callback));
  };
  const auto fetch_meeting_status = [this](const RecordingChange& change,
                                           RecordingService::Callback<MeetingStatus> callback) {
    context_.messenger.Call(SelectController(context_.membership, change.call_id).id,
                            RecordingChangeNotice{change}, kNoticeTimeout, std::move(callback));
  };
  // The announcers repeat a change that this shortcut loses.
  const auto send_change = [fetch_meeting_status](const RecordingChange& change) {
    fetch_meeting_status(change, [](const Result<MeetingStatus>&) {});
  };
  const auto read_end_time = [&settings_store, &scheduler = context_.scheduler](
                                 const CallId& call_id, std::optional<WallTime> join_time,
                                 RecordingService::Callback<std::optional<WallTime>> callback) {
    settings_store.ReadSettings(
        call_id, [join_time, now = scheduler.GetWallTime(),
                  callback = std::move(callback)](const Result<CallSettings>& settings) {
          if (settings && join_time &&
              settings->FindEviction({.join_time = *join_time}, now) == DepartureReason::kCallEnded)
            return callback(Error{ErrorCode::kConflict, "the end of the call has cancelled this start"});
          settings ? callback(settings->GetLastEndTime()) : callback(settings.GetError());
        });
  };
  const auto send_status = [this](const WriterStatus& status) {
    if (const Result<CallId> call_id = ParseCallId(status.recording_id))
      context_.messenger.Send(SelectController(context_.membership, *call_id).id,
                              WriterStatusMessage{status});
  };
  registrations_.push_back(recording_service.SetObserver(
      {send_change, send_status, send_upload, {fetch_meeting_status, read_end_time}}));
  maintenance_timer_.StartPeriodic(kMaintenanceInterval);
}

RecordingSupervisor& RecordingSupervisors::GetSupervisor(const CallId& call_id) {
  return supervisors_.try_emplace(call_id, context_, recording_service_, observer_, call_id).first->second;
}

std::vector<RecordingId> RecordingSupervisors::ListUnsavedRecordings() const {
  std::vector<RecordingId> recording_ids;
  for (const auto& [call_id, supervisor] : supervisors_) {
    if (const std::optional<RecordingId> id = supervisor.FindUnsavedRecording()) recording_ids.push_back(*id);
  }
  return recording_ids;
}

bool RecordingSupervisors::IsController(const CallId& call_id) const {
  return SelectController(context_.membership, call_id) == context_.membership.GetSelf().identity;
}

void RecordingSupervisors::RunMaintenance() {
  std::erase_if(supervisors_, [this](const auto& entry) {
    return entry.second.IsFinished() || (!entry.second.HasController() && !IsController(entry.first));
  });
  for (auto& [call_id, supervisor] : supervisors_) supervisor.RunMaintenance();
}

}  // namespace ronde
