# VAULT-3: an upgrade left the old database behind a link

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The database moved to the data folder's disk without a word, and the old one outlasted a wipe.

**Cause.** The upgrade removed the link, and not what it led to.

**Fix.** That of [VAULT-2](VAULT-2-an-upgrade-of-rows-on-a-mount-point.md). A node's room is now also measured on the disk that `rows` is on.

**Tests.** `--case VAULT-3`.

**Cost.** As there.

**What 0.7.0 has left** cannot be found, since the link is gone. The changelog tells the operator to delete it.
