#pragma once

#include "server/upgrade/legacy_formats.h"
#include "server/upgrade/migration_context.h"

namespace ronde {

// Moves the call's settings and its active recording into its state, and deletes their keys in the same
// transaction. A recording keeps waiting if it has had no meeting. Otherwise it stops, since nobody can
// resume.
Task<bool> MigrateCall(MigrationContext& context, CallId call_id);

// Writes the meeting of `note` to the records of the recordings that were active during it. If the call is
// migrated already, it also stops a recording that has waited for that meeting.
Task<bool> MigrateNote(MigrationContext& context, legacy::MeetingNote note);

}  // namespace ronde
