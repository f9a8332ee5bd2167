# PEER-2: a deleted value stayed in the files

**How it showed.** With no history, 400 days after its row had been deleted and collected, a value could still be read in a tablet's `rows/`. `VACUUM FULL` did nothing.

**Cause.** Compaction by tiers leaves the oldest file alone until as much again has been written. The rewriting of segments has the same rule, with a quarter.

**Fix.** A *purge* folds the loose rows, rewrites all layers as one, and compacts all of RocksDB. `VACUUM FULL` starts one at once. The node looks each hour, from an hour after its start, whether the last is five days old.
That one gives way between its steps to merges of backlogs.
Three more places had the value. The watermark has copies of the last two writes, so a purge makes two of its own. The newest snapshot still saw keys that had been removed without a
new one. And the cuts keep replaced cells for 14 days, so `VACUUM FULL` forgets them.

**Tests.** `deleted_value_stays_in_the_files`, `collected_rows_and_dropped_scopes_leave_the_files_at_a_purge_and_within_a_week`.

**Options that were only reasoned about.** RocksDB's `periodic_compaction_seconds` would start at the very moment when a tablet comes back after a week, and knows nothing of segments.
Purging only after a collection needs a record that outlasts a restart, and a node in use collects something every week.

**What is left.** RocksDB's list of files has the first and last key of each table that there has been since the start, and those can be index entries.
Its binding can neither call off one compaction nor report its error. So a cancelled `VACUUM FULL` goes on, closing the store stops all background work, and success is judged by the old tables being gone.
