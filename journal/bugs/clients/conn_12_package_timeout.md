# CONN-12: the server package gave up on a stop just before the node answered

Found by a model tester, while a recording could not be saved. `stopRecording` rejected, and `endCall` got the answer to its own repetition.

**Cause.** An attempt's timeout and the node's wait for the last segments were both 10 s.

**Fix.** An attempt of a stop or an end has 20 s.

**Test.** "a stop outlasts the node's wait for the last segments", of the server package.
