# SEC-11: a tablet that joined after a table was scoped could fetch all of its earlier rows

**How it showed.** With one write, a tablet took every other scope's rows into its own.

**Cause.** A row that was born unscoped took late edits from anybody, although a tablet that joined later can have none.

**Fix.** Whoever admits a tablet states which scope rules it has (`members/src/latecomers.rs`). If all of them had a rule, a batch in which that
tablet writes a row that the rule moved to another scope is refused (`sync/src/staging/late_edits.rs`). New ids for the rows would have turned other
depots' late edits into conflicts, and the time of enrolment would have refused a tablet that joined through a mate who had not heard.

**Tests.** `a_tablet_that_joins_after_a_table_was_scoped_cannot_fetch_other_scopes`, and `late_edits_count_from_every_tablet_that_had_the_rows` for
the honest side.

**Cost, and what is left.** The membership has a new statement, of about 150 bytes for each tablet. A tablet's write to a row that was born unscoped
costs one more read on arrival. What was left is in the pages of SEC-19, SEC-24 and SEC-26.

**Since then** rows leave the global scope [under new ids](../closing.md). What was left concerns only the rows that an earlier release has scoped.
