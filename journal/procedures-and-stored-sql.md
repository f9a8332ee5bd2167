# COMMIT in a procedure, and what stored SQL means

These came from running the same statements on a node and on PostgreSQL 15, and from PostgreSQL's regression files. The options
that were not taken were only reasoned about.

**COMMIT inside a procedure.** The interpreter and every statement above it borrow the session's `Runner`, so it cannot be swapped
for a new one. Making the interpreter resumable, so that it could return to the session at each COMMIT, would have meant rewriting
it. Instead the runner and its transaction start again in place. The one cache that relies on the old transaction's locks, that of
indexes built on the fly, is cleared. A loop that may see a COMMIT reads its rows first, since a rollback would take away writes
that its snapshot shows.

**Functions in indexes.** A merge computes index keys with no session, so it cannot run a function. Giving it a session would make
merging able to fail, and to differ between nodes. A function that is one SQL expression is therefore written out in the bound
expression, and in `WHERE` and `ON CONFLICT` so that they still match. The first version showed that body in `pg_get_indexdef`; the
stored text is now bound again to show the call. Replacing such a function is refused, since the old body would stay in force.

**Times in views and defaults.** They are stored as SQL, and `'2020-01-01 03:00'` was being read in each reader's time zone. Which
strings are times is known only to the binder, and bound constants have no position. At first a copy was bound with a parameter for each
such string, and the inferred types said which to rewrite. That failed silently if `GROUP BY` repeated one, or if one was passed to
`concat`, and it missed arrays and ranges. Now the binder reports each string that it reads, with its type. Only where one text is read in
two ways is a copy bound for each place, with a mark in it.

**Unquoted bodies.** `RETURN` and `BEGIN ATOMIC` bodies were kept as text and bound by each caller, so the caller's search path chose
their tables. They are now kept as views are, with the objects that they used. Views follow renames by rewriting, which knows only queries.
Teaching it writes seemed more than these functions are worth, so a rename binds each such body before and after, and is refused if they differ.

**Whole rows in views.** A view hid the columns that its table gained later, for the sake of `*`, and so hid them from `to_jsonb(t)` too.
A whole row now reads the table as it is.

**`session_replication_role = replica`** was refused at first. It turns foreign keys off, and conflicts are found from merges, so the node
that made an orphan would have been the only one not to list it. But a commit can leave the notes that a merge leaves, and one that has
skipped a check now does.

**DDL on a large schema.** Each stored definition resolved the whole catalog again, and a `CREATE TABLE` of 15 columns stores about 25. Now a
new object resolves only its own table, within its transaction; commits still resolve everything, so that nodes cannot come to differ. A
dropped sequence had made every table be resolved again. With 300 such tables, in a debug build on a busy machine, one run each:

| | before | after |
| --- | --- | --- |
| `CREATE TABLE` | 52 ms | 20 ms |
| `ADD FOREIGN KEY`, `CREATE INDEX` | 7 ms | 2 ms |
| `DROP TABLE` | 83 ms | 16 ms |
| `DROP SCHEMA` | 6.5 s | 2.6 s |

Changes, drops and each commit still cost in proportion to the schema, as does the first query of `pg_attribute` after any of them.
