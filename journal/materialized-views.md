# Materialized views in a fleet

**Problem.** A materialized view was a table without a scope. So a view of a scoped table gave every region's rows to every tablet, and a
tablet's `REFRESH` replaced the fleet's copy with the result for its own region. Two nodes that refreshed while apart also doubled its rows.
`transcripts/materialized_views.sql` shows all three. The options were only reasoned about, and the last of each list was built.

## Who holds a view of scoped tables

| option | what goes wrong |
| --- | --- |
| Refuse such views | An existing application cannot move in. |
| Give the view a scope column | A row such as "this region's share of all defects" is still made from other scopes, and many views have no such column. |
| Each node has its own copy | Two depots, or two tablets of one region, give different answers for good. |
| A copy for each set of scopes | It needs a scope for each set that some tablet holds, which every depot must carry. |
| **Depots share one copy, and a tablet runs the query at each read** | A read on a tablet costs what the query costs, and is fresher than PostgreSQL's would be. |

The depots' copy is in a scope that has no name, so that no invite can grant it. A view's definition lists the tables that its query has ever read, and the
catalog derives the rule from those. A user's function may read anything, so it counts as reading every table. The list only grows, because a
tablet that took a view for stored again would show it empty.

At first the rule itself was stored, by whichever statement made it true. An independent check showed the gap: one depot makes the view while
another gives its table a scope, and no statement sees both.

## Concurrent refreshes

| option | what goes wrong |
| --- | --- |
| Depots delete the older rows after the merge | Queries see both results for a moment, and tablets that sync with each other see them until they meet a depot. |
| The view's definition names the current refresh | A tablet may not write definitions, and each refresh on a depot would become a transaction across two scopes. |
| **Scans skip all rows but those of the latest refresh** | One more key for each row, and `count(*)` must scan. |

The same check found two mistakes in what "latest" meant. A refresh with no rows left no trace and so lost, and now inserts a placeholder. And a
tablet that had not heard of a new scope rule could replace the depots' result with its stale one, so a refresh for the depots now outranks it.
