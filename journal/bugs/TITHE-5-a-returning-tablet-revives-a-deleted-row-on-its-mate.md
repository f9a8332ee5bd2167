# TITHE-5: a returning tablet revives a deleted row on its mate

**Found by** an independent model-run test of ageing.

**How it showed.** A tablet set the notes of two open visits and stayed away for eight weeks. The head office deleted one and closed the other, and a mate saw both. The tablet's first call on its return broke off,
and it then met the mate, which showed both visits as open until it reached a depot. 0.7.0 does not.

**Cause.** That of TITHE-4: `carry_unheard` moves the tablet's stale copy to an open period. The mate has dropped the old period with its tombstone, so it takes the copy for the whole row.

**Fix.** [EXCUSE-4](excuse-4-reopened-work-vanishes-from-its-tablet.md)'s fix is undone. A tablet carries only rows whose location or time was written unheard, which 0.7.0 also took out of the period. Our first attempt spared
only edits of other columns than the exception's and the keys, and a reopening still revived the row. What 0.7.0 had too is [SEASON-104](SEASON-104-late-open-work-revives-a-deleted-row-on-a-mate.md).

**Tests.** `--case TITHE-5`.
