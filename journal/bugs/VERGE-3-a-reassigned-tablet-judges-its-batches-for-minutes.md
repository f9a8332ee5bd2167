# VERGE-3: a reassigned tablet spends minutes on judging the batches that it holds

**Found by** an independent model-run test of moves, periods and delivery.

**How it showed.** Ten nodes on four busy cores had 144 rows with a child each, in 24 regions with ageing. Three were regional depots, and the head office and one tablet ran 0.7.0. For 50 s all wrote, moved and backdated rows (about 1,300 updates and 190 moves), while links were cut, nodes restarted and tablets were reassigned. Then a tablet of 16 regions, which had been reassigned twice, spent over 100 s of CPU on one thread. It answered queries, but `siding.peers` did not answer within 10 s. The fleet agreed 263 s after the last write. A second run of that seed had the same tablet spend as much. Invariants were checked, but the profile has little of that. With the program before sets of scopes were runs, the one run took 65 s. 0.7.0 was not tried alone.

**Cause.** From a profile. `Judge::largest_gaining_group` shrinks the group for each offer, and each step previews all held heads anew. About 85% of the time is in `Namers::lapses` (`store/src/moves/borders/namers.rs`), which for each dropped naming walks all of `newest`, and looks each stored head of the scope up in it.

**Open.** `lapses` now lists each scope's remaining heads once, and not for each naming. The run has not been repeated with that.

**Tests.** None yet.
