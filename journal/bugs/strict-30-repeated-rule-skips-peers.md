# STRICT-30: three kinds of DDL still succeeded on a strict node while its peer lacked the result

**How it showed.** `CREATE OR REPLACE FUNCTION`, `siding.set_scope_column` and `siding.set_attachment` ended in doubt, and were sent again over the
dead link. Each succeeded at once. It is what was left of [STRICT-4](strict-4-unchanged-commit-skips-peers.md).

**Cause.** The calls that set a rule did not say that they set out to write. A function's author is a local record, and any local record made a
transaction pass for one about roles.

**Fix.** Those calls say so. Statements about roles are told by what they are.

**Test.** The case `strict_retries_that_define_the_same_again`.

**Cost.** None beyond that of STRICT-4.

**What is left.** Repeated DDL does not wait if its transaction also defines a temporary object.
The open case is `strict_retry_beside_a_temporary_view_skips_peers`.
