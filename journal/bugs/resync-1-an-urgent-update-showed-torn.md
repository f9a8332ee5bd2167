# RESYNC-1, 5, 7 and 8, and LEDGER-15: urgent work passed what it had found in its own rows

Found by an independent model-run test of resync in 0.4.0. LEDGER-15 is from a model-run test of sums.

**How they showed.** An urgent `SET speed = 0, note = 'broken rail'` showed as speed 100 with that note, since the backlog had set 0 already (1). A child showed without a parent that its transaction had saved unchanged (5).
A checked generated column showed as negative (7). An ordinary transaction that was taken along showed without the one that it had overwritten (8). An urgent dismissal took additions from a row whose delete had not come (LEDGER-15).

**Cause.** The commit listed what an urgent transaction needs, and each of these was missing from the list.

**Fix.** The rule is turned round (`tables/src/database/transaction/priority.rs`). An update rests on every cell of its row, except those of which it is shown to be independent: it has not read the column, and has either
replaced its value, or has not assigned it and shares no constraint with it. A cell of a kind that the rule does not know is a cause. Only a transaction that is urgent itself may pass what it overwrote.

Writing a repeated value as a new write would have mended RESYNC-1 too. But an ORM's unchanged columns would then beat other nodes' edits, and urgency must not change a merge.

**Tests.** `cases_sync_urgent_snapshots.py` and `cases_sync_urgent_causes.py`. `cases_sync_urgent_mixes.py` runs random SQL, and compares each snapshot of a slow peer with a replay of just the transactions that it shows.

**Cost.** Nothing records what a `BEFORE` trigger assigned. So in such a table an urgent update takes along, or waits for, all earlier writes of its row.
