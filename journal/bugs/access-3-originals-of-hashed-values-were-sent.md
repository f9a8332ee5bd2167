# ACCESS-3: the originals of hashed values were sent

Found by an independent model-run test of access in 0.4.0.

**How it showed.** A table on the depots was masked by `ALTER pin TYPE char(32) USING md5(pin)`, and then published. Tablets showed the hashes, and had the clear values in their folders. So did the new scope of a row that moved.

**Cause.** A repeatable `USING` is applied on reading, so the cells kept the originals wherever they went.

**Fix.** When a table's rule changes, or an update moves a row, such cells are replaced by their conversions (`transaction/masked_values.rs`). That mends what earlier releases stored too. It is done for every `USING` but those that
are shown only to restate the value: casts, changes of unit, and appended text.

**What failed.** Replacing the values in the migration itself would have closed every path, and was tried twice. For every `USING`, it unlisted a write behind a fence, and a fork in which two depots changed a unit differently left the
column NULL and listed. For only those that may mask, two seeds of `late_writes_end_as_in_postgresql_or_are_listed` failed: a value was listed that could have been kept, and another in a form that nobody wrote.

**Tests.** `cases_security_old_values.py`.

**Second fix.** A node that joined the row's scope later still got the original, and so did the new scope of a child that only followed its parent. A third try at replacing every value that may be masked failed in the same two seeds.
One of them has `to_jsonb`, which hides nothing. So the migration now writes only what a `USING` hashes. To write every change of a number or a time as well made `AT TIME ZONE` rewrite whole tables, and fail for want of history (CORE-133, from an independent model-run test). The fix of FIELD-4 writes texts that lose a part.
Such a migration sends every row to the peers again.

**What is left.** Rounding, and any other function, still leaves the original for a node that joins the scope. A late write, or a value that an earlier release masked, keeps its original until its row is written or moved.

**Third fix.** The migration now replaces [each value that does not survive](FIELD-4-cast-cuts-a-late-text.md#every-type) its `USING`, whatever the function. What only the cast to the new type rounds off stays in the cell.

**Cost**, by reasoning. A change of rule or a move writes the masked cells again.

**The rest, reproduced.** `later_tablet_is_not_sent_what_a_change_of_type_has_rounded_off` and `later_tablet_is_not_sent_the_value_that_an_earlier_release_has_masked` are expected to fail.

**In 0.6.0** a full depot replaces what an earlier release had masked, when it is upgraded ([earlier-releases.md](../earlier-releases.md)).
And a migration [writes the values that its cast rounds](../rounding-casts.md). What the cast of an earlier release has rounded off stays in its cell.
