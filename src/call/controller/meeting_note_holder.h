#pragma once

#include "call/controller/controller_context.h"
#include "call/controller/settings_store.h"
#include "call/protocol/meeting_note_store.h"
#include "recording/service/recording_service.h"

namespace ronde {

// Receives other nodes' meeting notes, and writes each abandoned one to the recordings of its time. They then
// no longer wait for a meeting, and mark the video that they have missed.
class MeetingNoteHolder {
 public:
  // The arguments must outlive this object. Without `context.meeting_notes`, it does nothing.
  MeetingNoteHolder(const ControllerContext& context, RecordingService& recording_service,
                    SettingsStore& settings_store);

 private:
  Task<bool> WriteAbandonedNotes();
  Task<Status> WriteNote(MeetingNote note);

  const ControllerContext& context_;
  RecordingService& recording_service_;
  SettingsStore& settings_store_;
  Registration note_handler_;
  Registration sync_handler_;
  Timer persist_timer_;
  TaskSet tasks_;
  CallbackGuard guard_;
};

}  // namespace ronde
