# BALLAST-2: open work is read-only until the head office has seen it

**Found by** an independent model-run check of [ageing](../ageing.md).

**How it showed.** A tablet reopened a defect offline, and its period closed. The tablet then synced with its regional depot while the head office was down. An update of the open defect failed with `55000`.

**Cause.** The tablet refuses every update in a closed period, and only a full depot's carry takes the row out of it. So the wait lasts until that carry has reached the tablet.

**Tests.** `--case BALLAST-2`.
