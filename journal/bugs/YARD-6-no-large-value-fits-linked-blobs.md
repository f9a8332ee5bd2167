# YARD-6: no large value could be written if `blobs` linked to another disk

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The node started, and fetched peers' attachments. Each write of a large value by its own clients failed with `58030`.

**Cause.** A value is staged in `scratch`, and renamed into `blobs`, which cannot cross file systems.

**Fix.** A rename that fails for that reason becomes a copy, under the name of an unfinished blob, which is synced and then renamed. Such a file is hashed before it counts, and is collected, so a crash leaves nothing new.

**Tests.** `--case YARD-6`.

**Cost.** With such a link, each large value is written and synced twice.
