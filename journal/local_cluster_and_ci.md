# The local cluster, and the time that CI takes

## Ports

Tests and benchmarks start many clusters on one machine, and a killed node's ports must stay free until it restarts. Binding port 0 and
closing it leaves the port in the range that client sockets draw from. A fixed range per user collides in parallel tests. The launcher
instead reserves each port below the ephemeral range with an abstract Unix socket, which is exclusive, belongs to the network namespace and
vanishes with its process. Only this design was built. The ports are stored because etcd's data names its members by URL.

## Configuration variants

Of 28 variants of a node's file (CRLF, byte order mark, quoting and so on), six were rejected with the line and the cause. One was
accepted wrongly: an empty `zone`. Empty zones and paths are now errors. None of 24 variants of the key file was misread.

## CI on two cores

CI has 90 minutes and may have 2 cores. Measured on a loaded 32-core machine, with about 360 source files:

| Step | Cost |
|---|---|
| `scripts/run --version` in a minimal Debian 12 root, no compiler cache | 18 CPU-minutes; 3 min 10 s with 6 jobs |
| `scripts/test tsan`, partly cached | 15 CPU-minutes |
| clang-tidy | About 20 s per file, so about two CPU-hours for the tree |

clang-tidy does not fit beside three builds. Its results are therefore cached by the content of each file and its project headers, and CI
gives it 15 minutes, newest files first, and prints how many it left. `scripts/test lint` has no such limit. The ThreadSanitizer build is
limited to `ronde` and the tests that run threads. The whole of `.ci/run` has not been timed on a 2-core machine.
