# STRICT-11: the peers threw away the only copy of a commit that got `08007`

**How it showed.** The writer was restored from before the commit. The depot dropped its copy, and no node had the row.

**Cause.** The writer called every transaction that it did not know decided.

**Fix.** A strict node records each of its writers, with the id of its directory, before a peer hears of that writer. Asked about a
transaction of any other, it answers `Forgotten`. The peer then syncs, and keeps the copy in doubt unless it shows the transaction.
`siding.settle` works on such a copy although its writer is connected.

**Tests.** The cases `unconfirmed_commit_is_dropped_for_a_restored_writer` and `unconfirmed_commit_outlives_a_backup_of_its_run`.

**Cost.** A new message of the strict lane, and one more fsync for each writer of a strict node, which is about one a run. A copy of a
refused transaction also stays in doubt if its writer is restored before the peer has heard.

**What is left.** A snapshot of the whole disk that was taken during the very run of the commit cannot be told from a crash.
The open case is `unconfirmed_commit_is_dropped_after_a_disk_snapshot`.
