# TALLY-8: a stray file in the mount point of `rows` hides that its disk is absent

**Found by** trying a lead from an independent model-run test of [SPUR-4](SPUR-4-a-depot-erases-rows-that-were-not-mounted.md)'s fix.

**How it showed.** As SPUR-4, with an empty file such as `NOT_MOUNTED` in each mount point.

**Cause.** The guard asked whether `rows` was empty.

**Fix.** It asks whether `rows` has any file that a database would have left (`is_ours` in `store/src/rocks/set_aside.rs`).

**Test.** `--case TALLY-8`.
