# PROM-75: a salvage listed a loss although nothing was lost

**How it showed.** In fault seed 300006, with 9 nodes, a record of a depot's log was spoilt whose writes the peers had. The salvage saved everything, and yet every node listed an `incomplete` entry with no table.

**Cause.** A salvage takes an unsynced place of which it finds no trace for a lost write ([STORE-11](store-11-losses-are-listed.md)). If two commits in one group write the same cell, the group stores only the
outcome. So the first one's place never had an item, nor the removal of one. The kept log had exactly one such place.

**Fix.** A round writes the removal of each place that it has given out and then emptied (`interim_places` in `store/src/write/round.rs`).

**Test.** `nothing_is_listed_for_a_write_that_its_own_group_overwrote`.

**Cost.** 22 bytes in the log for each such place.
