# COMMIT in a procedure, and what stored SQL means

These came from running the same statements on a node and on PostgreSQL 15, and from PostgreSQL's regression files. The options
that were not taken were only reasoned about. Nothing here was timed.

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
strings are times is known only to the binder, and bound constants have no position. Rather than give them one, a copy is bound with
a parameter for each such string, and the inferred types say which to rewrite. That fails if `GROUP BY` repeats an expression with
such a string in it, and that view's strings are still read by each session.

**`session_replication_role = replica` stays refused.** It turns foreign keys off. Conflicts are found from merges, so the node that
made an orphan would be the only one not to list it.
