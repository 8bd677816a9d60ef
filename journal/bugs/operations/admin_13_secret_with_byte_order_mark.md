# ADMIN-13: a byte order mark became part of a secret

Found by a model tester: every webhook signature was wrong.

**Cause.** The three secret files were only trimmed.

**Fix.** `ReadSecretFile` reads the webhook's, TURN's and the trunk's secret. It drops the mark, and refuses UTF-16 by name.

**Test.** `SecretFileTest`.
