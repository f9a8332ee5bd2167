# LIMIT-22: a dump lacked hidden rows, and a salvage did not count local ones

- **Found by:** a model-run review of the documented limits.
- **How it showed:** `pg_dump` said nothing of the rows that it left out. A salvage that lost 64 local rows reported 0.
- **Cause:** A dump reads as any query does. Local rows have no items to count.
- **Fix:** A read-only transaction under `row_security = off`, as `pg_dump` has, gets the hidden rows after the others. A salvage compares each local table with its stored count of rows.
- **Not chosen:** A warning at `LOCK TABLE` was built first. `pg_dump` printed nothing of it. Showing them only to a dump that reads the labels left any other silently short.
- **Test:** `dump_silently_leaves_out_a_row_that_is_set_aside`, `restored_dump_hides_and_lists_the_same_rows`, `salvage_does_not_count_lost_local_rows`.
- **Cost:** The key of a dump with no labels now fails to restore, as with any listed duplicate. `--enable-row-security` leaves the rows out, and `dump_carries_policies_and_keyless_parents` now passes it. A second model agreed to that.

## A late addition that a `USING` missed

- **How it showed:** `ALTER price TYPE bigint USING price * qty` ran while a tablet took 30 off `qty`. Nothing was listed.
- **Cause:** A sum got no fence, since a tally cannot be told late by the conversion that it names: its run replaces it at each addition.
- **Fix:** The migration marks the total that it read, and each tally keeps what it had before it heard of the fence. The row is listed while the two differ.
- **Not chosen:** The migration could set the sum. That would beat an offline count, and end the undo of earlier additions.
- **Test:** `only_additions_that_a_conversion_missed_are_listed`.
- **Cost:** Two cells in each row, and about 12 bytes in each later tally. A migration of 0.4.0 left no marks, so what it missed stays unlisted.
- **CORE-125:** An independent model-run test found that the entry named the depot, and outlived a set. It now names the last node that added, and ends with a set that has seen all additions.

## Additions to a row that is set aside

They were listed, and not counted.

Two tablets that each insert an opening stock of 10 store the same cells as two that each count their first 10 bolts. The first must read 10 and the second 20, so no rule is right for the inserted values.
Later additions could count. To add them on reading would set the row against its indexes and checks. A depot could instead move them to the visible row by two additions, which keep the total even if it is done twice.
But two depots that each move 10 leave -10 on the hidden row, and if both then move that back they are where they began. So it needs one mover at a time.

**That was built, and undone.** In each round of its checker, the schema's owner moved a hidden row's additions to the visible row, in one transaction. On real nodes, a tablet inserted 0 bolts and added 10, and an earlier twin then reached the depot:

| Meanwhile | Without the mover | With it |
| --- | --- | --- |
| Nothing | 0 bolts, 10 listed | 10 bolts |
| The tablet adds 5 more | 0 bolts, 15 listed | 15 bolts |
| The tablet renames its row to nuts | 0 bolts, 10 nuts | 10 bolts, 0 nuts, and nothing listed |
| The tablet deletes its row | 0 bolts | 10 bolts, -10 listed |
| A crew adds the listed amount, and discards the row | 10 bolts | 20 bolts, -10 listed |

A row is hidden only on the nodes that have its twin, and for as long as both keep the key. So any move can turn out wrong, and it made a listed shortfall into a wrong total that nobody is told of.
The expected failure's inserted 10 would not have counted either.

**Now refused (0.6.0).** The argument stands, so `set_merge` and `set_duplicates` refuse to give a table both. The check is in those two calls, and not among the rules that every change of the schema must keep:
a dump adds the key after its label, so a fleet that has both could not have been restored. Such a table works as before, and `siding.advice` names it. A rule that waits for its key is dropped when the table gets a sum.
The expected failure now asserts the refusals, and `table_with_a_sum_and_hidden_rows_keeps_both_until_the_advice_is_taken` the rest.
