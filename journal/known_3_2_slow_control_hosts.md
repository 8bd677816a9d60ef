# Known issue 3.2: slow control hosts

**Open.** The developers found it on saturated cores; see [slow_etcd.md](slow_etcd.md).

**Cause.** A rendition's failover needs several round trips to etcd in sequence: a probe, the revocation and the new epoch. No fix was built.

**Test.** `SaturationTest.KnownIssueCompositeResumesInTimeWhileEtcdIsSlow` is expected to fail. It delays etcd, and does not saturate a core.
