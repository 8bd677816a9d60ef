# READ-7: a stream went on after its stop had answered 200

Found by a model tester. With a lost notice, the destination got 2 to 10 s of later speech.

**Cause.** The controller's notice to the writer was never confirmed.

**Fix.** The API answers once the writer confirms, is revoked or must have timed out. The controller does the same for a stream whose meeting or call has ended, and admits nobody meanwhile.

**Cost.** One round trip. A writer on 0.3.0 cannot confirm: a stop then answers 503, and the next meeting waits, for about 12 s.

**Test.** `SeparatedWriterTest`.
