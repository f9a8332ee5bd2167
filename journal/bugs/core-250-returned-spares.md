# CORE-250 to 253: four faults of returned spares

Found by an independent model-run test of the fix of [PROM-14](prom-14-lost-scoping-of-a-late-row.md).

| bug | how it showed | fix |
| --- | --- | --- |
| CORE-250 | A spare was thrown away if its author's clock was 30 s ahead. | No times are compared. |
| CORE-251 | A mate that had joined after the rule got the row. That fix caused it. | It goes only in a scope with no such holder. The case now gives the author one. |
| CORE-252 | An author that had become a full depot returned nothing. | It uses the depots' scope. |
| CORE-253 | An update was refused for a large value in another column. | A value that the successor has, or has replaced, is not needed. |

**Tests.** `cases_sync_spares.py`. **Cost.** After CORE-251 an operator may have to give a tablet a further scope.

## CORE-300 to 303

Our first mend left out the columns that had been written since the move, and any whose large value was lacking. A second independent model-run test showed that this dropped an addition to a sum (CORE-300),
listed no lost update (CORE-301), let a repeated value win (CORE-302) and split columns that belong together (CORE-303).

A spare is a concurrent state of the row, so it is now simply joined. If it has a newer large value that the depot lacks, none of it is. The tests are in `cases_sync_spares_merges.py`.
The cost is that a false spare can beat a later write, as any late edit can.

## CORE-306

The same test found that a spare brought back a row which had moved on to a surviving scope, and been deleted there. A depot now looks for the successor's tombstone or death record first,
which costs a look-up in each scope. The test is in `cases_sync_spares_deleted.py`, and covers the tombstone.

Since 0.6.0 [no spares are made](../letting-go-of-a-copy.md). The cases of the merges run on a saved fleet of 0.5.0, and the others show that the latest backup keeps the rows.
