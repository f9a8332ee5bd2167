# PROM-73: an update is listed although the delete's trigger saw it

**How it shows.** A transaction queries a table, writes something, and then deletes rows of that table, here by a cascade. A peer's update that arrived after the query is listed as `update_delete`, although
it was there before the delete, and a trigger or a second query was shown it. Nothing is lost. Seeds 2010, 3003, 3009 and 3012 of `record.py`, which still fails when it meets this. A child that a peer has just inserted is listed in the same way.

**Cause.** The last fix of [SCHEMA-28](schema-28-copy-and-delete-destroyed-merged-rows.md) brought it. Such a transaction may have copied the rows through its client, so all that came after its first query counts as unseen.

**Why it stays.** The node cannot tell whether the client has used the query's rows. Had it copied them, and had the trigger only noted the key, the update would be in no copy and would have to be listed. What a trigger
does with `OLD` could be looked into, which has not been tried. Undoing the fix would destroy such updates unlisted, which is worse. `FOR UPDATE` on the rows before the delete avoids it.

**Test.** `update_is_listed_although_the_deletes_trigger_saw_it` is expected to fail.
