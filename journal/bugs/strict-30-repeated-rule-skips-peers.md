# STRICT-30: three kinds of DDL still succeeded on a strict node while its peer lacked the result

**How it showed.** `CREATE OR REPLACE FUNCTION`, `siding.set_scope_column` and `siding.set_attachment` ended in doubt, and were sent again over the
dead link. Each succeeded at once. It is what was left of [STRICT-4](strict-4-unchanged-commit-skips-peers.md).

**Cause.** The calls that set a rule did not say that they set out to write. A function's author is a local record, and any local record made a
transaction pass for one about roles.

**Fix.** Those calls say so. Statements about roles are told by what they are.

Repeated DDL also did not wait if its transaction defined any temporary object. Each statement is now judged by itself.

**Tests.** The cases `strict_retries_that_define_the_same_again`, `strict_retry_beside_a_temporary_view_skips_peers` and `strict_retry_of_a_drop_beside_temporary_objects`.

**Cost.** While a cut-off strict node has a commit that a required peer lacks, it refuses `DROP TABLE IF EXISTS` of a name that it does not find, even if the transaction goes on to make a
temporary table of that name. The same goes for other DDL that changes nothing, unless it says TEMPORARY.
