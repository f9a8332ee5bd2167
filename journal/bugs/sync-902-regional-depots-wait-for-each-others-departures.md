# SYNC-902: two regional depots wait for each other's departures (open)

**How it shows.** With no full depot in reach, the depots of A and B and of A and C both hold back all that comes from the depot of B and C. It ends when a full depot is back, and nothing is lost or torn.
Seed 600224 of `urgent_transactions_among_moves_tear_nothing` found it, but it needs no urgent transaction.

**Cause.** A merge on the third depot has dragged two rows that once lived in A, one to B and one to C. Only a client's move gets a route, so each drag counts as a new exit from A. A transaction that writes both rows
names both exits in both scopes. Each of the other depots then waits for A to hear of the exit that it cannot see, which the other would record if it applied the batch.

**Fix.** Neither of these has been tried.

- *A route for a merge's own arrivals*, so that the transaction names the exits which A already knows. The same merge may bring the row's real exit, unrecorded.
- *A regional depot applies the batch and is in doubt*, as it is for an arrival. A crossing names no tables, so all of A's would wait.

**Test.** `a_ring_of_regional_depots_takes_a_write_of_two_rows_that_a_merge_has_dragged` is expected to fail.
