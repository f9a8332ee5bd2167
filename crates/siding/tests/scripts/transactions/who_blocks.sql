SELECT pg_advisory_lock(1);
> pg_advisory_lock void
>
b: SET application_name = 'waiter';
> SET
b& SELECT pg_advisory_lock(1);
SELECT wait_event_type, pg_blocking_pids(pid) = ARRAY[pg_backend_pid()] FROM pg_stat_activity WHERE application_name = 'waiter' AND datname = current_database();
> wait_event_type text | ?column? bool
> Lock | t
SELECT wait_event_type, pg_blocking_pids(pid) FROM pg_stat_activity WHERE pid = pg_backend_pid();
> wait_event_type text | pg_blocking_pids _int4
> NULL | {}
SELECT pg_advisory_unlock(1);
> pg_advisory_unlock bool
> t
b: wait;
> pg_advisory_lock void
>
b: BEGIN;
> BEGIN
SELECT state, xact_start <= state_change FROM pg_stat_activity WHERE application_name = 'waiter' AND datname = current_database();
> state text | ?column? bool
> idle in transaction | t
b: COMMIT;
> COMMIT
SELECT state, xact_start FROM pg_stat_activity WHERE application_name = 'waiter' AND datname = current_database();
> state text | xact_start timestamptz
> idle | NULL
