# STRICT-4: a strict COMMIT that changed nothing succeeded while its peer lacked the result

**How it showed.** An UPDATE that had ended in doubt was sent again over a dead link, and succeeded at once.

**Cause.** A transaction that changed no value had nothing to propose, and passed the gate.

**Fix.** A transaction that set out to write to a table that is not temporary, and changed nothing, waits until the required peers have
applied all that this node has, and is refused otherwise. That covers a DELETE that finds no row, `ON CONFLICT DO NOTHING` and TRUNCATE.
DDL that finds its work done waits only if the peers were not seen to have all of this node's commits. A peer counts only if it holds the
scopes of the rows that were updated to the values they had.

Transactions that change roles as well as rows were refused in turn, up to 18 s late, since their wait for each other did not count
against the time-out. It does now.

**Tests.** The two cases of STRICT-4, `strict_retries_that_find_nothing_to_do` and `strict_role_changes_are_refused_together`.

**Cost.** A strict node that is cut off refuses writes that would change nothing.
