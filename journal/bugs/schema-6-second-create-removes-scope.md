# SCHEMA-6: a second CREATE TABLE removed the scope rule

**How it showed.** A depot that had not heard of a scoped table created it too. The rule went, and new rows reached every region. Renames were undone in the same way.

**Cause.** A creation wrote every cell of the definition with its own time.

**Fix.** A creation writes cells of its own, which count only where nobody has changed the field. And a table whose scope column was
dropped by another node keeps new rows on the depots, where it used to become unscoped.

**Tests.** The four cases of SCHEMA-6. The fourth, for a domain's dropped check, was found after the first fix.

**Cost.** The format of definitions has changed, on disk, in backups and between peers. Old ones can still be read. Tablets cannot insert into a
table that has lost its scope column until it is given another rule.

**Later steps.** What `CREATE TABLE` did in a second step, such as the NOT NULL of a primary key or a generation expression, still counted as a change. Whatever one statement does to an
object that it creates now goes to a third set of cells. They lose to a change, and beat a creation that lacks them, so a key that only one of two creations has keeps its NOT NULL.
`second_create_table_brings_a_dropped_not_null_back` and the case after it show that. Definitions have new cells for it.
