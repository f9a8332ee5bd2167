# DELIVERY-1: `reached_depot(n)` turned true for a lost commit

**Found by** a model's reading of the code, and then shown on real nodes.

**How it shows.** A tablet is restored, which loses commit n. Once it has made and delivered as many commits again, `reached_depot(n)` is true.

**Cause.** A restored folder went on counting from its backup's last number.

**Fix.** A folder that is found to be a copy, by the file system or by a peer, goes on from the clock's microseconds. It records the numbers that it has skipped, and answers false for them. A jump alone would not do, since the function speaks of all commits up to its argument. A fixed jump would repeat when one backup is restored twice.

**Test.** `reached_depot_stays_false_for_a_commit_that_a_restore_has_lost`.

**Cost.** The answer is also false for a skipped commit that had been delivered. A snapshot of a whole disk repeats numbers until it meets a peer.
