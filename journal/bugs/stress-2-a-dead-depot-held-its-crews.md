# STRESS-2: a depot that died in mid-transfer kept its crews' work out of another for ten minutes

**How it showed.** Seven crews reached the surviving depot, and their rows showed there after 2 to 597 s. No error named the wait.

**Cause.** Each tablet's batch left out what the dead depot had promised. Only a challenge got it past, and each challenge shielded the dead transfer from all other sessions for twice as long.

**Fix.** Sessions no longer take turns at challenging. [A silent peer delays nobody](../silent-peers.md) has the options and the figures.

**Tests.** `cases_sync_silence.py`, and `silence.rs` in the simulation.
