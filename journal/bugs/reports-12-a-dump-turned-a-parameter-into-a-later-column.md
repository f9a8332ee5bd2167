# REPORTS-12: a dump turned a parameter into a later column

Found by an independent model-run test that began from other projects' bug reports.

**How it showed.** `DELETE FROM jobs WHERE team = crew` deleted every row once restored, since `jobs` had gained a column `crew`.

**Cause.** A dump hides later columns by aliases, for which a written table has no place.

**Fix.** The binder says what each name means, and those that a later column would take over are written out, as in `disband.crew`. `RETURNING *` is expanded.

**Tests.** `dumped_procedure_keeps_its_parameter_if_its_target_has_gained_a_column_of_that_name`.
