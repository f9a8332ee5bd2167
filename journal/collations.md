# Collations

**Problem.** NetBox's schema loses a quarter of its tables to one ICU collation. A collation decides index keys, which a merge derives on every node with no session,
and a nondeterministic one changes what is equal in groupings, joins, unique keys and foreign keys.

| option | verdict |
| --- | --- |
| The system's ICU or libc | Nodes would disagree, and a system's upgrade would put indexes out of order. Ruled out. |
| A collation on each expression, as in PostgreSQL | Every operator that compares or hashes must be told, and one that is forgotten is silently wrong. Stored expressions have no room for a field. Only reasoned about. |
| Have the binder wrap operands in a function that gives the sort key | Groupings, set operations, `min`, and keys each need a rewrite of their own to get the text back. Only reasoned about. |
| A part of the type, with values that know their order, as `citext`'s do | Built. The executor did not change. A change of collation is a change of type, which merges already handle. |

It costs an allocation for each value that is read, and a sort key for each that is compared. An index entry has the key and then the text. None of that was timed.

A type does not record whether its collation was chosen by a clause, so that is read from the syntax of the operands, as the check for two different clauses already was.

Comparisons go through the sort key too, though ICU4X has a quicker function for them. If the two ever disagreed, an index would miss rows.

ICU4X says that stored sort keys may change with any version. Ours are derived, so an upgrade could make them again. But rows that are unique today could become equal,
so the version is exact, and a test holds a digest of the keys and cases of the first 196,607 code points, and of the first 8,191 under each predefined locale.

## What went wrong

The guess was that only casts and decoding would have to know. Four shortcuts took any `text` for a plain one: the early return when a type has no modifier, the decoding of a cell,
the reading of a column from an index's key, and the test of whether an UPDATE changes a value. The last dropped a change from `Asa` to `ASA` under a caseless collation.
A script that is compared with PostgreSQL found all four. The digest was first recorded while no value had a collation, so its test now asserts that one has.
Trying other features beside collations found a fifth: two large texts with different hashes were taken to be unequal.
