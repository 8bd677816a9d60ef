# SPEC-4: objects in a former bucket of another region were never deleted

Found by a model tester, with a proxy that enforces S3's rule for signatures.

**Cause.** One region signed for every bucket.

**Fix.** After `AuthorizationHeaderMalformed`, the client repeats the request for the region that the response names, or for `us-east-1`, and keeps the one that works. Storing the region with each upload would not have helped the existing recordings. A store that names no region, with a former bucket outside `us-east-1`, still fails, and its deletions raise the alert.

**Test.** `S3RegionTest`.

**Cost.** One more request per bucket and process.
