# CREW-6: an empty `WIPED` marker erased another node

**Found by** an independent model-run test of sync.

**How it showed.** A tablet was wiped on a full disk. Another node's files were put into that folder, and were erased with an unsent commit.

**Cause.** The marker had no room for the hash of the key, and one with no hash erased anything. That was needed, since the marker came before the key went.

**Fix.** The key's file is renamed to be the marker, which is one step and needs no room. Its hash is then written over it. So a key beside a marker is erased only if the marker names it.

**Tests.** `--case CREW-6`.

**Cost.** None.

**Failed attempt.** The first form had no hash at all, and took every key for another node's. `wipe_goes_on_after_a_crash` showed that a wiped node's own files, put back, were then spared.
