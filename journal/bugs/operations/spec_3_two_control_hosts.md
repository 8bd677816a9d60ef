# SPEC-3: the manual could not replace two control hosts

Found by a model tester who followed the manual after the loss of a zone.

**Cause.** etcd adds no member while another is down, and a new member must list exactly the current ones. The steps removed one member at a time, and listed five.

**Fix.** The steps remove all lost members first, and then add one at a time, with the settings that `member add` prints.

**Test.** `ControlHostReplacementTest` runs the manual's own commands against etcd, for one and for two lost hosts.
