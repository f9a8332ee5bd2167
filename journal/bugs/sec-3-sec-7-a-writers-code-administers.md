# SEC-3 and SEC-7: a writer's code ran with the administrator's rights

**How it showed.** A default that a depot evaluated for a late row set the administrator's password. A writer's trigger made it a superuser when an
administrator next updated a row.

**Cause.** Rights were those of the session's user, whoever had written the code, and the session with no client had the administrator's name. Views,
checks, domains, a trigger's condition and replaced functions were ways in too.

**Fix.** A node notes in its own key space who created each version of a function there. A transaction knows whether it is running foreign code: a
trigger, a session with no client, a function that neither its login nor a superuser wrote, or a call that stored SQL makes. Such code cannot change
roles, the database's settings or the fleet. See `sql/src/authors.rs`. A depot also signs a digest of each function that its superusers write, so that
a migration's procedure works on every depot.

**Tests.** The cases `default_sets_the_administrators_password`, `trigger_runs_with_the_administrators_rights` and `no_code_of_a_writer_administers`.

**Cost, and what is left.** An administrator's own trigger, view or default can no longer administer either, nor can a function from a depot that has been
revoked, until it is replaced. Each version of a function leaves a local key of about 50 bytes, and a function's definition has one more cell.
