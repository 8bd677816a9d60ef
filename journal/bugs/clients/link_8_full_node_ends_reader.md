# LINK-8: `readAudio` threw when its failover reached one full node

Found by a model tester.

**Cause.** It took `resource_exhausted` for final, although both limits of readers belong to one node.

**Fix.** It tries the next URL. At its start it throws once as many nodes as it has URLs have refused. Later it tries until its timeout.

**Test.** The last of `server_package.test.js`

**Cost.** A refusal by all nodes is reported 200 ms per further URL later.
