# SEC-17: a false attachment in an integer column failed statements about other scopes

**How it showed.** After one such cell in a thief's own row, the depot's statements that scanned the column failed with `58P01`.

**Cause.** Any attachment that did not fit its column was taken for the outcome of a race with a change of type, and its bytes were waited for.

**Fix.** In a column that is no attachment, it is a value that does not fit: it reads NULL, and the row is listed.

**Tests.** `a_false_attachment_fails_no_statement_about_other_scopes`.

**Cost, and what is left.** Nothing. In a `bytea` column it still fails the statements that use that very value, as any lost attachment does.
