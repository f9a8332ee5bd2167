# TITHE-5: a returning tablet revives a deleted row on its mate

**Found by** an independent model-run test of ageing.

**How it showed.** A tablet set the notes of two open visits and stayed away for eight weeks. The head office deleted one and closed the other, and a mate saw both. The tablet's first call on its return broke off,
and it then met the mate, which showed both visits as open until it reached a depot. 0.7.0 does not.

**Cause.** That of TITHE-4: `carry_unheard` moves the tablet's stale copy to an open period. The mate has dropped the old period with its tombstone, so it takes the copy for the whole row.

**Open.**

**Tests.** `--case TITHE-5`.
