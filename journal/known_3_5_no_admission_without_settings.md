# Known issue 3.5: no admission without settings

**Open.** While etcd is down, a call admits nobody if all three holders of its settings were just replaced, or the cluster is under 2 s old.

The developers recorded it in [call_settings.md](call_settings.md). No fix was attempted when this test was added.

**Cause.** The controller cannot rule out a removal or an end that it has no copy of.

**Expected failure.** `CallAdmitsWithoutEtcdJustAfterItsSettingsHoldersWereReplaced` in `tests/integration/known_issues_test.cc`. The join
completes when etcd returns.

**Why it is not fixed.** With etcd down and all three copies gone, a call with a removal and one without look the same to the controller. Admitting would break
the moderation promise. More holders would only make it rarer.
