# STRICT-11: the peers threw away the only copy of a commit that got `08007`

**How it showed.** The writer was restored from before the commit. The depot dropped its copy, and no node had the row.

**Cause.** The writer called every transaction that it did not know decided.

**Fix.** Before a peer hears of a transaction, a strict node records that it has begun: for each of its writers, the latest such time, with the id of its directory.
Asked about a later transaction, or in another directory, it answers `Forgotten`. The peer then syncs, and keeps the copy in doubt unless it shows the transaction.
`siding.settle` works on such a copy although its writer is connected. The first fix recorded only the writer, and so took a snapshot of the whole disk from the same run for a crash.

**Tests.** The cases `unconfirmed_commit_is_dropped_for_a_restored_writer`, `unconfirmed_commit_outlives_a_backup_of_its_run` and `unconfirmed_commit_is_dropped_after_a_disk_snapshot`.

**Cost.** A new message of the strict lane, a local record of another form, and a fourth fsync for each strict commit, which concurrent commits share. A copy of a
refused transaction also stays in doubt if its writer is restored before the peer has heard.

**What that left, and why it seemed beyond a fix.** A snapshot of the whole disk that is taken *during* the commit, in the round trip between that record and the decision.
Take two histories. In one the writer crashes at that moment. In the other it is snapshotted, commits, answers `08007`, and is put back. Its disk, and all that the peer
has heard, are the same in both. In the first the copy must be dropped, since after a crash the two are promised to settle everything by themselves. In the second it must be kept.
The case is `unconfirmed_commit_is_dropped_after_a_snapshot_in_its_midst`.

Both other answers were weighed:

- *Keep it in doubt* was tried, by having a writer call every transaction of an earlier run forgotten. The open case then passes, and its twin `crash_in_the_midst_of_a_commit_leaves_nothing_in_doubt` fails.
  Each crash of a busy writer would leave copies for an operator on every peer, and their clients have usually run them again, so to settle them as the documents advise would double their rows. It was taken out,
  since the loss needs a snapshot and a cut link within one round trip and then a return to that very snapshot, and its client was never told of success.
- *Commit it* is right in both histories, but there is a third with the same disk and the same peer: the writer answers `58000`, and is put back. A refused transaction would then appear.

More rounds of messages only move the moment. Cut the link from the writer at any point, and let the peer's answers still arrive or not. Cut early enough, the client gets `58000`, since the peer is out of reach. Not cut, it succeeds.
So there is a first message whose arrival at the writer turns `58000` into a commit. While that one is on its way, the writer's disk and all that the peer will ever hear are the same for both outcomes.
To record a refusal before it is answered does not help, since the snapshot takes that record back too.

**How it ended.** The argument stands: no peer can tell the two histories apart. Its mistake was to allow a copy only two fates, dropped or in doubt. It now has a third, which is harmless in both.
`Decided` says whether the transaction is of an earlier run. If so, and sync does not bring it, the peer *sets it aside* (`sync/src/strict/interrupted.rs`). It leaves `siding.in_doubt`, the status and the writer's limits,
and nobody asks about it again. The one party that can tell the histories apart is the client, so `08007` now names the id, and `siding.settle` takes it. An id that comes from there cannot double a row.

- To keep these in `siding.in_doubt` with a flag was rejected: `SELECT siding.settle(id, true) FROM siding.in_doubt` is what our own tests run, and it would double rows after each crash.
- To delete the record of beginnings would save an fsync. But it is what tells an ordinary restore, which deserves a warning, from a crash, which does not.
- They are bounded by number and size, and not by age. A crash leaves a few, and a wrong clock should not drop one.

The crash case passes with all of its old demands. The snapshot case asked for the copy in `siding.in_doubt`; it now asks for it in the new list, through a crash of the peer, and then for the row on both nodes.
`a_crash_of_the_writer_sets_aside_the_copies_that_it_has_not_committed` has both outcomes in the simulated fleet.

**What is left.** Nothing warns in the snapshot's history, so the application must have kept its `08007`. By the argument above, no peer can know when to warn.
A copy all of whose values had been beaten by later writes was dropped too. It is kept since [LEDGER-13](LEDGER-13-unconfirmed-addition-is-dropped.md).

The missing warning is shown by `nothing_warns_of_an_unconfirmed_commit_after_a_snapshot_in_its_midst`. It is [a limit that stands](../limits-that-stand.md), so the case asserts what does happen.
