#pragma once

#include "base/io/disk.h"
#include "call/protocol/meeting_note.h"

namespace ronde {

// Keeps a list of notes on a disk, at one sync per write. Writes alternate between two files, so a torn one
// leaves the previous list:
//
//   <0 or 1>.meetings   | size: 4 | hash: 8 | format version, sequence number, notes | rest of a longer list
//   |
class MeetingNoteSnapshots {
 public:
  // `disk` must outlive this object.
  explicit MeetingNoteSnapshots(Disk& disk) : disk_(disk) {}

  // Call it once, before any write. `callback` gets the newest readable list in `files`, or an empty one.
  void LoadNotes(const std::vector<FileInfo>& files, std::function<void(std::vector<MeetingNote>)> callback);
  // One write may be in progress. An empty list removes the files.
  void WriteNotes(std::vector<MeetingNote> notes, std::function<void(Status)> callback);

 private:
  Disk& disk_;
  uint64_t sequence_number_ = 0;  // Of the newest durable list.
  CallbackGuard guard_;
};

}  // namespace ronde
