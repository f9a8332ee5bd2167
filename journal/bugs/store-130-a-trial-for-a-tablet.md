# STORE-130: a depot made its offer to a damaged tablet, and never salvaged

This came with the fix of [STORE-15](store-13-two-damaged-nodes.md), and was found by attacking it.

**How it showed.** A depot had lost its list of files and no row, and a tablet that could not start waited for its copy. Before, the depot salvaged by itself after 15 s. Now it began a trial after 3 s, which it
shows to no tablet, shut all peers out for 45 s, restarted and began again. Neither node ever took a login.

**Cause.** Any mending peer with a higher id counted as a depot that waits for an offer. And the trial came before the question whether the damaged database is whole.

**Fix.** Two nodes are refused as both mending only if both have every scope. A depot that has no way back first salvages by itself if that loses nothing.

**Test.** `damaged_tablet_keeps_its_depot_from_salvaging`.

**Cost.** Such a depot reads its damaged files through once more before a trial. A mending node has no roster, so it takes the caller's credential unchecked. A forged one can still start a trial while no sound depot is connected.

That is among the powers that [security.md](../../docs/security.md) grants a stolen tablet. It has not been tried with a forged credential.
