# BUFFER-3: the marker of a wipe erased another node

**Found by** an independent model-run check of [letting go of a copy](../letting-go-of-a-copy.md).

**How it showed.** Another node's files were copied into a folder that had only `WIPED` left. The next start erased them.

**Cause.** The marker did not say whose wipe it was.

**Fix.** It has the hash of the key's file, and a start that finds another key only refuses. A marker that a full disk has left empty still erases whatever is there.

**Tests.** `--case BUFFER-3`.
