# CORE-250 to 253: four faults of returned spares

Found by an independent model-run test of the fix of [PROM-14](prom-14-lost-scoping-of-a-late-row.md).

| bug | how it showed | fix |
| --- | --- | --- |
| CORE-250 | A spare was thrown away if its author's clock was 30 s ahead. | No times are compared. The columns that have been written since the move are known by their places, and left alone. |
| CORE-251 | A mate that had joined after the rule got the row. That fix caused it. | It goes only in a scope with no such holder. The case now gives the author one. |
| CORE-252 | An author that had become a full depot returned nothing. | It uses the depots' scope. |
| CORE-253 | An update was refused for a large value in another column. | Only a column whose own value is lacking is left out. |

**Tests.** `cases_sync_spares.py`. **Cost.** After CORE-251 an operator may have to give a tablet a further scope.
