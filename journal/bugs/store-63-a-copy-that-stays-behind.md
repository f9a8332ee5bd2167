# STORE-63: a salvage listed rows as lost while their depot was still catching up

**How it showed.** A damaged tablet mended from a restored depot that was cut off from the other depots. After 10 s it salvaged, showed its tables with rows missing, and listed those as lost, although another depot had them.
If the rows were its own and it had delivered them, it did not wait at all. STORE-50 had left both, and the fault run could meet them.

**Cause.** The wait was the same whatever was at stake, and had to end before the node gave its mending up. And only other nodes' heads showed that a copy was old.

**Fix.** A copy is old too if its depot is known to have started on an old folder. The node then works out the last place of each lane that it cannot read. While the copy lacks such a place or a horizon, and some depot
is not among the node's own peers, it waits for up to 60 s. That does not count as silence.

**Tests.** `mending_from_a_depot_that_stays_behind_lists_a_false_loss`, `mending_lists_own_delivered_rows_as_lost`. The case of STORE-50 is no longer run by hand, since its margin is now a minute.

**Cost.** In a fleet with several depots, logins are refused for a minute longer if rows really are lost and the copy is old. The damaged rows are then read once more.

**What is left.** A crew cannot wait for ever, so after that minute the loss is listed as the documents say: no peer had those rows. The entry goes when repair has brought them back.

**Reproduced for 0.6.0**, as a limit: `rows_that_no_peer_in_reach_has_are_listed_until_they_are_back`. Within the minute the tablet hears the same from a depot that is cut off as from one that is destroyed, and in the second case the rows are lost.
