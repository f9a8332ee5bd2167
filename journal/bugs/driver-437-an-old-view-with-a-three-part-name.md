# DRIVER-437: an old view that writes `siding.nodes.name` cannot be defined again (open)

Found by an independent model-run test of the fix of [TOOLS-303](tools-303-a-renamed-column-hides-a-views-release.md).

**How it shows.** To rename a column of such a view from 0.3.0 fails with `42P01`, and so does the text that `pg_get_viewdef` gives. The view itself still answers.

**Cause.** That text wraps `siding.nodes` in a subquery, which a name with a schema cannot refer to.

**Fix.** None was built. To drop the schema from such names would let an inner table called `nodes` take their place, which is worse than the error. Use `CREATE OR REPLACE VIEW` first.

**Test.** `old_view_that_names_a_column_with_its_schema_can_be_renamed` is expected to fail, and needs 0.3.0's binary.

**In 0.6.0** the schema is dropped from such names, unless another source is called `nodes` too ([earlier-releases.md](../earlier-releases.md)).
