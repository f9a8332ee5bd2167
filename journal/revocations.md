# A restriction is recorded as it was stated

## The problem

Rights are facts, and two concurrent statements on one topic meet on the safer side ([roles](roles.md)). An independent model-run test of roles showed two ways round that.
A depot wrote nothing for a `REVOKE` that repeated its last word, so the other depot's grant replaced that word and met nothing (GRANT-3). And a grant's topic has its place and its grantor,
so the same privilege could come back under another topic (GRANT-16). In both, the depot recorded the *difference* that a statement made to it, and the difference depends on what it knew.

## The rule

A full depot records each statement that can beat another, even if it changes nothing there. A repeated grant or setting is left out, since programs repeat those by the hundred.

A `REVOKE` of a privilege is also recorded as such: grantee, privilege, place, and the cells that its depot had seen. Every cell names the latest cells of its subject, so any node can tell which were concurrent.
A revocation limits a grant that it covers if it had not seen it, unless a statement on that grant's topic was made in knowledge of the revocation (`tables/src/schema/rights/revocations.rs`).

## Options

| Option | Verdict |
| --- | --- |
| State "not held" under every topic that could give the privilege: each column, and the owner as grantor | 0.7.0 would follow it. But it misses a column that the other depot adds, and a `DROP OWNED` would write four statements for each column of the database, on every tablet, for good. Not built. |
| A new topic among a cell's statements | 0.7.0 reads a cell that it cannot decode as empty, and so would lose the `REVOKE` beside it. Not built. |
| Let a column's grant count only if it names the table's revocations that it knew | No grant of 0.7.0 names any, so the usual `REVOKE ALL` and then `GRANT SELECT (column)` would stop working. Not built. |
| An appendix to the cell, after the bytes that 0.7.0 reads | Chosen. It needs no feature and no new level. A cell without one is taken to have come later. |

The first draft let a revocation beat every concurrent grant. Then two depots that each run `REVOKE ALL; GRANT SELECT` would take each other's grant away. Hence the "unless".

A revocation covers every grantor. In PostgreSQL it would leave another grantor's grant in either order. But the manual promises "It is revoked", and a change of owner renames grantors.

## Grants that outlast their grantor's option

A grant counts only if it goes back to the owner by options, which is what defeats a grant that is concurrent with the loss of its grantor's option. PostgreSQL has no such rule: it cascades once, in one list, and
not at all if a group of the grantor has the option. So a statement now edits the lists as PostgreSQL does (`sql/src/ddl/grant/lists.rs`), and marks what it leaves without a foundation as *standing*. A grant that it did not see has no mark, and falls.

## Echoes

0.7.0 does not read the appendix, and so kept a grant that a revocation had beaten (WARD-3). On such a depot, to grant it again then did nothing (USHER-9). So an upgraded full depot works out both readings, and where
they differ it states the outcome in the old form, in a cell that is marked as an echo.

Later releases do not count an echo, so it beats no grant there. If it has met a rightful grant for 0.7.0, the readings differ again, and the next echo restores that. A statement that replaces an echo replaces all that the echo stood for.
Once all statements have arrived, every echo has the same value, so they end. `wait_for_sync` writes those that are due before it waits.

In the moment between such a meeting and the next echo, a depot of 0.7.0 takes the privilege to be gone, and so records no `REVOKE` of it (GRANT-3).

## What it costs

A repeated `REVOKE` adds a cell to its object's row, and `DROP OWNED` adds one to every object's. Cells are never collected. Each cell is some six bytes longer, and a revocation takes about twenty for each privilege.
The sizes are counted from the format, and were not measured.

## What is left

A node of 0.7.0 drops standing grants until it is upgraded. A concurrent grant on a column or by another grantor wins everywhere if a depot of 0.7.0 ran either statement (WARD-3).
What 0.7.0 did not record cannot be mended: repeat the `REVOKE`.

## Tests

`cases_roles_concurrent_revocations.py`, and the seeded run in `cases_roles_random_partitions.py`, which fails on 0.7.0.
