# PROM-70: an update of a collected row is listed without its key, or although another had beaten it

**How it shows.** A tablet updates a row and is revoked or restored. The row is deleted and collected without it. When the tablet is back its update is listed as `update_delete`, even if a later
update that the delete saw had beaten it. If it comes back without that scope, the entry has the new value but not the row's key. The documents have admitted both since before 737ac3f, and the
fault run excused both from such nodes (`may_lose_key` and `may_miss_collection` in `lab/src/faults/check/ending.rs`). It now excuses a missing key only after a lost folder. The beaten update's excuse must stay while this is open.

**Cause.** Nothing is kept of a collected row, neither its key nor the versions of its cells. Only the late node has the key, and it announces that when it fetches the scope again.

**The beaten update cannot be told apart** without keeping something of every deleted row. A depot that updated the same column before the delete, and one that updated another, hold the
same heads and no row afterwards. In the second history the late update must be listed. Listing is the safe side.

**The key is mended.** A node that hands a scope over sends its old rows again wherever the depot's differ, and the depot used to drop those as collected. If it has late writes of such a row and no word of its key,
it now first announces the key from them (`epitaph_from_old_cells` in `store/src/gc/live_set.rs`). The key is still lost if the late node's folder is lost between its batch and that step, since nobody has it then.

**Tests.** `update_of_a_collected_row_is_listed_without_its_key`. `beaten_update_of_a_collected_row_is_listed` is expected to fail.

**How it ended.** A depot keeps the erased updates of the rows that it collects ([the rule](../salvaged-heads.md)). The beaten update is now a lost update, with its key, and the case demands that too.
The fault run's excuse stays, since a restored depot has no such records.

**The rest, reproduced** by a model-run test on real nodes. `restored_depot_lists_a_beaten_update_as_late` is expected to fail. The value is listed, under the wrong kind.

**Fixed in 0.6.0.** A backup has the records ([the rule](../own-records.md)), and the case passes.
