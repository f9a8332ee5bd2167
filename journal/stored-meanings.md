# Stored SQL keeps its meaning

**The problem.** Views, routines' bodies, policies, defaults and rules are kept as text, and bound again at each use. The catalog rewrites most of that text after a
rename, and the binder hides later columns from it. Three guards covered what those two missed, each for some objects and some statements. One compared the *set* of
objects that a text used. That set stays the same when an outer column takes over an inner name, so a rename could make a stored `DELETE` empty its table (REPORTS-10).

**The rule.** A statement binds each text that it may touch, before and after it runs. Each name must mean the same, or the statement fails with `0A000`.
The check is in `sql/src/ddl/meanings.rs`, for all kinds of text. It replaces `keeping_bound_bodies` and `check_whole_row_views`.

## What is compared

| Option | Verdict |
| --- | --- |
| The set of objects used | What 0.7.0 did. It misses every capture by a column that is used anyway. |
| The bound plan | Reasoned about only. A plan takes in views, defaults and policies, which may change. An `INSERT` gains a value with each new column, so Django's `AddField` would be refused. |
| A stored digest of the tree | Reasoned about only. It would cover forks too, but is a new format that must hash alike in every release. A false alarm after an upgrade would drop views. |
| **What each name resolves to, in the order of binding** | Taken (`query/src/bind/meaning.rs`). A column is its source's number and its own. |

The catalog follows a rename by wrapping a table in `(SELECT new AS old FROM t)`, and by turning `ORDER BY old` into `ORDER BY t.new`. So such a subquery leaves no trace, and a name
of a result counts as its column. A `*` may gain a view's new columns, except where rows are compared. Built-in functions all count as one, since a change of type chooses others.

Only texts that have one of the statement's names as a word are bound. At first a column's name counted too, so adding `id` to an unrelated table bound 700 views and bodies, and took 65 times
as long as in 0.7.0. Now it counts only if a function, a column, a type or a partition gives that table's rows. With 350 views and 350 bodies over one table, in one run of 20 statements on a busy machine,
and with a less optimised build than 0.7.0's:

| Adding or dropping a column of | 0.7.0 | Now |
| --- | --- | --- |
| another table | 8.5 ms | 9.9 ms |
| the table that all 700 read | 7.3 ms | 32 ms |

**A failed attempt.** The first version refused `DROP FUNCTION` after it had waited for a session that replaced the view which called the function: the two bindings had another's
change between them. If the committed schema has moved, and a text differs or is new, the statement is now undone and run again.

## Forks

A rename on the other side of a fork cannot be refused. So a text is made proof against it as it is stored (`ddl/full_names.rs`):

- A function in `FROM` that gives a table's rows gets a list of aliases. They go by position, so the text follows a rename, also on a node that runs 0.7.0.
- A bare name that hides an outer column or a parameter is qualified. After a rename it fails, and the check after the fork lists it.

The rewritten text is kept only if it has the same meaning as what was written. A policy that fails the check stays, with `false` as its condition, since dropping a restrictive one shows rows.

Texts that an earlier release stored have neither protection in a fork, and nothing tells that a rename has already changed one (BOUND-7).

## Dumps

The text in a dump is rewritten so that it binds alike where nothing says which columns came later. That is not checked as the dump runs: a dump that a false alarm refuses is a
backup that was not made. The seeded run checks it, in a node and in PostgreSQL.

A label states a rule as it is in force, and not as it was once called: by the key that stands now, or with no key, and with the parent's column. A rule with no effect is left out.

`psql` goes on after an error, so a statement that restricts must not simply be missing. A warning in place of the error would get past `ON_ERROR_STOP`, and an error undoes its
statement. So a failed label or restrictive policy first commits a stand-in that allows nothing, and then raises its error (`ddl/failed_restores.rs`).

## The seeded runs

`cases_dumps_random.py` has two. One draws views, routines, policies and migrations from a small pool of names, and compares a node with PostgreSQL 15 after each statement, and then both
restores of its dump. In half of its schemas no rename or new column may be refused. The other draws migrations of rules and offline collisions, and compares the tablets of the
restored fleet with the first fleet's. Both fail on 0.7.0. The first found BOUND-1, BOUND-3 and BOUND-11.

To see whether the check refuses too much, one run of 30 schemas tried each statement on 0.7.0 as well. Of 16 statements that only this release refused, 14 gave wrong answers or errors there. In the other two
a body's name had come to mean its parameter, which the rows happened not to show.
