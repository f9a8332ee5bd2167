# VAULT-2: an upgrade left a node to neither release if `rows` was a mount point

**Found by** an independent model-run test of the operator's tools.

**How it showed.** `rows` was emptied, and each start failed with "Device or resource busy". The data was only in a directory that no message named.

**Cause.** The upgraded twin was renamed over `rows`, after `FORMAT` had changed.

**Fix.** The old files are removed. If the directory then does not go, or is a link, it is given the twin's files, and the twin loses its name only afterwards. A crash begins that again. The room on that disk is checked before `FORMAT` changes. A folder that 0.7.0 left in this state is finished by the next start.

**Tests.** `--case VAULT-2`.

**Cost.** With `rows` on another disk, the database is copied there and back.

**Why not ask whether it is a mount point.** A bind mount has its parent's device, so only the attempt tells.
