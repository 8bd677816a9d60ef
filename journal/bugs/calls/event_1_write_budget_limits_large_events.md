# EVENT-1: the write budget of a call limited the joins of a large event

Found while tracing the refusals of [a large event](../../decisions/event_refusals.md). No release had it.

**How it showed.** `peak_event.toml --scale 0.05` served 68% of its rooms' seconds, with 2,923 violations of `budget`. When 8,000 rooms dialled within 1 s, the last joined after 38.4 s, against 4.5 s on 0.3.0.
The others got 486, "the call changes too fast".

**Cause.** [The budget](../../decisions/call_write_cost.md) had the same burst of 16 MiB for every call. That was used up after about 3,800 admitted and 4,200 timed-out rooms, and 128 KiB per second then admitted about 100 rooms per second.

**Fix.** The burst grows by eight times the peak size of the call's open sessions. The rate is unchanged. The last room joins after 4.5 s again.

**Test.** `WriteBudgetTest.AdmitsAllRoomsOfALargeEventTwiceAndStillRefusesAFlood`.

**Cost.** A call can write 4 KiB more per participant, once, before it is limited. Its controller sums its sessions ten times a second while it is over 1 MiB beyond its rate.
