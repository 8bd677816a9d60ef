# ADMIN-3: a partial export of tracks exited with 0

Found by a model tester. With the object store down, flaky or corrupt, `--tracks --allow-partial` wrote silence or no files, and reported no gap.

**Cause.** The exit code came from the timeline, which lists segments without reading them. A partial response does not say what it lacks.

**Fix.** The command first requests the complete list or track, and exits with 1 if it must fall back to the partial one.

**Test.** `tests/storage/upload.test.js`, "a partial export of tracks that the store refuses to serve"

**Cost.** A second request per incomplete track.
