# LOAD-6: participant lists filled a phone's link

Found by a model tester. While 600 of 1,000 listeners left, a phone on 300 kbps fell from 30 to 10 frames/s, and its captions were 18 s late.

- Cause: each change among the first 100 sent the whole list of 12 kB to every client.
- Fix: a client that joins with `list_changes`, as the SDK does, gets `participant_changes`. A connection that has not been sent the previous version gets the whole list.
- Tests: `ParticipantListTest`.
- Cost: a new message. A client without `list_changes` still gets whole lists, and so do moderators for those who wait.
