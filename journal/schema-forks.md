# The check after a fork

**The problem.** [One change at a time](schema-ownership.md) cannot rule forks out: an operator may use force, and a disk may go back.
The merged schema may then have a default that fails each insert, a view that cannot be read, or a dump that does not restore.

| option | |
| --- | --- |
| Void the branch that loses | Crews may have filled its tables, and its drops cannot be undone. |
| Replay its statements after the other's | They may have written rows, and a replay can fail half way. |
| Have the catalog cover up each contradiction | What was there. It cannot bind SQL, so it cast columns back and kept dropped functions, and dumps needed a formula for each cast (SCHEMA-70, 243). |
| **The owner holds each definition to the checks of DDL, and drops and lists what fails** | Chosen (`sql/src/ddl/recheck.rs`). |

**All definitions, not those that a branch touched.** That needs no record of the branches, and no graph of dependents. The risk is a false verdict on an innocent definition,
since the check has none of its author's settings. So an expression is bound anew only on evidence: a column has another type, or a function is gone or has another body.
Run after each of the 727 statements of DDL in the SQL scripts of the tests, the check dropped nothing.

**Of the 20 broken pairs,** 18 lose one definition. A view over a retyped column takes the new type, and a dropped table's row type is made again.
Thirteen more of the 496 get an entry. Most of those used to lose a rule silently, or to cast a column back to its old type.

A second set of 528 pairs, of rarer statements, was run once in a fork. It found four that were still broken: a domain over a row type whose table gained a column,
a foreign key to a key that became deferrable, an identity's bound against a narrower column, and a table and a materialized view of one name, which merged into one object.
Each now has a case in `cases_schema_rechecks.py`. A third set of 528 pairs, 63 of them with a statement that is refused anyway, found none. Three dumps did not restore in PostgreSQL: two with an ambiguous overload, and one with a NULL in a domain that had become NOT NULL.

## What stays of the old covering up

The plan was to delete the cast back in `catalog/parts.rs`, and most of `catalog/kept.rs`. Both stay. A tablet can have both branches days before the check reaches it,
and folders of earlier releases have definitions that work only through them. Dropping a default because the other branch dropped its sequence would also lose more than keeping the sequence does.
What has gone is all that made such definitions presentable for good: `text_casts.rs`, the casts in UTC, and the spelling out of calls past a dropped function.

## Wrong guesses

- Views were checked in the order of their OIDs, so one over a retyped view was dropped if it came first. They now go from the bottom up.
- A domain was stored only if it differed after binding. Calls compare by signature, so one of a successor with the same signature looked unchanged.
- Dropping an identity left a NOT NULL column that no insert filled. Its sequence now stays as the default.
- A failed materialized view could have stayed as a table. It would lose the rule that keeps a view of scoped tables off tablets, and its rows are derived, so it is dropped.
