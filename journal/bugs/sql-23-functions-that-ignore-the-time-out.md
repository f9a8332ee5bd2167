# SQL-23: functions that ignore the time out

**How it showed.** jsonb `@>`, `?|` and `- text[]`, and `position` and `btrim` of bytea, ran for minutes past a time-out of one second.

**Cause.** They were quadratic and never checked for an interrupt.

**Fix.** `?|`, `?&` and `-` use a sorted set, `position` a linear search, and the trims a table. `@>` checks for an interrupt before each search of a
long array.

**Tests.** The case of SQL-23.

**Cost.** None.
