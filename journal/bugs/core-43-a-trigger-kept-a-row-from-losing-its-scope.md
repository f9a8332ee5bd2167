# CORE-43: a trigger kept a row from losing its scope

**Found by** an independent model-run test of the fixes of scopes.

**How it showed.** With a trigger that sets `NEW.version = OLD.version + 1`, `SET region = NULL` failed with `42501`.

**Cause.** LIMIT-4's fix took the row's own `OLD` for a copy.

**Fix.** Such a row may keep values of its own table.

**Tests.** `--case CORE-43`.

**Cost.** In that one update, values that the trigger takes from the table's other rows pass too.
