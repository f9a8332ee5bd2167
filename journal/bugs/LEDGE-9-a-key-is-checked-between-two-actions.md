# LEDGE-9: one `ALTER TABLE` cannot convert both ends of a table's key to itself

- **Found by:** an independent model-run test of the fixes for offline work beside migrations.
- **How it shows:** `ALTER TABLE parts ALTER id TYPE text, ALTER parent TYPE text` fails with `42804` if `parent` refers to `id`. With `USING id + 1` on both it fails with `23503`. PostgreSQL 15 accepts both.
- **Cause:** The foreign key was checked after each action. PostgreSQL checks it after the last. 0.7.0 has it too.
- **Fix:** A table's key to itself is checked at the end of a statement that converts both of its ends.
- **Test:** `--case LEDGE-9`.
