# STORE-65: a head that was far ahead stopped a salvage for good

**How it showed.** A node had a head at position 2^56, which any member can sign for a writer of its own. After damage, its salvage ran out of memory if the copy had missed a collection, and could run without end if rows were unreadable.

**Cause.** The salvage's live set (STORE-41) had a bit for every position up to each head. And the search for lost places looked at one position after another.

**Fix.** That live set names the positions that are gone. The lost places are worked out as ranges.

**Test.** `a_head_that_is_far_ahead_does_not_stop_a_salvage`.

**Cost.** None.
