#include "gateway/audio_feed/feed_renewer.h"

#include "call/protocol/controller_link.h"
#include "cluster/cells/remote_cells.h"

namespace ronde {
namespace {

// Also the longest delay of the first packets from an edge that is new to the call.
constexpr TimeDelta kRenewalInterval = 500ms;
constexpr TimeDelta kRetryDelay = 200ms;
// A controller that fails is revoked earlier, which ends the request.
constexpr TimeDelta kRequestTimeout = kControlChannelLifetime;
// A call without participants can get another home at any time, so the directory is asked this often.
constexpr TimeDelta kHomeRefreshInterval = 1500ms;
// After this time without a confirmation, an answer without participants may come from a former home.
constexpr TimeDelta kMaxHomeAge = 3s;

}  // namespace

FeedRenewer::FeedRenewer(const FeedContext& context, CallId call_id,
                         std::function<void(const AudioFeedStatus&)> on_status)
    : context_(context),
      call_id_(std::move(call_id)),
      on_status_(std::move(on_status)),
      success_time_(context.scheduler.GetNow()),
      timer_(context.scheduler, [this] { SendRenewal(); }) {
  timer_.StartAfter({});
}

void FeedRenewer::ResolveHome() {
  const Timestamp now = context_.scheduler.GetNow();
  if (home_confirmation_time_ > now - kHomeRefreshInterval || std::exchange(is_resolving_, true)) return;
  if (home_) context_.directory->InvalidateHome(call_id_);
  context_.directory->ResolveHome(call_id_, {},
                                  guard_.Bind([this, now](const Result<std::optional<CallHome>>& home) {
                                    is_resolving_ = false;
                                    if (!home) return void(last_failure_ = home.GetError().message);
                                    home_ = *home;
                                    home_confirmation_time_ = std::max(home_confirmation_time_, now);
                                  }));
}

void FeedRenewer::SendRenewal() {
  const AudioFeedRequest request{call_id_, /*is_renewal=*/true};
  RemoteCells* const cells = context_.remote_cells;
  if (cells == nullptr) {
    return context_.messenger.Call(SelectController(context_.membership, call_id_).id, request,
                                   kRequestTimeout,
                                   guard_.Bind(std::bind_front(&FeedRenewer::HandleResponse, this)));
  }
  ResolveHome();
  if (!home_) return HandleResponse(AudioFeedStatus{context_.scheduler.GetWallTime()});
  const CellId cell_id = cells->GetTable().FindSuccessor(home_->cell);
  cells->CallCell(
      cell_id, call_id_, request, kRequestTimeout + 2 * cells->GetRoundTrip(cell_id),
      guard_.Bind([this, is_remote = cell_id != cells->GetTable().GetSelf().id,
                   request_time = context_.scheduler.GetNow()](const Result<AudioFeedStatus>& status) {
        if (!is_remote) home_clock_lead_ = 0us;
        if (status && is_remote) UpdateHomeClockLead(request_time, status->time);
        HandleResponse(status);
      }));
}

void FeedRenewer::UpdateHomeClockLead(Timestamp request_time, WallTime home_time) {
  const TimeDelta min_lead = home_time - context_.scheduler.GetWallTime();
  const TimeDelta max_lead = min_lead + (context_.scheduler.GetNow() - request_time);
  if (home_clock_lead_ < min_lead || home_clock_lead_ > max_lead) home_clock_lead_ = std::max(max_lead, 0us);
}

void FeedRenewer::HandleResponse(const Result<AudioFeedStatus>& status) {
  const Timestamp now = context_.scheduler.GetNow();
  if (!status) last_failure_ = status.GetError().message;
  if (status && (status->participant_count > 0 || context_.remote_cells == nullptr))
    home_confirmation_time_ = now;
  if (!status || home_confirmation_time_ < now - kMaxHomeAge) return timer_.StartAfter(kRetryDelay);
  success_time_ = now;
  timer_.StartAfter(kRenewalInterval);
  on_status_(*status);
}

}  // namespace ronde
