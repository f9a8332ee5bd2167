# Expressions that fail

**The problem.** A merge cannot be refused, so it can bring a row for which an index's expression fails. The key had NULL there, and nothing else knew.
Queries matched the row for `IS NULL`, nothing listed it, and dumps did not restore (CLASH-1, CLASH-2, OFFICE-13).

**The rule.** Such a row is flawed, and has a mark by table (`derive/failures.rs`). Its entry is as before, but is no longer believed. A query through an
index with expressions evaluates the marked rows, and fails with a row's own error if its range cuts into the keys where the row might belong, or if it relies
on that order. A row that the query's other conditions turn down is passed over, as one with an unreadable large value is.

**Not chosen.**

- A key of its own for a failure would be in whole-index scans, and changes the format of entries. It also does nothing for a failing predicate.
- To fail every scan of such an index would break `WHERE site = 1` under an index on `(site, (gauge::int))`, which works without the index.
- To find the rows among the table's flawed ones would make each look-up cost as much as the list of conflicts is long.
- To let the planner avoid the index would need every prepared plan to be checked against the data.

**Cost.** Finding the flaw would evaluate each expression a second time, which for `to_tsvector` doubles a merge. So deriving an entry notes that its expressions worked,
and an unchanged input is not evaluated on a node that has never had such a row. Queries look for marks only on a node that has had one. The ranges of an exclusion
constraint are not in its entries, so those are evaluated anew. None of this was timed.
