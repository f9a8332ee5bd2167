# SCHEMA-301: a restated expression changed its meaning

**How it showed.** Since the fix of SCHEMA-293, `LIKE` and a change of type bind a check or an index from its deparsed text. Of 160 kinds of expression that were compared with PostgreSQL, these went wrong:

- A constant changed under `extra_float_digits = 0`, `DateStyle = 'German, MDY'`, or a zone whose abbreviation means another.
- `f(VARIADIC array)` lost its `VARIADIC` if `f` takes any type, and `array IN (...)` no longer bound. Dumps had both faults already.
- `ON CONFLICT ... WHERE x NOT IN (...)` no longer found its index, which had become `x <> ALL (...)`, as it does in a dump.

**Fix.** Constants are restated under the usual settings. The deparser writes the other two as they were, and the planner knows both forms of `NOT IN`.

**Test.** `copied_expression_keeps_its_meaning`.
