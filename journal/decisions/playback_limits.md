# Limits on playback and on unread responses

**Problem.** One playback link could abort a node ([LOAD-8](../bugs/crashes/load_8_unread_responses.md)), and an ordinary live audience put gaps in other
calls' recordings ([LOAD-4](../bugs/timing/load_4_playback_stalls_composites.md)). Three costs had no bound: the reads in progress, the CPU time in the
encoders' queue, and the responses that nobody reads.

| Cost | Chosen | Rejected |
|---|---|---|
| Reads | `PlaybackQueue`: weights per recording and per node. Requests for one file share a read that starts after they arrived. | A cache, or joining a running read. Both can serve a deleted recording, or a playlist without a saved segment. |
| CPU | Background threads at niceness 15, whose time overload control does not count | A priority in the one queue. A URI can name 10 minutes of speech to mix, and a started item cannot be preempted. |
| Unread responses | `ResponseBudget` in the HTTP server, for all routes. The client with the most bytes loses a response. | Refusing every new response at the limit, with which one client blocks all viewers. Refusing only the 16-part URI of the report, which the next URI avoids. |

Each viewer gets a copy of the body. A shared body would change `HttpResponse` for the cell router and the simulator too, so the copies are paced
at 500 MB/s instead. 400 copies of a 600 kB file then take 0.5 s of the file's 2 s.

The first draft allowed four reads per recording. An object store takes about 100 ms per read, and 400 viewers at different positions need 200 reads
per second, so that would have refused ordinary use. The limit is 48, and a file with several parts weighs more.

A model tester then delayed other recordings' files by 5 to 7 s (BOUND-2), with URIs that each named 10 minutes of speech. The background threads had only
moved that work. A file's speech may now outlast its longest stored segment by at most 10 s, and a read's weight follows that duration.

The largest response is not counted, because a track can exceed any budget. `TCP_NOTSENT_LOWAT` keeps the kernel's share of a stalled response at 128 KiB.
