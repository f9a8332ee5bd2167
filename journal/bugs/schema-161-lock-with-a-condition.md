# SCHEMA-161: a lock's condition hid what an export had missed

**How it showed.** A transaction exported a table, a tablet's change of `mm` arrived, and the transaction ran `DELETE ... WHERE id IN (SELECT id ... WHERE mm > 0 FOR UPDATE)`. The change was erased and not listed.

**Cause.** Since [SCHEMA-130](schema-130-lock-by-key-hides-a-late-write.md) a lock makes up for an export if it reads the columns that have changed. A column in its condition counted as read, although the client never got its value.

**Fix.** Only the columns in the statement's result count for that (`shown_rows` in `query/src/copying/showing.rs`).

**Test.** `lock_with_a_condition_hides_what_an_export_missed`.

**Cost.** A statement that locks rows traces its result's columns once more when it is bound.
