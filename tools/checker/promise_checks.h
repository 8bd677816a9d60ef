#pragma once

// The checks of the promises, one source file each. docs/develop/workloads.md lists the facts that they
// count.

#include "tools/checker/findings.h"
#include "tools/checker/viewer_record.h"

namespace ronde::tools {

// Also measures the recording figures. `recording` is null if the history has none for a recorded call.
void CheckRecording(const CallRecord& call, const RecordingHistory* recording, RunFindings& findings);
// Each track has its identity's speech once, in order and at its time. Speech that a listener received is in
// it, or under a speech gap.
void CheckRecordedSpeech(const CallRecord& call, const RecordingHistory& recording,
                         PromiseFindings& findings);
// If every join of a call was refused, its recording waits for the next meeting.
bool HasMeeting(const RunHistory& history, const PlannedCall& call);
// Each tile is of a member of the recording's own meeting, and a later meeting has another recording.
void CheckRecordedMeeting(const CallRecord& call, const RecordingHistory& recording,
                          PromiseFindings& findings);

void CheckSingleWriter(const ViewerRecord& viewer, PromiseFindings& findings);
void CheckSingleWriter(const RecordingHistory& recording, PromiseFindings& findings);

void CheckOrder(const ViewerRecord& viewer, PromiseFindings& findings);

// Also measures resume_ms.
void CheckResume(const ViewerRecord& viewer, RunFindings& findings);

void CheckCompositeDeadline(const CallRecord& call, PromiseFindings& findings);

void CheckBudget(const RunHistory& history, PromiseFindings& findings);
void CheckBudget(const CallRecord& call, PromiseFindings& findings);
void CheckBudget(const ViewerRecord& viewer, PromiseFindings& findings);

void CheckSharedEncode(const RunHistory& history, PromiseFindings& findings);
void CheckSharedEncode(const ViewerRecord& viewer, PromiseFindings& findings);

void CheckChecksums(const ViewerRecord& viewer, PromiseFindings& findings);
void CheckChecksums(const RecordingHistory& recording, PromiseFindings& findings);

// After a removal, a mute or an end has succeeded, nothing that it forbids is captured and received.
void CheckModeration(const CallRecord& call, const RecordingHistory* recording, PromiseFindings& findings);

// From the workload's `recovery_deadline` on. MeasureServedSeconds and MeasureAudio check the subscriptions.
void CheckLiveness(const RunHistory& history, PromiseFindings& findings);
void CheckLiveness(const CallRecord& call, const RecordingHistory* recording, PromiseFindings& findings);

}  // namespace ronde::tools
