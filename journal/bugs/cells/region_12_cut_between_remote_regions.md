# REGION-12: two regions that were cut apart lost each other's media, although both reached the home

Found by a model tester. Nobody was told.

**Cause.** A link searched for an indirect route only in its own cell, all of whose nodes were behind the same cut.

**Fix.** From the third round on, the search also probes nodes of other cells whose direct paths are in use. An edge always has one: its call's controller.
A notice alone was rejected, since the media can be delivered.

**Test.** `CellLinksTest.EdgesOfTwoRegionsThatAreCutApartUseTheHomeAsTheirRoute`.

**Cost.** The route is longer, has no repair packets, and loads a node of the third cell. A search for a dead remote node has up to three more probes per round.
