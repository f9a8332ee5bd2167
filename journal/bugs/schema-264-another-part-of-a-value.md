# SCHEMA-264: another part of a value hides what an export has missed

**How it shows.** A transaction runs `SELECT id, mm / 10 FROM readings`, a tablet's update arrives, and the transaction runs `DELETE FROM readings RETURNING mm / 100000`. The update is erased, and not listed.
So it is if a later query or lock gives that other part.

**Cause.** What is left of [SCHEMA-162](schema-162-returning-that-keeps-nothing.md). A part of a value is known only by the outermost function that makes it (`Form::Part`).

**Why no better guess would do.** Adding that function's constants to its name was tried. The trace then follows a column once for each such output: a query of 1,500 fields of `to_jsonb(row)` took 1.5 s and 240 MB more to bind, against 0.01 s.
It also still mixes up `abs(mm - 1)` and `abs(mm % 2)`, and the values of parameters. Letting no part make up for another was not tried: it would list the very jobs that a worker has locked, read a field of, and deleted.
A fix needs an identity for whole expressions, across views and parameters.

**Test.** `another_part_of_a_value_hides_what_an_export_missed`.

**Fix.** Nothing that is read or copied later makes up for the first read or copy, and the code that judged it is gone ([history.md](../history.md)). The case's steps and expectations are as they were.
