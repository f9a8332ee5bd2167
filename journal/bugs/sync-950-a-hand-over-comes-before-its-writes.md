# SYNC-950: word of a hand-over came before its writes

**How it showed.** A tablet held its full depot's batches back for a write of its own, in a scope that it had given up. The depot had that write, so nothing could be released.
Seed 3750138 of `moves_late_scoping_restores_and_salvage_hold_when_crossed` found it at `17eaf216`.

**Cause.** The record of a hand-over is in the global scope, so a depot can get it before the writes that it lists, if another depot took those. It then clears as far as it has the lane.
When the rest came, no head said anything new of the border, so nobody looked at it again. Any later move out of that scope to the tablet's ended the wait.

**Fix.** The clerk also looks at a border when a lane advances that was short of what has been handed over. The same goes for a departure that a handed-over crossing waits for, which we found by reading.

**Test.** `a_depot_clears_a_handed_over_write_that_comes_after_the_word_of_it` fails without either half.

**Cost**, by reasoning. A border is looked at more often while a hand-over is open.
