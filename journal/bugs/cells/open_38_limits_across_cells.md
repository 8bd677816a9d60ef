# OPEN-38: a tenant's limit can be exceeded across cells

Found by a model that read the manual. Reproduced in simulation: with one seat left, both sides of a partition admitted a participant. **It stays open, and no fix was built.**

The two sides cannot tell each other's joins from silence. So at most one of them can have the last seat, and the other must refuse a join that it may not refuse when its peer is merely down.
Regions promise that a cut region's own calls notice nothing, so one of the two promises has to give.

| Design | Why not |
|---|---|
| Refuse while any cell's count is unknown | One cell's failure refuses the joins of every limited tenant, in all regions. |
| Each cell gets an equal share of what was left | A tenant that uses one region of four has a quarter of its free seats during any cell's outage. The last seats belong to nobody. |
| Seats are claimed in the directory | A round trip between regions per join, and no join without the directory. |

The excess has a bound, which the report had denied: each cell obeys the limit with the counts that it knows, so the total is at most the limit times the number of cells.

**Test.** `CellLimitsTest.KnownIssueBothSidesOfAPartitionKeepTheLimitTogether`.
