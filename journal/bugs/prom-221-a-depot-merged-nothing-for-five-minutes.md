# PROM-221: a depot finished no large merge for five minutes

**How it showed.** In fault seed 951003, with 20 nodes on 4 overloaded cores, at 7170d632. The faults had ended, and several crews had just returned with about 100,000 rows. The other depots had merged those within 30 s.
The first depot took in no files for 291 s, although its peers stayed connected, and it logged nothing. The strict node, which needs that depot, refused every write meanwhile with `58000`.
The depot then went on by itself, and all nodes agreed about 300 s after the last write. Nothing was lost or wrong.

**Cause.** Very likely [STRESS-2](stress-2-a-dead-depot-held-its-crews.md), though with no log that cannot be proved. One tablet that loses its link in mid-upload gives the same signs: connected peers, no merge, nothing in the log,
strict writes refused, and an end by itself. The sixth turn at challenging came after 310 s. Since the fix, one more run of the seed agreed in 51 s, on three cores of a machine with a load of 150.

**Earlier guesses.** The load does not explain it well, since the other depots on the same cores were done, and the clients had stopped. The run kept no debug log. It gives two leads:

- The stall began as that depot committed a change of the schema with an index on the table that was being loaded. One merge may have been running all the time.
- It ended 304 s after the start of a tablet that had just committed 40,000 rows, and that calls that depot. An idle tablet looks round every 300 s (`net/src/housekeeping.rs`), so a session may have missed a wake-up.

**What was tried.** The seed was run five more times at 83148f51, with the debug log of sync, to find the cause. A fault seed does not replay, and all five agreed within 40 s.
Whether older code has it is not known. [KNOWN-4](known-4-a-fleet-took-102-seconds.md) may be the same.

**Test.** `tablet_that_loses_its_link_stops_a_depot_for_minutes`.

**A model's second reading.** The seed also passed five times before the fix, so this stays a known issue.
