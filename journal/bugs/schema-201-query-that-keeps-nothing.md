# SCHEMA-201: a later query or lock that kept nothing hid what an export had missed

**How it showed.** A transaction exported a table, and a tablet's write arrived. The transaction then queried or locked the rows, and deleted them. The write was erased and not listed, although the second query
gave only a hash or a test of it, left the locked row out, or gave another row of a self-join. After an export with `FOR UPDATE`, a mere condition on the column was enough.

**Cause.** What was left of [SCHEMA-161](schema-161-lock-with-a-condition.md). A column counted as shown if the result was made of it in any way, in whichever row. For a row that was locked already, it only had to be read.

**Fix.** Queries and locks go by the rule of [SCHEMA-162](schema-162-returning-that-keeps-nothing.md), and the one for locked rows is gone.

**Test.** `query_that_keeps_nothing_hides_what_an_export_missed`.

**Cost.** As for SCHEMA-162.
A lock with an `OFFSET`, or in a subquery that is joined or limited, shows nothing. A DELETE after it lists what has arrived since the transaction first used the table.
