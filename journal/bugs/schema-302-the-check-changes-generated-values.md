# SCHEMA-302: the check after a fork changed generated values

**How it showed.** `siding.take_schema()` on a schema that had never forked gave a generated column other values, and listed every row of a unique index. Any fork did the same.

**Cause.** The check took a function for replaced if writing it out again gave another expression. But it runs in a session of its own,
where a body in quotes can find another function by the `search_path`, and reads `'2020-01-01 12:00'` in another zone.

**Fix.** An index or a generated column records the bodies that were written out in it, and is bound anew for their sake only if one has changed.
The cells' times would have needed no record, but in a fork the replacement can be the earlier of the two.

**Test.** `check_binds_anew_only_what_calls_a_replaced_function`. The check was also run after the DDL of the SQL scripts, statement by statement, and listed nothing.

**What is left.** Earlier releases recorded nothing, so their indexes keep an old body, as they did then.

**The rest, reproduced** by a model-run test on real nodes. A unique index that 0.3.0 made in a fork takes two rows for which the function now gives one value, and nothing is listed. A query by that function answered rightly. `index_of_0_3_0_keeps_a_body_that_a_fork_has_replaced` is expected to fail. No fix was tried.

**In 0.6.0** the check also renews an index or column with no record, if another writer has replaced its function ([earlier-releases.md](../earlier-releases.md)).
