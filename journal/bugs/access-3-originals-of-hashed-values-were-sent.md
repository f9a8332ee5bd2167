# ACCESS-3: the originals of hashed values were sent

Found by an independent model-run test of access in 0.4.0.

**How it showed.** A table on the depots was masked by `ALTER pin TYPE char(32) USING md5(pin)`, and then published. Tablets showed the hashes, and had the clear values in their folders.

**Cause.** A repeatable `USING` was applied only on reading, so the cells kept the originals wherever they went.

**Fix.** The migration replaces each value that it changes, unless its `USING` is shown only to restate the value: casts, changes of unit, and appended text. Late writes are still converted on reading.
Any later `ALTER TYPE` of the column, even to the same type, replaces the originals that are left, such as those of earlier releases.

**What failed.** Replacing the values for every `USING` unlisted a write behind a fence, which is now left alone. It also made a column NULL and listed if two depots changed its unit differently in a fork, where one had simply won.
Converting only when a row moves was not tried, since it would miss children that follow a parent, and later tablets of the same scope.

**Tests.** `cases_security_old_values.py`.

**Cost, and what is left.** Such a migration writes and sends its rows. If it loses a fork to another change of that column's type, its values are listed, as those of an unrepeatable `USING` are.
A late write keeps its original until the next `ALTER TYPE`: `late_write_is_sent_without_the_value_that_a_change_of_type_masks` is expected to fail. A cast that rounds or cuts counts as no mask.
