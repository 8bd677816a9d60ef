# ADMIN-8: concurrent commands lost each other's changes to the key file

Found by a model tester: 7 of 20 removed keys still worked.

**Cause.** Each command read, edited and replaced the file without a lock.

**Fix.** It locks the file, and checks that the locked file is still the one at the path. The new file gets its owner and mode before the rename, so a node can always read it. An edit through a symbolic link changes the target, and `generate-keys` creates its file exclusively.

**Test.** `KeyFileTest`.
