# LOAD-5: the roster omitted participants who never left

Found by a model tester. With 1,000 participants and five leaves a second, most results of `fetchRoster()` lacked one to three.

- Cause: a page was addressed by its offset, so each earlier leave skipped an entry.
- Fix: `roster` takes `start_after`, the last ID of the previous page.
- Tests: `ParticipantListTest.RosterPageStartsAfterAnIdThatHasLeft`, and the paging in `roster_test.cc`.
- Cost: one more request if the count is a multiple of 100. `offset` keeps its meaning.
