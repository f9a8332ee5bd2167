# STRICT-80: a demoted depot that carried a late change could not deliver its work

**How it showed.** A depot had a change of the schema that only a distrusted depot knew of, and was given fewer scopes while it was away. Its batch was refused, and the rows that it wrote
meanwhile stayed on it. A depot that keeps its rights is not affected: the change is accepted from it.

**Cause.** What was left of [STRICT-22](strict-22-late-change-shuts-a-tablet-out.md). Only early transactions passed such a batch, and a node that holds everything keeps no footprints to tell those apart by.

**Fix.** That of [STRICT-81](strict-81-move-cannot-pass-a-late-change.md): whole scopes pass too, and they need no footprints.

**Test.** `demoted_depot_cannot_deliver_past_a_late_change`.

**What is left.** [STRICT-100](strict-100-move-waits-beside-refused-work.md).

**Second reading (4484122b).** The check is the same. The wait went from 10 s to the 60 s of the cases beside it; the 10 s was only how long an expected failure waited.
The bug kept the rows back for good, so the longer wait does not hide it. The whole case takes about 7 s.
