# ENGINE-2: after ALTER TYPE or ALTER DOMAIN, indexes stopped seeing other sessions' commits

**Cause.** The index was built in memory, since its column's type had changed, and that copy was kept on the premise that the table was
locked. A change of a type locks no table, and a rollback to a savepoint gives locks up.

**Fix.** A copy serves another snapshot only if the transaction has locked writers out ever since it was built. And an index on plain
columns needs no copy when only labels, names or a domain's checks have changed.

**Tests.** The four cases of ENGINE-2.

**Cost.** An index with an expression or a condition on such a column is built again after each commit on the node, for as long as that
transaction or statement lasts.
