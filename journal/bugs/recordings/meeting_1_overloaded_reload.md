# MEETING-1: an overload ended the recording of a participant who reloaded

Found by a model that read its own fix for reloads during an outage of etcd.

**Cause.** The controller learnt only of joins that could not be committed. Overload control refuses a join before that, so the meeting seemed over after 10 s.

**Fix.** The refusing edge sends the controller the identity and the retry time, also for a room with credentials. The time that the client was told to wait counts as further attempts, since it can be 33 s.

**Rejected.** Admitting the last participant despite the overload needs a request to the controller before each refusal.

**Tests.** `OverloadedReloadTest` and `RefusedJoinsTest`

**Cost.** One message per refused join. A client that gives up prolongs its meeting by the retry time.

## MEETING-1b: a caller with a PIN

Its refusal was reported without an identity, or not at all. It now has the caller's hash, and a short PIN in the URI is looked up after the refusal, within the limits of the entry screen. That costs etcd the same as an admitted call's lookup.
`SipOverloadedRedialTest` failed for both kinds of PIN without this. A caller who would key in its PIN is refused before its call is known, and prolongs nothing.
