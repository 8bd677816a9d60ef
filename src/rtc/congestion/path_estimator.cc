#include "rtc/congestion/path_estimator.h"

#include "rtc/rtp/rtp_time.h"

namespace ronde {
namespace {

// The first probes have finished this long after the first transport-wide feedback.
constexpr TimeDelta kMeasurementTime = 1500ms;
// The rest absorbs the error of a capacity from reports, the probes, and an encoder's keyframes.
constexpr double kUsableShare = 0.92;

}  // namespace

PathEstimator::PathEstimator(Feedback feedback, Timestamp now) {
  if (feedback != Feedback::kReports) transport_wide_.emplace();
  if (feedback != Feedback::kTransportWide) reports_ = std::make_unique<ReportEstimator>(now);
}

DataRate PathEstimator::GetEstimate() const {
  if (!reports_) return transport_wide_->GetEstimate();
  return reports_->GetCapacity() ? *reports_->GetCapacity() * kUsableShare : kUnmeasuredRate;
}

void PathEstimator::SetDesiredRate(DataRate rate) {
  desired_rate_ = rate;
  if (transport_wide_) transport_wide_->SetDesiredRate(rate);
}

void PathEstimator::HandlePacketResults(std::span<const PacketResult> results, Timestamp now) {
  if (!transport_wide_) return;
  transport_wide_->HandlePacketResults(results, now);
  if (!reports_) return;
  if (!first_feedback_time_) first_feedback_time_ = now;
  if (now - *first_feedback_time_ >= kMeasurementTime) reports_.reset();
}

void PathEstimator::HandleReport(const ReceptionReport& report, Timestamp now) {
  if (reports_) reports_->HandleReport(report, now);
}

void PathEstimator::RecordOtherBytes(int64_t ip_size) {
  if (reports_) reports_->RecordOtherBytes(ip_size);
}

std::optional<Timestamp> PathEstimator::GetNextDeadline() const {
  return GetEarlierDeadline(transport_wide_ ? transport_wide_->GetNextDeadline() : std::nullopt,
                            AreReportProbesNeeded() ? reports_->GetNextDeadline() : std::nullopt);
}

void PathEstimator::SendDueProbe(RtpSession& session, Timestamp now) {
  if (const auto probe = transport_wide_ ? transport_wide_->PollProbe(now) : std::nullopt)
    session.SendPadding(probe->packet_count, probe->packet_size, probe->id, now);
  if (const auto size = AreReportProbesNeeded() ? reports_->PollProbe(now) : std::nullopt)
    session.SendReportProbe(*size, now);
}

}  // namespace ronde
