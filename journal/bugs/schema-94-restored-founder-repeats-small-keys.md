# SCHEMA-94: a restored founder repeats a smallserial's keys in a new sequence (open)

**How it shows.** A founder is restored from a backup. Before it has caught up, it gives a `smallserial` column a default from a plain `CREATE SEQUENCE`. It then counts 2, 3, 4,
which it had handed out after the backup.

**Cause.** Not traced. The founder does leave its 1, 2, 3 if the new sequence is `AS smallint` or `OWNED BY` the column, or if the column is a `serial` or a `bigserial`.

**Fix.** None has been tried.

**Test.** `restored_founder_repeats_small_keys_in_a_new_sequence` is expected to fail.
