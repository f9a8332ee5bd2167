# SQL-31: a BEFORE trigger sees a stale generated column

**How it showed.** In a BEFORE UPDATE trigger, `NEW.total` had the old row's value. PostgreSQL gives NULL.

**Cause.** The new row starts as a copy of the old one, and generated columns are computed after the triggers.

**Fix.** They are made NULL before each such trigger.

**Tests.** The script `procedural/generated_columns_in_triggers`.

**Cost.** None.
