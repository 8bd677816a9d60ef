# FIX-46: a repeated creation during a restore ended the meeting

Found by a model tester; a regression of CORE-38 and CLIENT-16. A call was ended in the backup and created again since. After a repeated `POST /v1/calls` during the restore, resumes got `call_ended` in 12 of 12 calls. A repeated readmission removed its participant.

**Cause.** The request reached the restored settings before the nodes' copies, and took the current time. The merge kept the later time, and sessions from before it are refused.

**Fix.** The merge keeps the first creation after the last end, and the time of a readmission that the restore had undone. The last end includes `repeated_end_time`; the merge used to undo such an end.

**Open.** A new removal and readmission that both precede the merge look like a repetition, if the restore had undone a readmission of that identity. Its session since that readmission can then resume. A fix needs the removal's time, and was not tried. `KnownIssueTest.RemovalAndReadmissionBeforeTheMergeOfARestoreEndTheSession` is expected to fail.

**Tests.** The three `CallSettingsTest.Merge*` fail without the fix. Both of the tester's cases hold.
