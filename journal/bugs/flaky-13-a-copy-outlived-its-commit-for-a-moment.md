# FLAKY-13: a case settled a copy that was about to go

**Found by** a run of the cases on a busy machine.

**How it showed.** In `crash_in_the_midst_of_a_commit_leaves_nothing_in_doubt`, `siding.settle` gave `55000`: the writer is connected, and will settle it by itself.

**Cause.** The case was wrong. A peer confirms a strict commit first, and then removes its copy. The case settled all that was in doubt straight after such a commit, and met the copy in between. The refusal was right.

**Fix.** The case still tries at once, and tries again until it is not refused. Its last assertion is the same.

**Cost.** None.
