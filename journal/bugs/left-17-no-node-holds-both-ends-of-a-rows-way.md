# LEFT-17: no node in reach holds both ends of a row's way (open)

Found with the model of [borders](../borders.md).

**How it shows.** A row goes from scope A to B to C, while a transaction writes it in A together with another row. With no full depot in reach, the regional depot of B and C stays in doubt of the table. It ends when a full depot is back, and nothing is torn.

**Cause.** Only a node that holds A and C can clear a position of A for an arrival in C.

**Fix.** None was built. The depot of B and C could carry B's clearance on to C. That is the first option of [SYNC-953](sync-953-a-tablet-that-keeps-moving-rows-receives-nothing.md), and is unsound in the same way if another move of the row has raced its own.

**Test.** `a_late_write_follows_its_row_through_two_regional_depots` is expected to fail.
