# PROM-70: an update of a collected row is listed without its key, or although another had beaten it

**How it shows.** A tablet updates a row and is revoked or restored. The row is deleted and collected without it. When the tablet is back its update is listed as `update_delete`, even if a later
update that the delete saw had beaten it. If it comes back without that scope, the entry has the new value but not the row's key. The documents have admitted both since before 737ac3f, and the
fault run excuses them from such nodes (`may_lose_key` and `may_miss_collection` in `lab/src/faults/check/ending.rs`). Those excuses must stay while this is open.

**Cause.** Nothing is kept of a collected row, neither its key nor the versions of its cells. Only the late node has the key, and it announces that when it fetches the scope again.

**The beaten update cannot be told apart** without keeping something of every deleted row. A depot that updated the same column before the delete, and one that updated another, hold the
same heads and no row afterwards. In the second history the late update must be listed. Listing is the safe side.

**The key** is lost for good only if the late node's folder is. A node that hands a scope over could announce it first. No fix has been tried.

**Tests.** `beaten_update_of_a_collected_row_is_listed` and `update_of_a_collected_row_is_listed_without_its_key` are expected to fail.
