# READ-10: a refused join ended the connection of its identity

Found by a model tester. etcd was paused for 1.5 s.

**Cause.** etcd applied the join after the edge had refused it.

**Fix.** A join that would replace a connected session first waits for a `Barrier`. **This only narrows the fault:** a stall that begins between the two transactions still causes it. A complete fix has to commit the replacement only when the edge confirms the new session.

**Cost.** One more round trip to etcd for such a join.

**Test.** `MeetingRulesTest.RefusedJoinLeavesTheConnectionOfItsIdentity`.
