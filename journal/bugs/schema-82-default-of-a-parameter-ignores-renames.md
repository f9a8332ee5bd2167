# SCHEMA-82: the default of a function's parameter did not follow renames

**How it showed.** With `graded(one sev DEFAULT 'high')`, `graded()` failed after the label or the type was renamed. If another label then took the old name, it silently got that one.

**Cause.** Such a default is stored as text, like a column's, but had no spelling by which a rename finds it.

**Fix.** It has one now.

**Test.** `default_of_a_parameter_ignores_renames`.

**Cost.** One more cell in the definition of a function that has defaults. Older functions get it when they are next changed. A function whose default has followed a rename counts as
another's code until it is replaced, so it cannot change roles or the fleet.
